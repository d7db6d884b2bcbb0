package mvcc

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/mvcc/mvccpb"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// UnknownField is the encoding of a field that no message has.
var UnknownField = protofield.AppendInteger(nil, 99, 1)

// ListMessages returns root and the messages in it.
func ListMessages(t *testing.T, root proto.Message) (messages []protoreflect.Message) {
	require.NoError(t, protorange.Options{Stable: true}.Range(root.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			messages = append(messages, message)
		}
		return nil
	}, nil))
	return messages
}

// newVersion4State returns a state in which each field of that version has a distinct value.
func newVersion4State() (state, []lease.Record) {
	return state{
		summary: summary{
			clusterVersion: clusterversion.V4, revision: 40, now: 5, purgeIndex: 6, purgeRevision: 7, hash: 8,
			window:    window{baseRevision: 9, oldestRevision: 10, compactRevision: 11, jumpRevision: 12},
			policy:    Policy{Retention: 13, QuotaBytes: 14, HidesCompacted: true},
			putUsage:  PutUsage{ChargedBytes: 15, LimitBytes: 16},
			alarms:    []Alarm{{MemberID: 17, Type: 2}},
			migration: Migration{Phase: 3, Epoch: 18, ClusterID: 19, Endpoints: []byte{20}, OwnerID: 21, CutoverRevision: 22},

			clusterStartUnixNanos: 23, leaseSequence: 24, revisionOffset: 25,
		},
		lastElapsed: 26, commitUnixNanos: 27, marks: []timeMark{{time: 28, revision: 29}},
	}, []lease.Record{{ID: 30, TTLSeconds: 31, GrantRevision: 32, Timer: lease.Timer{Deadline: 33, Sequence: 34}}}
}

// newCurrentState is newVersion4State with the fields of the later versions.
func newCurrentState() (state, []lease.Record) {
	current, leases := newVersion4State()
	current.clusterVersion = clusterversion.Max
	current.window.confirmedRevision, current.window.withdrawnRanges = 45, []revisionRange{{46, 47}}
	current.access = auth.NewState(&accesspb.State{
		IsEnabled: true, Sequence: 35, Revision: 36,
		Users: []*accesspb.User{{
			Name: []byte{37}, PasswordHash: []byte{38}, HasNoPassword: true, Roles: [][]byte{{39}},
			TokenKey: []byte{40}, KeySequence: 41,
		}},
		Roles: []*accesspb.Role{{
			Name: []byte{42}, Permissions: []*accesspb.Permission{{Type: 1, Key: []byte{43}, RangeEnd: []byte{44}}},
		}},
	})
	return current, leases
}

func marshalState(s *state, leases []lease.Record) []byte {
	return appendState(nil, s, lease.NewSnapshot(leases))
}

func newStateMessage(t *testing.T) *mvccpb.State {
	current, leases := newCurrentState()
	message := &mvccpb.State{}
	require.NoError(t, proto.Unmarshal(marshalState(&current, leases)[1:], message))
	return message
}

func unmarshalStateMessage(message *mvccpb.State) error {
	_, _, err := unmarshalState(appendMessage([]byte{byte(clusterversion.Max)}, message, 0))
	return err
}

// The encodings are those of release c534272.
func TestPositionalStateIsFrozen(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{
		clusterversion.V1: "01500e141216180a341a1c360c1002220402383a023c3e42",
		clusterversion.V2: "02500e141216180a341a1c360c1002220402383a023c3e4244301e20062426022802",
		clusterversion.V3: "03500e141216180a341a1c360c1002220402383a023c3e424440301e20062426022802322c2a2e",
		clusterversion.V4: "04500e141216180a341a1c360c1002220402383a023c3e424440301e20062426022802322c2a2e",
	} {
		original, leases := newVersion4State()
		original.clusterVersion = version
		require.Equal(t, expected, hex.EncodeToString(marshalState(&original, leases)))
	}
}

func TestProtobufStateKeepsEveryField(t *testing.T) {
	original, originalLeases := newCurrentState()
	decoded, decodedLeases, err := unmarshalState(marshalState(&original, originalLeases))
	require.NoError(t, err)
	require.True(t, proto.Equal(original.access.GetMessage(), decoded.access.GetMessage()))
	decoded.access = original.access
	require.Equal(t, original, decoded)
	require.Equal(t, originalLeases, decodedLeases)
	for _, message := range ListMessages(t, newStateMessage(t)) {
		fields := message.Descriptor().Fields()
		for i := range fields.Len() {
			require.True(t, message.Has(fields.Get(i)), "newCurrentState does not set %s", fields.Get(i).FullName())
		}
	}
}

func TestStateWithUnknownFieldIsRefused(t *testing.T) {
	root := newStateMessage(t)
	for _, message := range ListMessages(t, root) {
		message.SetUnknown(UnknownField)
		err := unmarshalStateMessage(root)
		require.ErrorIs(t, err, storage.ErrUnknownFormat)
		require.NotErrorIs(t, err, storage.ErrCorrupt, "a member replaces corrupt data")
		require.ErrorContains(t, err, string(message.Descriptor().FullName())+" has field 99")
		message.SetUnknown(nil)
	}
}

func TestStateWithShortLeaseColumnIsCorrupt(t *testing.T) {
	message := newStateMessage(t)
	message.Leases.GrantRevisions = nil
	require.ErrorIs(t, unmarshalStateMessage(message), storage.ErrCorrupt)
}

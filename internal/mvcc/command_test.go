package mvcc_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/storage"
)

var testCaller = auth.Identity{User: "user\xff", Revision: 7}

// newCommandFixture returns a store at version, and a command of each kind for it.
func newCommandFixture(t *testing.T, version clusterversion.Version) (*fixture, [][]byte) {
	f, value := newFixture(t), strings.Repeat("value", 200)
	f.execute(mvcc.EncodeClusterVersion(version))
	f.grantLease(1, 5)
	revision := f.write(newPut("key", value))
	return f, [][]byte{
		f.encodeWriteTxn(newCompareAndSwap("key", value+"!", revision)),
		encodeOperations(t, newPut("other", "value")),
		f.planRestore(newRestore(revision - 1)),
		encodeCompact(revision),
		mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 2, TTL: 5}),
		mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 1}),
		mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}),
		mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT}),
		mvcc.EncodePolicy(mvcc.Policy{Retention: 1, QuotaBytes: 2, HidesCompacted: true}),
		mvcc.EncodePurge(&historypb.PurgeRequest{Revision: revision}),
		mvcc.EncodeClusterVersion(version),
		f.BuildCommitNotice(),
		mvcc.EncodePutLimit(1 << 20),
		mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{}}),
	}
}

func (f *fixture) tryApply(command []byte) error {
	_, err := f.Apply([]mvcc.Batch{{Commands: [][]byte{command}}})
	return err
}

func TestHeaderCarriesCallerAndChangesNoResult(t *testing.T) {
	plain, commands := newCommandFixture(t, clusterversion.Max)
	f, _ := newCommandFixture(t, clusterversion.Max)
	for _, command := range commands {
		withHeader := f.AddHeader(command, testCaller)
		require.Equal(t, mvcc.IsUrgentCommand(command), mvcc.IsUrgentCommand(withHeader))
		expected, actual := plain.applyBatch(command)[0], f.applyBatch(withHeader)[0]
		require.Equal(t, testCaller, f.GetLastCaller(), "kind %#x", command[0])
		require.Equal(t, expected, actual)
		require.Equal(t, plain.MarshalState(), f.MarshalState())
	}
	f.applyBatch(f.AddHeader(commands[1], testCaller), commands[1])
	require.Zero(t, f.GetLastCaller())
}

func TestCommandHasNoHeaderWithoutCallerOrBelowVersion5(t *testing.T) {
	current, commands := newCommandFixture(t, clusterversion.Max)
	held, _ := newCommandFixture(t, clusterversion.V4)
	command := commands[0]
	require.Same(t, &command[0], &current.AddHeader(command, auth.Identity{})[0])
	require.Equal(t, command, held.AddHeader(command, testCaller))
	require.ErrorContains(t, held.tryApply(current.AddHeader(command, testCaller)), "header at cluster version 4")
}

func TestReceivedTxnCannotNameCaller(t *testing.T) {
	f, commands := newCommandFixture(t, clusterversion.Max)
	_, err := mvcc.CheckTxnCommand(f.AddHeader(commands[0], testCaller))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestMalformedHeaderStopsMember(t *testing.T) {
	put := encodeOperations(t, newPut("key", "value"))
	for name, command := range map[string][]byte{
		"truncated":     {1, 5, 0},
		"no command":    {1, 0},
		"repeated":      slices.Concat([]byte{1, 0, 1, 0}, put),
		"unknown field": slices.Concat([]byte{1, byte(len(mvcc.UnknownField))}, mvcc.UnknownField, put),
	} {
		f, _ := newCommandFixture(t, clusterversion.Max)
		require.Error(t, f.tryApply(command), name)
	}
}

func newTxnWithEveryMessage() *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{newDelete("b", "c"), wrapTxn(newCompareAndSwap("a", "value", 0))}}
}

// listCommandsWithUnknownField returns a command for each message in request, which has an unknown field there.
func listCommandsWithUnknownField(t *testing.T, kind byte, request proto.Message) (commands [][]byte) {
	for _, message := range mvcc.ListMessages(t, request) {
		message.SetUnknown(mvcc.UnknownField)
		command, err := proto.MarshalOptions{}.MarshalAppend([]byte{kind}, request)
		require.NoError(t, err)
		commands = append(commands, command)
		message.SetUnknown(nil)
	}
	return commands
}

func TestUnknownFieldOfCommandStopsMemberFromVersion5(t *testing.T) {
	_, known := newCommandFixture(t, clusterversion.Max)
	commands := slices.Concat(
		listCommandsWithUnknownField(t, 0x10, newTxnWithEveryMessage()),
		listCommandsWithUnknownField(t, 0x20, &migrationpb.Step{Leases: []*migrationpb.Lease{{}}}),
		[][]byte{slices.Concat([]byte{0x1b, 1<<3 | 2, byte(len(mvcc.UnknownField))}, mvcc.UnknownField)},
	)
	for _, command := range known {
		commands = append(commands, slices.Concat(command, mvcc.UnknownField))
	}
	for _, command := range commands {
		held, _ := newCommandFixture(t, clusterversion.V4)
		require.NoError(t, held.tryApply(command), "command %x", command)
		current, _ := newCommandFixture(t, clusterversion.Max)
		require.ErrorIs(t, current.tryApply(command), storage.ErrUnknownFormat, "command %x", command)
	}
}

func addUnknownFields[Message proto.Message](t *testing.T, request Message) Message {
	for _, message := range mvcc.ListMessages(t, request) {
		message.SetUnknown(mvcc.UnknownField)
	}
	return request
}

func TestUnknownFieldsOfClientsDoNotEnterLog(t *testing.T) {
	f, _ := newCommandFixture(t, clusterversion.Max)
	for _, command := range [][]byte{
		f.encodeWriteTxn(addUnknownFields(t, newTxnWithEveryMessage())),
		mvcc.EncodeCompact(addUnknownFields(t, &pb.CompactionRequest{})),
		mvcc.EncodeLeaseGrant(addUnknownFields(t, &pb.LeaseGrantRequest{})),
		mvcc.EncodeLeaseRenew(addUnknownFields(t, &pb.LeaseKeepAliveRequest{})),
		mvcc.EncodeLeaseRevoke(addUnknownFields(t, &pb.LeaseRevokeRequest{})),
		mvcc.EncodeAlarm(addUnknownFields(t, &pb.AlarmRequest{})),
		mvcc.EncodePurge(addUnknownFields(t, &historypb.PurgeRequest{})),
		mvcc.EncodeMigrationStep(addUnknownFields(t, &migrationpb.Step{Source: &migrationpb.Source{}})),
	} {
		require.NoError(t, f.tryApply(command), "kind %#x", command[0])
	}
	_, _, err := f.PlanRestore(addUnknownFields(t, newRestore(1)), mvcc.NewUnsharedBudget())
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// A proposer keeps the fields that etcd's API module declares. If an update of that module added one, a client could
// stop the members that lack it, and txnDecoder would lack it on all of them.
func TestEtcdRequestsHaveNoFieldBeyondCommandFormat(t *testing.T) {
	for message, expectedCount := range map[proto.Message]int{
		&pb.TxnRequest{}: 3, &pb.Compare{}: 9, &pb.RequestOp{}: 4, &pb.RangeRequest{}: 13, &pb.PutRequest{}: 6,
		&pb.DeleteRangeRequest{}: 3, &pb.CompactionRequest{}: 2, &pb.AlarmRequest{}: 3,
		&pb.LeaseGrantRequest{}: 2, &pb.LeaseRevokeRequest{}: 1, &pb.LeaseKeepAliveRequest{}: 1,
	} {
		require.Equal(t, expectedCount, message.ProtoReflect().Descriptor().Fields().Len(), "%T", message)
	}
}

func TestTxnDecoderKnowsEveryDeclaredField(t *testing.T) {
	f, _ := newCommandFixture(t, clusterversion.Max)
	request := newTxnWithEveryMessage()
	for _, message := range mvcc.ListMessages(t, request) {
		fields := message.Descriptor().Fields()
		for i := range fields.Len() {
			if field := fields.Get(i); field.Message() == nil {
				// The decoder does not check wire types, and a raw field is encoded even if it is zero.
				message.SetUnknown(protofield.AppendInteger(nil, field.Number(), 0))
				command, err := proto.MarshalOptions{}.MarshalAppend([]byte{0x10}, request)
				require.NoError(t, err)
				require.NotErrorIs(t, f.tryApply(command), storage.ErrUnknownFormat, field.FullName())
				message.SetUnknown(nil)
			}
		}
	}
}

package auth_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

var rootName, tenantName = []byte("root"), []byte("tenant")

func applyChanges(t require.TestingT, state *auth.State, changes ...*accesspb.Change) *auth.State {
	for _, change := range changes {
		change.Entropy = fmt.Append(nil, state.GetSequence())
		before := proto.Clone(state.GetMessage())
		next, err := state.ApplyChange(change)
		require.NoError(t, err)
		require.True(t, proto.Equal(before, state.GetMessage()), "%v has modified the previous state", change)
		state = next
	}
	return state
}

func newEnabledState(t require.TestingT) *auth.State {
	return applyChanges(t, auth.Initial,
		&accesspb.Change{Action: accesspb.Change_ADD_USER, User: rootName, HasNoPassword: true},
		&accesspb.Change{Action: accesspb.Change_GRANT_ROLE, User: rootName, Role: rootName},
		&accesspb.Change{Action: accesspb.Change_ADD_USER, User: tenantName, PasswordHash: []byte("password hash")},
		&accesspb.Change{Action: accesspb.Change_ADD_ROLE, Role: tenantName},
		&accesspb.Change{Action: accesspb.Change_GRANT_ROLE, User: tenantName, Role: tenantName},
		&accesspb.Change{Action: accesspb.Change_ENABLE})
}

func TestTokenEndsWithItsPasswordUserOrAuthentication(t *testing.T) {
	state := newEnabledState(t)
	token := auth.IssueToken(state.FindUser("tenant"), time.UnixMilli(7))
	caller, issueTime, err := state.VerifyToken(token)
	require.NoError(t, err)
	require.Equal(t, time.UnixMilli(7), issueTime)
	for _, changes := range [][]*accesspb.Change{
		{{Action: accesspb.Change_CHANGE_PASSWORD, User: tenantName, PasswordHash: []byte("password hash")}},
		{{Action: accesspb.Change_DELETE_USER, User: tenantName}},
		{
			{Action: accesspb.Change_DELETE_USER, User: tenantName},
			{Action: accesspb.Change_ADD_USER, User: tenantName, PasswordHash: []byte("password hash")},
		},
		{{Action: accesspb.Change_DISABLE}, {Action: accesspb.Change_ENABLE}},
	} {
		next := applyChanges(t, state, changes...)
		_, _, err = next.VerifyToken(token)
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken, changes)
		_, err = next.GetPermissions(caller)
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken, changes)
	}
	_, err = applyChanges(
		t,
		state,
		&accesspb.Change{Action: accesspb.Change_DELETE_ROLE, Role: tenantName},
	).GetPermissions(
		caller,
	)
	require.NoError(t, err)
}

func TestAlteredOrUnsignedTokenIsInvalid(t *testing.T) {
	state := newEnabledState(t)
	token := auth.IssueToken(state.FindUser("tenant"), time.Now())
	invalidTokens := []string{"", token + "A", auth.IssueToken(&accesspb.User{Name: rootName}, time.Now())}
	for index := range token {
		invalidTokens = append(invalidTokens, token[:index], token[:index]+string(token[index]^1)+token[index+1:])
	}
	for _, invalid := range invalidTokens {
		_, _, err := state.VerifyToken(invalid)
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken, invalid)
	}
}

func TestProxyGetsNoPasswordHashAndNoKeyWhileDisabled(t *testing.T) {
	state := newEnabledState(t)
	require.NotContains(t, string(state.EncodeForProxy()), "password hash")
	copied, err := auth.DecodeState(state.EncodeForProxy())
	require.NoError(t, err)
	_, _, err = copied.VerifyToken(auth.IssueToken(state.FindUser("tenant"), time.Now()))
	require.NoError(t, err)
	disabled := applyChanges(t, state, &accesspb.Change{Action: accesspb.Change_DISABLE})
	require.NotContains(t, string(disabled.EncodeForProxy()), "tenant")
}

func TestCopyFromEtcdKeepsTokensOfUnchangedPasswords(t *testing.T) {
	copyUser := func(state *auth.State, hash string) *auth.State {
		return state.ReplaceWith(
			&accesspb.State{IsEnabled: true, Users: []*accesspb.User{{Name: tenantName, PasswordHash: []byte(hash)}}},
		)
	}
	state := copyUser(auth.Initial, "first")
	caller, _, err := state.VerifyToken(auth.IssueToken(state.FindUser("tenant"), time.Now()))
	require.NoError(t, err)
	_, err = copyUser(state, "first").GetPermissions(caller)
	require.NoError(t, err)
	_, err = copyUser(state, "second").GetPermissions(caller)
	require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
}

func TestOversizedChangeIsRefusedAndDeletionIsNot(t *testing.T) {
	name := bytes.Repeat([]byte("a"), 3<<20)
	state := applyChanges(t, auth.Initial, &accesspb.Change{Action: accesspb.Change_ADD_ROLE, Role: name})
	next, err := state.ApplyChange(&accesspb.Change{Action: accesspb.Change_ADD_USER, User: name})
	require.ErrorContains(t, err, "limit of 4 MiB")
	require.Same(t, state, next)
	applyChanges(t, state, &accesspb.Change{Action: accesspb.Change_DELETE_ROLE, Role: name})
}

func TestRangeIsReadableOnlyIfEachOfItsKeysIs(t *testing.T) {
	bounds := []string{"a", "a\x00", "b", "b\x00", "c", "d"}
	// Each interval between two bounds has one of these keys.
	probes := append([]string{"a\x00\x00", "b\x00\x00", "c\x00", "d\x00"}, bounds...)
	containsKey := func(key, rangeEnd, probe string) bool {
		return probe == key || probe > key && (rangeEnd == "\x00" || probe < rangeEnd)
	}
	drawRange := func(t *rapid.T) (key, rangeEnd string) {
		index := rapid.IntRange(0, len(bounds)-1).Draw(t, "key")
		return bounds[index], rapid.SampledFrom(append([]string{"", "\x00"}, bounds[index+1:]...)).Draw(t, "range_end")
	}
	rapid.Check(t, func(t *rapid.T) {
		state, isReadable := newEnabledState(t), map[string]bool{}
		for range rapid.IntRange(0, 4).Draw(t, "permission count") {
			key, rangeEnd := drawRange(t)
			state = applyChanges(t, state, &accesspb.Change{
				Action: accesspb.Change_GRANT_PERMISSION,
				Role:   tenantName,
				Permission: &accesspb.Permission{
					Type:     int32(authpb.Permission_READ),
					Key:      []byte(key),
					RangeEnd: []byte(rangeEnd),
				},
			})
			for _, probe := range probes {
				isReadable[probe] = isReadable[probe] || containsKey(key, rangeEnd, probe)
			}
		}
		permissions, err := state.GetPermissions(auth.Identity{User: "tenant"})
		require.NoError(t, err)
		key, rangeEnd := drawRange(t)
		expected := true
		for _, probe := range probes {
			expected = expected && (isReadable[probe] || !containsKey(key, rangeEnd, probe))
		}
		require.Equal(t, expected, permissions.CanRead([]byte(key), []byte(rangeEnd)))
		require.False(t, permissions.CanWrite([]byte(key), []byte(rangeEnd), false))
	})
}

func TestCredentialsSurviveTheirEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`([:;% é]|proxy)*`)
		expected := auth.Credentials{
			Token:           text.Draw(t, "token"),
			CertificateName: text.Draw(t, "name"),
			IsProxy:         rapid.Bool().Draw(t, "proxy"),
		}
		require.Equal(t, expected, auth.DecodeCredentials(expected.Encode()))
	})
}

package auth_test

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

func FuzzCredentialsRoundTrip(f *testing.F) {
	f.Add("token", "CN=a:b", false)
	f.Add(";proxy", "%zz\n\xff", true)
	f.Fuzz(func(t *testing.T, token, certificateName string, isProxy bool) {
		credentials := auth.Credentials{Token: token, CertificateName: certificateName, IsProxy: isProxy}
		require.Regexp(t, "^[!-~]+$", credentials.Encode())
		require.Equal(t, credentials, auth.DecodeCredentials(credentials.Encode()))
		arbitrary := auth.DecodeCredentials(token)
		require.Equal(t, arbitrary, auth.DecodeCredentials(arbitrary.Encode()))
	})
}

func FuzzVerifyTokenAcceptsOnlyIssuedToken(f *testing.F) {
	holder := &accesspb.User{Name: []byte("reader"), TokenKey: []byte("key"), KeySequence: 3}
	state := auth.NewState(&accesspb.State{Users: []*accesspb.User{holder, {Name: []byte("root")}}})
	issued := auth.IssueToken(holder, time.UnixMilli(1))
	f.Add(issued)
	f.Add(auth.IssueToken(state.FindUser("root"), time.UnixMilli(1)))
	f.Fuzz(func(t *testing.T, token string) {
		caller, _, err := state.VerifyToken(token)
		decoded, decodeErr := base64.RawURLEncoding.Strict().DecodeString(token)
		require.Equal(t, decodeErr == nil && base64.RawURLEncoding.EncodeToString(decoded) == issued, err == nil)
		require.Equal(t, err == nil, caller == auth.Identity{User: "reader", Revision: 3})
	})
}

func FuzzDecodeState(f *testing.F) {
	seed, err := proto.Marshal(&accesspb.State{
		IsEnabled: true,
		Users:     []*accesspb.User{{Name: []byte("a"), PasswordHash: []byte("hash"), Roles: [][]byte{[]byte("r")}}},
		Roles:     []*accesspb.Role{{Name: []byte("r"), Permissions: []*accesspb.Permission{{Key: []byte("k")}}}},
	})
	require.NoError(f, err)
	f.Add(seed, []byte("k"), []byte{})
	f.Fuzz(func(t *testing.T, encoded, key, rangeEnd []byte) {
		state, err := auth.DecodeState(encoded)
		if err != nil {
			return
		}
		proxyState, err := auth.DecodeState(state.EncodeForProxy())
		require.NoError(t, err)
		for _, stored := range state.GetMessage().GetUsers() {
			caller := auth.Identity{User: string(stored.GetName())}
			require.Empty(t, proxyState.FindUser(caller.User).GetPasswordHash())
			expected, err := state.GetPermissions(caller)
			require.NoError(t, err)
			actual, err := proxyState.GetPermissions(caller)
			require.NoError(t, err)
			require.Equal(t, expected.CanRead(key, rangeEnd), actual.CanRead(key, rangeEnd))
			require.Equal(t, expected.CanWrite(key, rangeEnd, true), actual.CanWrite(key, rangeEnd, true))
		}
	})
}

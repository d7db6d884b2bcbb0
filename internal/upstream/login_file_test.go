package upstream

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// echoingConnection answers a login with its password as the token.
type echoingConnection struct{ grpc.ClientConnInterface }

func (echoingConnection) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	response.(*pb.AuthenticateResponse).Token = request.(*pb.AuthenticateRequest).Password
	return nil
}

func TestLoginKeepsPasswordThatCannotBeReadAgain(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString("secret\n")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	removedPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(removedPath, []byte("secret\n"), 0o600))
	for _, path := range []string{fmt.Sprint("/dev/fd/", reader.Fd()), removedPath} {
		login, err := ReadLogin("user", path)
		require.NoError(t, err)
		if path == removedPath {
			require.NoError(t, os.Remove(path))
		}
		token, err := (&TokenSource{Login: login}).getToken(t.Context(), echoingConnection{})
		require.NoError(t, err)
		require.Equal(t, "secret", token, path)
	}
}

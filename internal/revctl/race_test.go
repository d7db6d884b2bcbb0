package revctl_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// startProxy forwards unary calls to the cluster. It runs hook before the first call of hookedMethod, which fails if
// hook does.
func (term *terminal) startProxy(hookedMethod string, hook func() error) (endpoint string) {
	listener, err := new(net.ListenConfig).Listen(term.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(term.t, err)
	runHook := sync.OnceValue(hook)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		// An Empty keeps every field as an unknown one.
		var request, response emptypb.Empty
		method, _ := grpc.MethodFromServerStream(stream)
		err := stream.RecvMsg(&request)
		if err == nil && method == hookedMethod {
			err = runHook()
		}
		if err == nil {
			err = term.client.ActiveConnection().Invoke(stream.Context(), method, &request, &response)
		}
		if err != nil {
			return err
		}
		return stream.SendMsg(&response)
	}))
	go func() { _ = server.Serve(listener) }()
	term.t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// The first call of Restore is the raw plan, which follows the plan that found no Kubernetes object.
func TestRawRestoreRefusesObjectWrittenBetweenPlans(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/secrets/shop/db"
	object := kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")})
	revision := term.putValue(key, "blue")
	term.putValue(key, "red")
	endpoint := term.startProxy(historypb.History_Restore_FullMethodName, func() error {
		_, err := term.client.Put(t.Context(), key, object)
		return err
	})
	result := runCommand(t, nil, strings.Fields(fmt.Sprintf(
		"--endpoints %s --dial-timeout=1m --command-timeout=1m restore %s --revision %d --yes", endpoint, key, revision))...)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "concurrent change")
	require.Equal(t, map[string]string{key: object}, term.listValues(key))
}

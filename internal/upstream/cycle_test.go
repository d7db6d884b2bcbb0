package upstream

import (
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

// pathServer is a proxy that has a leader, and reports path.
type pathServer struct {
	deltapb.UnimplementedDeltaServer
	path string
}

func (s pathServer) Subscribe(stream deltapb.Delta_SubscribeServer) error {
	state := &deltapb.ServerState{LeaderId: 1, HopCount: 2, ProxyPath: []byte(s.path)}
	if err := stream.Send(&deltapb.SubscribeResponse{State: state}); err != nil {
		return err
	}
	<-stream.Context().Done()
	return nil
}

func startPathServer(t *testing.T, path string) url.URL {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	deltapb.RegisterDeltaServer(server, pathServer{path: path})
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	t.Cleanup(server.Stop)
	return url.URL{Scheme: "http", Host: listener.Addr().String()}
}

func TestLinkRefusesItsOwnDownstreamProxy(t *testing.T) {
	link := NewFailoverClient(Config{})
	session, err := link.openSession(t.Context(), startPathServer(t, "upstream"))
	require.NoError(t, err)
	link.current.Store(&sessionSlot{session: session})
	path := link.GetStatus().ProxyPath
	require.Equal(t, "upstream"+link.id, path)

	_, err = link.openSession(t.Context(), startPathServer(t, path+"second__third___"))
	require.ErrorIs(t, err, errCycle)
}

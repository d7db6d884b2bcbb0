package localcluster

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// Member is one member of a Cluster. Its exported fields are constant. It is ready only as a voter.
type Member struct {
	Server
	Index   int
	PeerURL string // The advertised URL.

	listenPeerURL string
	cluster       *Cluster
}

// GetStatus returns the member's own view of the cluster.
func (m *Member) GetStatus(ctx context.Context) (*clientv3.StatusResponse, error) {
	// The client waits for a connection, so a dead member would cost the whole timeout.
	if m.GetPID() == 0 {
		return nil, fmt.Errorf("get status of %s: not running", m.Name)
	}
	client, err := m.cluster.NewClient(m)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.Status(rpcmeta.AllowWithoutQuorum(ctx), m.ClientURL)
}

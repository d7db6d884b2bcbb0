package revctl

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	quorumProbeInterval = 100 * time.Millisecond
	// quorumProbeGracePeriod is how long the other endpoints may take after the first has reached a majority.
	quorumProbeGracePeriod = 250 * time.Millisecond
)

// selectEndpoints limits a.client to the endpoints that reach a majority, unless there is none. Its calls rotate over
// all connected endpoints, and a write is not repeated after the refusal of a member that is cut off from its peers.
func (a *app) selectEndpoints(ctx context.Context) {
	if len(a.connection.listEndpoints()) == 1 || a.connection.isWithoutQuorum {
		return
	}
	if endpoints := a.connection.listQuorumEndpoints(ctx); len(endpoints) > 0 {
		a.client.SetEndpoints(endpoints...)
	}
}

func (a *app) hasQuorumEndpoint(ctx context.Context) bool {
	return a.client != nil && len(a.connection.listQuorumEndpoints(ctx)) > 0
}

// listQuorumEndpoints returns the endpoints that serve a linearizable read. It waits up to --dial-timeout for the
// first, because an election may be in progress.
func (o *connectionOptions) listQuorumEndpoints(ctx context.Context) (endpoints []string) {
	ctx, cancel := context.WithTimeout(ctx, o.dialTimeout)
	defer cancel()
	var (
		mutex sync.Mutex
		group sync.WaitGroup
	)
	for _, endpoint := range o.listEndpoints() {
		group.Go(func() {
			for o.probeQuorum(ctx, endpoint) != nil {
				select {
				case <-ctx.Done():
					return
				case <-time.After(quorumProbeInterval):
				}
			}
			time.AfterFunc(quorumProbeGracePeriod, cancel)
			mutex.Lock()
			defer mutex.Unlock()
			endpoints = append(endpoints, endpoint)
		})
	}
	group.Wait()
	return endpoints
}

// probeQuorum reads linearizably, because a member that has just been cut off still names a leader in its status.
func (o *connectionOptions) probeQuorum(ctx context.Context, endpoint string) error {
	connection, _, err := o.dialEndpoints(ctx, []string{endpoint})
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = pb.NewClusterClient(connection.ActiveConnection()).MemberList(clientv3.WithRequireLeader(ctx), &pb.MemberListRequest{Linearizable: true})
	return err
}

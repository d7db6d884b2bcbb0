package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// minEtcdVersion is the first release whose progress notifications kube-apiserver relies on. It cannot detect an older
// one behind revstore, which reports its own version.
const minEtcdVersion = "3.5.13"

// runSession passes run a session that has the store's current state. It uses one member of etcd, because a member lists
// leases from its own state, and the next member in the next call.
func (m *Migrator) runSession(ctx context.Context, run func(*session) error) error {
	s := &session{Migrator: m, copiedLeases: map[int64]int64{}}
	for index, endpoint := range slices.Concat(m.EtcdEndpoints, m.StoreEndpoints) {
		name, tlsConfig, tlsFiles, login, members := "etcd ", m.EtcdTLS, m.EtcdTLSFiles, m.EtcdLogin, &s.etcdMembers
		if index >= len(m.EtcdEndpoints) {
			name, tlsConfig, tlsFiles, login, members = "new cluster ", m.StoreTLS, m.StoreTLSFiles, m.StoreLogin, &s.storeMembers
		}
		tokens := &upstream.TokenSource{Login: login}
		options := slices.Concat(tokens.BuildDialOptions(), upstream.BuildReloadOptions([]string{endpoint}, tlsFiles, tlsConfig))
		client, err := relay.DialEtcd([]string{endpoint}, tlsConfig, options...)
		if err != nil {
			return err
		}
		defer client.Close()
		*members = append(*members, connection{client.ActiveConnection(), name + endpoint, m.RequestTimeout})
	}
	s.etcd = s.etcdMembers[m.sessionCount%len(s.etcdMembers)]
	m.sessionCount++
	err := s.selectStoreMember(ctx)
	if err != nil {
		return err
	}
	return run(s)
}

// selectStoreMember uses the first member that returns the state, which shows that it reaches a majority.
func (s *session) selectStoreMember(ctx context.Context) error {
	type result struct {
		member connection
		state  *migrationpb.State
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(s.storeMembers))
	for _, member := range s.storeMembers {
		go func() {
			state, err := migrationpb.NewMigrationClient(member).GetState(ctx, &migrationpb.GetStateRequest{})
			results <- result{member, state, err}
		}()
	}
	var last result
	for range s.storeMembers {
		last = <-results
		switch status.Code(last.err) {
		case codes.OK:
			s.store = last.member
			s.state.Store(last.state)
			return s.readStoreClusterID(ctx)
		case codes.Unimplemented:
			return fmt.Errorf("%s has no Migration service; it is etcd, or a revstore that needs an upgrade", last.member.name)
		}
	}
	return last.err
}

func (s *session) readStoreClusterID(ctx context.Context) error {
	response, err := s.store.readStatus(ctx)
	s.storeClusterID = response.GetHeader().GetClusterId()
	return err
}

// checkEndpoints fails unless the endpoints belong to one etcd and one other cluster. Only its first successful call asks all
// of them, because it waits for the unreachable ones. The members check the cluster id of each response.
func (s *session) checkEndpoints(ctx context.Context, checksVersion bool) error {
	expected, err := s.etcd.readStatus(ctx)
	if err != nil {
		return err
	}
	if expected.Header.GetClusterId() == s.storeClusterID {
		return errors.New("the endpoints of etcd and of the new cluster belong to the same cluster")
	}
	checkEtcd := func(member connection, response *pb.StatusResponse) error {
		err := checkClusterID(member, response, s.etcd, expected.Header.GetClusterId())
		version, parseErr := semver.NewVersion(response.Version)
		if err == nil && checksVersion && (parseErr != nil || version.LessThan(*semver.New(minEtcdVersion))) {
			return fmt.Errorf(`%s has version %q, expected %s or later; upgrade etcd, or use "revctl import"`, member.name, response.Version, minEtcdVersion)
		}
		return err
	}
	err = checkEtcd(s.etcd, expected)
	if err != nil || s.hasCheckedEndpoints {
		return err
	}
	members := slices.Concat(s.etcdMembers, s.storeMembers)
	for index, response := range s.readStatuses(ctx, members) {
		switch {
		case response == nil:
		case index < len(s.etcdMembers):
			err = cmp.Or(err, checkEtcd(members[index], response))
		default:
			err = cmp.Or(err, checkClusterID(members[index], response, s.store, s.storeClusterID))
		}
	}
	s.hasCheckedEndpoints = err == nil
	return err
}

// readStatuses returns the status of each of members, or nil for one that does not answer within DialTimeout.
func (s *session) readStatuses(ctx context.Context, members []connection) []*pb.StatusResponse {
	ctx, cancel := context.WithTimeout(ctx, s.DialTimeout)
	defer cancel()
	var reads sync.WaitGroup
	responses := make([]*pb.StatusResponse, len(members))
	for index, member := range members {
		reads.Go(func() { responses[index], _ = member.readStatus(ctx) })
	}
	reads.Wait()
	return responses
}

func checkClusterID(member connection, response *pb.StatusResponse, reference connection, expectedID uint64) error {
	if response.Header.GetClusterId() == expectedID {
		return nil
	}
	return fmt.Errorf("%s belongs to cluster %x, but %s to cluster %x", member.name, response.Header.GetClusterId(), reference.name, expectedID)
}

// readStatus describes the server itself, also if that is a revstore member that forwards reads.
func (c connection) readStatus(ctx context.Context) (*pb.StatusResponse, error) {
	return pb.NewMaintenanceClient(c).Status(ctx, &pb.StatusRequest{})
}

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// startEditingProxy returns the address of a proxy for the first member of etcd, which passes each response to edit.
func (f *fixture) startEditingProxy(edit func(response proto.Message)) string {
	return clustertest.StartProxy(f, f.etcdCluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			edit(response)
			return []proto.Message{response}, nil
		},
	})
}

func TestCutoverKeepsLeaseDespiteAnOutdatedAnswerUnderTheFence(t *testing.T) {
	// Each function reports whether it has edited response.
	for name, edit := range map[string]func(response proto.Message) bool{
		"deposed leader with an old deadline": func(response proto.Message) bool {
			lease, isMatch := response.(*pb.LeaseTimeToLiveResponse)
			if isMatch {
				lease.TTL = -2
			}
			return isMatch
		},
		"deposed leader without the lease": func(response proto.Message) bool {
			lease, isMatch := response.(*pb.LeaseTimeToLiveResponse)
			if isMatch {
				lease.TTL, lease.GrantedTTL = -1, 0
			}
			return isMatch
		},
		"lagging member behind a balancer": func(response proto.Message) bool {
			list, isMatch := response.(*pb.LeaseLeasesResponse)
			if isMatch {
				list.Leases, list.Header.MemberId = nil, list.Header.MemberId+1
			}
			return isMatch
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			lease := f.grantLease(600)
			isFenced, isEdited := false, make(chan struct{}, 1)
			f.etcdEndpoints = f.startEditingProxy(func(response proto.Message) {
				if alarms, isAlarm := response.(*pb.AlarmResponse); isAlarm {
					isFenced = len(alarms.Alarms) > 0
				}
				if isFenced && len(isEdited) == 0 && edit(response) {
					isEdited <- struct{}{}
				}
			})
			f.runCommand("cutover")
			require.Len(t, isEdited, 1)
			renewed, err := f.store.KeepAliveOnce(f.ctx, lease)
			require.NoError(t, err)
			require.EqualValues(t, 600, renewed.TTL)
		})
	}
}

package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/status"
)

var errMemberSlow = grpcstatus.Error(codes.Unavailable, "revstore: member is slow, and moves its streams to others")

// newShedConfig selects the frequent calls that clientv3 repeats. Other calls leave with their connection.
func newShedConfig(getEpoch func() uint64, recordRefusal func()) grpcserver.ShedConfig {
	return grpcserver.ShedConfig{
		GetEpoch: getEpoch, RecordRefusal: recordRefusal,
		ClientKey: rpctypes.MetadataClientAPIVersionKey, Error: status.ErrWriteNotSent,
		Methods: []string{
			pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName,
			pb.KV_Txn_FullMethodName, pb.Watch_Watch_FullMethodName,
		},
	}
}

// slowMemberProblems has the text for each value of status.Status.SlowCause.
var slowMemberProblems = map[string]string{
	"cpu":     "its process is paused or waits for a processor",
	"network": "its messages to or from the other members are delayed",
	"disk":    "its disk delays the entries",
	"apply":   "it applies entries late",
	"lag":     "it has fallen behind",
}

// describeSlowness returns no problem unless member is slow.
func describeSlowness(member status.Status) []string {
	if member.SlowCause == "" {
		return nil
	}
	problem := "slow (" + member.SlowCause + "): " + slowMemberProblems[member.SlowCause]
	if member.ShedsClients {
		problem += ", so proxies with other endpoints avoid it"
	}
	return []string{problem}
}

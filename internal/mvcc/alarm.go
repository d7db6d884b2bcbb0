package mvcc

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
)

// exportFencePrefix is the upper half of the member id of an export fence: "expo" in ASCII.
const exportFencePrefix = 0x6578706f

// ErrExported rejects a write that the exported etcd snapshot would lack.
var ErrExported = status.Error(codes.FailedPrecondition,
	`revstore: the cluster was exported to etcd and refuses writes; to keep using it instead, run "revctl export --abort"`)

// Alarm is an active alarm of one member. While any member has a NOSPACE alarm, puts, lease grants and restores are
// rejected. A CORRUPT alarm does not affect the state machine, unless it is an export fence.
type Alarm struct {
	MemberID uint64
	Type     pb.AlarmType
}

// NewExportFence returns an alarm under which clients change no key, and grant or revoke no lease.
// It requires cluster version 3.
func NewExportFence(id uint32) Alarm {
	return Alarm{MemberID: exportFencePrefix<<32 | uint64(id), Type: pb.AlarmType_CORRUPT}
}

// IsExportFence reports whether a is a result of NewExportFence.
func (a Alarm) IsExportFence() bool { return a == NewExportFence(uint32(a.MemberID)) }

func (a *applier) isExported() bool {
	return a.clusterVersion.Has(clusterversion.ExportFence) && slices.ContainsFunc(a.alarms, Alarm.IsExportFence)
}

// areLeasesSuspended reports that only the exported copy in etcd may renew or expire a lease.
func (a *applier) areLeasesSuspended() bool {
	return a.isExported() && a.clusterVersion.Has(clusterversion.ExportSuspendsLeases)
}

// isRefusedByExport omits transactions, which must first be taken from their queue.
func (a *applier) isRefusedByExport(kind commandKind) bool {
	if kind == kindLeaseRenew {
		return a.areLeasesSuspended()
	}
	return a.isExported() && slices.Contains([]commandKind{
		kindLeaseGrant, kindLeaseRevoke, kindRestore, kindSingleRevisionRestore, kindAccessChange,
	}, kind)
}

func (a *applier) isOutOfSpace() bool {
	return slices.ContainsFunc(a.alarms, func(alarm Alarm) bool { return alarm.Type == pb.AlarmType_NOSPACE })
}

func (a *applier) applyAlarm(request *pb.AlarmRequest) (any, error) {
	response := &pb.AlarmResponse{Header: a.getReader().newHeader()}
	alarm := Alarm{MemberID: request.MemberID, Type: request.Alarm}
	index := slices.Index(a.alarms, alarm)
	switch {
	case request.Action == pb.AlarmRequest_ACTIVATE && alarm.Type != pb.AlarmType_NONE:
		if index < 0 {
			a.alarms = append(slices.Clip(a.alarms), alarm)
		}
	case request.Action == pb.AlarmRequest_DEACTIVATE && index >= 0:
		if alarm.IsExportFence() && a.areLeasesSuspended() {
			a.restartLeases()
		}
		a.alarms = slices.Concat(a.alarms[:index], a.alarms[index+1:])
	default:
		return response, nil
	}
	a.hash = mixHash(a.hash, int64(kindAlarm), int64(request.Action), int64(alarm.MemberID), int64(alarm.Type))
	response.Alarms = []*pb.AlarmMember{{MemberID: alarm.MemberID, Alarm: alarm.Type}}
	return response, nil
}

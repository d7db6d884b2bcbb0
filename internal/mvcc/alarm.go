package mvcc

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Alarm is an active alarm of one member. While any member has a NOSPACE alarm, puts, lease grants and restores are
// rejected. A CORRUPT alarm does not affect the state machine.
type Alarm struct {
	MemberID uint64
	Type     pb.AlarmType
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
		a.alarms = slices.Concat(a.alarms[:index], a.alarms[index+1:])
	default:
		return response, nil
	}
	a.hash = mixHash(a.hash, int64(kindAlarm), int64(request.Action), int64(alarm.MemberID), int64(alarm.Type))
	response.Alarms = []*pb.AlarmMember{{MemberID: alarm.MemberID, Alarm: alarm.Type}}
	return response, nil
}

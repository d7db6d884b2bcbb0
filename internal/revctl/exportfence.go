package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// writerDetectionPeriod exceeds the 10 s after which an idle kube-apiserver writes its leases again.
const writerDetectionPeriod = 12 * time.Second

const exportFenceText = "The cluster was exported to etcd and refuses writes. To keep using it instead, run: revctl export --abort\n"

// runFenced calls export while the cluster refuses writes. The fence remains if it succeeds.
func (a *app) runFenced(ctx context.Context, export func(fence mvcc.Alarm) error) error {
	err := a.checkExportable(ctx)
	if err != nil {
		return err
	}
	// With an id of its own, a failed export cannot remove the fence of another one.
	fence := mvcc.NewExportFence(rand.Uint32())
	err = a.changeAlarm(ctx, pb.AlarmRequest_ACTIVATE, fence)
	if err == nil {
		a.printNote("The cluster now refuses writes.")
		err = export(fence)
	}
	if err != nil && a.changeAlarm(context.WithoutCancel(ctx), pb.AlarmRequest_DEACTIVATE, fence) != nil {
		a.printNote("The cluster may still refuse writes. To end that, run: revctl export --abort")
	}
	return err
}

// checkExportable keeps a fence from stopping a control plane that is in use. Deletions do not count as use, because
// leases keep expiring.
func (a *app) checkExportable(ctx context.Context) error {
	cluster, err := a.readClusterState(ctx)
	switch {
	case err != nil:
		return err
	case cluster.Migration != nil:
		return errors.New("before the cutover of a migration, only etcd has all writes: save a snapshot of etcd")
	}
	a.printNote("Checking for %s that no client writes.", writerDetectionPeriod)
	watchCtx, cancel := context.WithTimeout(ctx, writerDetectionPeriod)
	defer cancel()
	response := <-a.client.Watch(watchCtx, "", clientv3.WithPrefix(), clientv3.WithRev(cluster.History.Revision+1), clientv3.WithFilterDelete())
	if len(response.Events) == 0 {
		return cmp.Or(ctx.Err(), response.Err())
	}
	return fmt.Errorf("a client has just written %q, and etcd would lack its next writes; stop every API server and other writer first\n"+
		"To copy a cluster that stays in use, run \"revctl snapshot save\" and export that file with --from-backup", response.Events[0].Kv.Key)
}

func (a *app) checkFence(ctx context.Context, fence mvcc.Alarm) error {
	fences, err := a.listExportFences(ctx)
	if err == nil && !slices.Contains(fences, fence) {
		return errors.New("the alarm that refuses writes was disarmed during the export")
	}
	return err
}

func (a *app) removeExportFences(ctx context.Context) error {
	fences, err := a.listExportFences(ctx)
	for index := 0; index < len(fences) && err == nil; index++ {
		err = a.changeAlarm(ctx, pb.AlarmRequest_DEACTIVATE, fences[index])
	}
	return err
}

func (a *app) listExportFences(ctx context.Context) (fences []mvcc.Alarm, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.client.RequestTimeout)
	defer cancel()
	response, err := a.client.AlarmList(ctx)
	for _, listed := range (*pb.AlarmResponse)(response).GetAlarms() {
		alarm := mvcc.Alarm{MemberID: listed.MemberID, Type: listed.Alarm}
		if alarm.IsExportFence() {
			fences = append(fences, alarm)
		}
	}
	return fences, err
}

func (a *app) changeAlarm(ctx context.Context, action pb.AlarmRequest_AlarmAction, alarm mvcc.Alarm) error {
	ctx, cancel := context.WithTimeout(ctx, a.client.RequestTimeout)
	defer cancel()
	request := &pb.AlarmRequest{Action: action, MemberID: alarm.MemberID, Alarm: alarm.Type}
	_, err := pb.NewMaintenanceClient(a.client.ActiveConnection()).Alarm(ctx, request)
	return err
}

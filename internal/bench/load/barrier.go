package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// The shares of a run coordinate through keys in the store under test, so they need no other channel. A share writes
// one key per phase.
const (
	clearedPhase = "cleared"
	loadedPhase  = "loaded"
	readyPhase   = "ready"
	donePhase    = "done"
	failedPhase  = "failed"

	barrierPollInterval = 500 * time.Millisecond
	// startDelay lets every share learn the start time before it has passed.
	startDelay           = 4 * barrierPollInterval
	failureCheckInterval = 10 * time.Second
	failureReportTimeout = 5 * time.Second
)

var errOtherShareFailed = errors.New("another share has failed")

func (s *Session) getPhasePrefix(phase string) []byte {
	runID := s.config.RunID
	if runID == "" {
		runID = strconv.FormatInt(s.share.Settings.StartTime.UnixNano(), 10)
	}
	return fmt.Appendf(nil, "%s/runs/%s/%s/", s.config.GetPrefix(), runID, phase)
}

func (s *Session) getPhaseKey(phase string) []byte {
	return fmt.Append(s.getPhasePrefix(phase), s.config.ShareIndex)
}

func (s *Session) readPhase(phase string, isCountOnly bool) (*pb.RangeResponse, error) {
	prefix, response := s.getPhasePrefix(phase), new(pb.RangeResponse)
	request := &pb.RangeRequest{Key: prefix, RangeEnd: dataset.GetRangeEnd(prefix), CountOnly: isCountOnly}
	return response, s.control.Call(s.ctx, pb.KV_Range_FullMethodName, request, response)
}

// limitToPhase makes txn fail once this share has written its key of phase, so that a late attempt changes nothing.
func (s *Session) limitToPhase(phase string, txn *pb.TxnRequest) *pb.TxnRequest {
	txn.Compare = append(txn.Compare, newCompareAndSwap(s.getPhaseKey(phase), 0).Compare...)
	return txn
}

func (s *Session) writePhaseKey(phase string, value []byte) error {
	_, err := s.control.CallRaw(s.ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: s.getPhaseKey(phase), Value: value})
	return err
}

// checkRunIsNew refuses a run id whose keys would open the barriers at once.
func (s *Session) checkRunIsNew() error {
	var response pb.RangeResponse
	err := s.control.Call(s.ctx, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: s.getPhaseKey(clearedPhase), CountOnly: true}, &response)
	if err == nil && response.Count > 0 {
		return fmt.Errorf("share %d of this run was started before; choose a new --run-id or --start-time", s.config.ShareIndex)
	}
	return err
}

// waitForShares writes this share's key of phase, and returns the key of the last share once all have written theirs.
func (s *Session) waitForShares(phase string, value []byte, timeout time.Duration) (*mvccpb.KeyValue, error) {
	err := s.writePhaseKey(phase, value)
	if err != nil {
		return nil, err
	}
	progressLog := rate.Sometimes{Interval: progressInterval}
	for deadline := time.Now().Add(timeout); ; {
		arrived, err := s.readPhase(phase, true)
		if err != nil {
			return nil, err
		}
		if arrived.Count >= int64(s.config.ShareCount) {
			break
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("only %d of %d shares are %s after %s", arrived.Count, s.config.ShareCount, phase, timeout.Round(time.Second))
		}
		progressLog.Do(func() {
			s.config.Logger.Info("waiting for shares", phase, arrived.Count, "expected", s.config.ShareCount)
		})
		err = errors.Join(s.checkOtherShares(), rpc.Sleep(s.ctx, barrierPollInterval))
		if err != nil {
			return nil, err
		}
	}
	arrived, err := s.readPhase(phase, false)
	if err != nil {
		return nil, err
	}
	if len(arrived.Kvs) != s.config.ShareCount {
		return nil, fmt.Errorf("%d shares are %s, expected %d", len(arrived.Kvs), phase, s.config.ShareCount)
	}
	return slices.MaxFunc(arrived.Kvs, func(a, b *mvccpb.KeyValue) int { return int(a.CreateRevision - b.CreateRevision) }), nil
}

func (s *Session) checkOtherShares() error {
	failed, err := s.readPhase(failedPhase, false)
	if err == nil && len(failed.Kvs) > 0 {
		return fmt.Errorf("%w: %q: %q", errOtherShareFailed, failed.Kvs[0].Key, failed.Kvs[0].Value)
	}
	return err
}

// agreeOnStartTime waits until all shares are ready, and sets the epoch to the time that the last one proposed.
func (s *Session) agreeOnStartTime() error {
	last, err := s.waitForShares(readyPhase, time.Now().Add(startDelay).AppendFormat(nil, time.RFC3339Nano), s.config.getReadyTimeout())
	if err != nil {
		return err
	}
	err = s.share.Settings.StartTime.UnmarshalText(last.Value)
	// The bounds limit the effect of a clock offset, and let a late share start late instead of failing the run.
	s.setEpochAfter(min(max(time.Until(s.share.Settings.StartTime), pollInterval), startDelay))
	return err
}

// reportFailure ends the other shares, whose run can no longer be verified.
func (s *Session) reportFailure() {
	cause := context.Cause(s.ctx)
	if s.config.ShareCount == 1 || errors.Is(cause, errClosed) || errors.Is(cause, errOtherShareFailed) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), failureReportTimeout)
	defer cancel()
	pool, err := s.newControlPool(ctx)
	if err == nil {
		_, err = pool.CallRaw(ctx, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: s.getPhaseKey(failedPhase), Value: []byte(cause.Error())})
	}
	if err != nil {
		s.config.Logger.Warn("cannot report the failure to the other shares", "error", err)
	}
}

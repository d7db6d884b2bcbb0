package mvcc

import (
	"bytes"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
)

// Lookahead follows the committed batches that Apply has not reached, and answers their renewals. It reads no storage,
// so neither a large command nor a slow disk delays it. It changes no state, and can be concurrent with Apply.
//
// Invariant: it reports a lease as renewed only if Apply will not end that lease within its TTL, except by a
// revocation that follows the renewal. A renewal whose outcome it cannot prove gets no result.
type Lookahead struct {
	store *Store
	// scratch has the clock, the cluster version and the users after the last batch. It has no engine and no leases.
	scratch applier
	// originIndex is the last entry that the store had published at the start.
	originIndex uint64
	leases      map[kv.LeaseID]leaseForecast
	// attachedKeys holds the keys that transactions and restores may attach to each lease, while authentication is enabled.
	attachedKeys map[kv.LeaseID][][]byte
	// untrackedIndex is the last entry up to which transactions may attach keys that attachedKeys lacks, and restoreIndex
	// the last with a restore.
	untrackedIndex, restoreIndex uint64
	// restoreRevision is such that, beside attachedKeys, the restores attach only keys that a lease had then or later.
	restoreRevision kv.Revision
	decoder         txnDecoder
}

// leaseForecast describes a lease after a command of the entry at index. With only an index, its state is unknown.
type leaseForecast struct {
	index uint64
	// The lease exists until the clock has reached minDeadline, or isAbsent.
	minDeadline time.Duration
	ttlSeconds  int64
	isAbsent    bool
}

// viewOrigin is what a Lookahead needs beside the summary of a view.
type viewOrigin struct {
	// index is the last applied entry, or zero if there was none since Reset.
	index       uint64
	lastElapsed time.Duration
	access      *auth.State
}

// StartLookahead returns a Lookahead that continues from the published state. Its first batch must not be later than
// the next one of that state.
func (s *Store) StartLookahead() *Lookahead {
	view := s.published.Load()
	return &Lookahead{
		store: s, originIndex: view.origin.index,
		scratch:      applier{state: state{summary: view.summary, lastElapsed: view.origin.lastElapsed, access: view.origin.access}},
		leases:       map[kv.LeaseID]leaseForecast{},
		attachedKeys: map[kv.LeaseID][][]byte{}, restoreRevision: math.MaxInt64,
	}
}

// PreviewBatch returns an element for each command, which is nil unless that is a renewal with a known result. If
// canContinue is false, only Apply can tell the effect of batch, and the Lookahead must be dropped.
func (l *Lookahead) PreviewBatch(batch *Batch) (results []*Result, canContinue bool) {
	a := &l.scratch
	if batch.FollowsLoss || batch.IsProvisional || a.isExported() || a.migration.Phase.IsForwarding() {
		return nil, false
	}
	results = make([]*Result, len(batch.Commands))
	if batch.Index <= l.originIndex {
		return results, true
	}
	// Leases expire at the end of a batch, so its own commands are safe from its time.
	expiryTime := a.now
	a.batch = batch
	a.advanceClock()
	for position, command := range batch.Commands {
		if results[position], canContinue = l.previewCommand(command, expiryTime); !canContinue {
			return nil, false
		}
	}
	return results, true
}

func (l *Lookahead) previewCommand(command []byte, expiryTime time.Duration) (result *Result, canContinue bool) {
	a := &l.scratch
	header, _ := splitHeader(command)
	if a.caller = (auth.Identity{}); header != nil && decodeCaller(header, &a.caller) != nil {
		return nil, false
	}
	kind, payload := splitCommand(command)
	if a.authorizeKind(kind, header != nil) != nil {
		return nil, true
	}
	var response any
	var err error
	switch kind {
	case kindTxn, kindDeltaTxn:
		err = l.previewTxn(payload)
	case kindLeaseRenew:
		response, err = applyMessage(a, payload, func(request *pb.LeaseKeepAliveRequest) (any, error) {
			return l.previewRenewal(kv.LeaseID(request.ID), expiryTime), nil
		})
		result, _ = response.(*Result)
	case kindLeaseRevoke:
		_, err = applyMessage(a, payload, func(request *pb.LeaseRevokeRequest) (any, error) {
			l.previewRevocation(kv.LeaseID(request.ID))
			return nil, nil
		})
	case kindLeaseGrant:
		_, err = applyMessage(a, payload, func(request *pb.LeaseGrantRequest) (any, error) {
			// The grant of an existing lease fails, and any other can.
			if id := kv.LeaseID(request.ID); l.getForecast(id).minDeadline <= expiryTime {
				l.leases[id] = leaseForecast{index: a.batch.Index}
			}
			return nil, nil
		})
	case kindAccessChange:
		if !a.access.IsEnabled() {
			l.untrackedIndex = a.batch.Index
		}
		_, err = applyMessage(a, payload, a.applyAccessChange)
	case kindRestore, kindSingleRevisionRestore:
		err = l.previewRestore(payload)
	case kindAlarm:
		_, err = applyMessage(a, payload, a.applyExportFence)
		return nil, err == nil && !a.isExported()
	case kindCompact, kindPurge, kindPolicy, kindPutLimit, kindCommitNotice:
	default:
		return nil, false
	}
	return result, err == nil || isRejection(err)
}

// applyExportFence is the part of applyAlarm that can stop renewals.
func (a *applier) applyExportFence(request *pb.AlarmRequest) (any, error) {
	if alarm := (Alarm{request.MemberID, request.Alarm}); alarm.IsExportFence() && request.Action == pb.AlarmRequest_ACTIVATE {
		a.alarms = []Alarm{alarm}
	}
	return nil, nil
}

func (l *Lookahead) previewTxn(payload []byte) error {
	if !l.scratch.access.IsEnabled() {
		return nil
	}
	defer l.decoder.reset()
	request, err := l.decoder.decodeTxn(payload)
	if err == nil {
		l.addAttachedKeys(&request)
	}
	return err
}

func (l *Lookahead) addAttachedKeys(request *txn) {
	for _, op := range slices.Concat(request.success, request.failure) {
		if id := kv.LeaseID(op.lease); id != 0 {
			l.attachedKeys[id] = append(l.attachedKeys[id], bytes.Clone(op.key))
		} else if op.nested != nil {
			l.addAttachedKeys(op.nested)
		}
	}
}

// previewRestore relies on the plan: any other key equaled its source at the plan's revision, also in its lease.
func (l *Lookahead) previewRestore(payload []byte) error {
	l.restoreIndex = l.scratch.batch.Index
	command, err := l.scratch.decodeRestoreCommand(payload)
	if err != nil {
		return err
	}
	keys := command.listKeys()
	if len(command.leaseIDs) == 0 || len(command.leaseIDs) != len(keys) {
		l.restoreRevision = 0
		return nil
	}
	l.restoreRevision = min(l.restoreRevision, command.planRevision)
	for index, id := range command.leaseIDs {
		if id != 0 {
			l.attachedKeys[id] = append(l.attachedKeys[id], bytes.Clone(keys[index]))
		}
	}
	return nil
}

// getForecast uses the table unless an unpublished command has changed the lease. Apply may have advanced the table to
// any later command, in which case the renewal takes effect there.
func (l *Lookahead) getForecast(id kv.LeaseID) leaseForecast {
	view := l.store.published.Load()
	if forecast := l.leases[id]; forecast.index > view.origin.index {
		return forecast
	}
	current, _, isFound := l.store.leases.DescribeLease(id, false)
	if current.Sequence != 0 {
		current.Timer = lease.StartTimer(current.TTLSeconds, view.summary.now)
	}
	return leaseForecast{minDeadline: current.Deadline, ttlSeconds: current.TTLSeconds, isAbsent: !isFound}
}

// isCertainlyAllowed reports whether Apply will let a caller with permissions use the lease with id.
func (l *Lookahead) isCertainlyAllowed(permissions *auth.Permissions, id kv.LeaseID) bool {
	if permissions.IsRoot() {
		return true
	}
	// In this order, a key that Apply attaches or removes meanwhile is not missed.
	view, leases := l.store.published.Load(), &l.store.leases
	minRestoredRevision := max(view.window.baseRevision, l.restoreRevision)
	return l.untrackedIndex <= view.origin.index && permissions.CanUseLease(int64(id), leases) &&
		(l.restoreIndex <= view.origin.index || leases.AreFormerKeysWithin(id, permissions.Writable, minRestoredRevision)) &&
		l.store.leaseDenialIndex.Load() < l.scratch.batch.Index &&
		!slices.ContainsFunc(l.attachedKeys[id], func(key []byte) bool { return !permissions.CanWrite(key, nil, false) })
}

func (l *Lookahead) previewRenewal(id kv.LeaseID, expiryTime time.Duration) *Result {
	a := &l.scratch
	permissions, err := a.access.GetPermissions(a.caller)
	if err != nil {
		return &Result{Err: err}
	}
	forecast := l.getForecast(id)
	if !forecast.isAbsent {
		if forecast.minDeadline <= expiryTime || !l.isCertainlyAllowed(permissions, id) {
			return nil
		}
		forecast.index, forecast.minDeadline = a.batch.Index, lease.StartTimer(forecast.ttlSeconds, a.now).Deadline
		l.leases[id] = forecast
	}
	header := &pb.ResponseHeader{Revision: int64(l.store.GetRevision())}
	return &Result{Response: &pb.LeaseKeepAliveResponse{Header: header, ID: int64(id), TTL: forecast.ttlSeconds}}
}

func (l *Lookahead) previewRevocation(id kv.LeaseID) {
	a := &l.scratch
	if permissions, err := a.access.GetPermissions(a.caller); err == nil {
		isAbsent := l.getForecast(id).isAbsent || l.isCertainlyAllowed(permissions, id)
		l.leases[id] = leaseForecast{index: a.batch.Index, isAbsent: isAbsent}
	}
}

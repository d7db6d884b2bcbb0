package mvcc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// applier holds everything that only the apply goroutine uses.
type applier struct {
	state
	changeBuffer
	engine storage.Engine
	leases *lease.Table
	// batch is the batch being applied.
	batch *Batch
	// lastIndex is the Index of the last batch, or zero if there was none since Reset.
	lastIndex uint64
	// leaseDenialIndex points to that field of the Store.
	leaseDenialIndex *atomic.Uint64
	// caller is from the header of the command being applied, and zero without a header.
	caller  auth.Identity
	memory  membudget.Budget
	results resultMemory
	txns    txnQueue
	// lastCommittedRevision is zero unless BeginUncommittedLog has set it. The next JumpRevision withdraws later ones.
	lastCommittedRevision kv.Revision
	// preloadedDeadline is the deadline up to which the keys of leases were preloaded.
	preloadedDeadline time.Duration
}

func (a *applier) getReader() reader { return reader{a.engine, &a.window} }

func (a *applier) setMemoryBudget(memory membudget.Budget) {
	a.memory = memory
	a.maxBufferedBytes, a.results.maxBytes = memory.GetBytes(membudget.ApplyEvents), memory.GetBytes(membudget.ApplyResults)
}

func (a *applier) applyBatches(batches []Batch) ([][]Result, error) {
	defer func() {
		a.txns.releaseCommands(a.engine)
		a.batch = nil
	}()
	a.results.usedBytes = 0
	results := make([][]Result, len(batches))
	for i, queuedCount := 0, 0; i < len(batches); i++ {
		if i == queuedCount {
			for queuedCount < len(batches) && batches[queuedCount].Prepared == batches[i].Prepared {
				queuedCount++
			}
			a.txns.startBatches(a.engine, batches[i:queuedCount])
		}
		var err error
		results[i], err = a.applyBatch(&batches[i])
		if err != nil {
			return nil, fmt.Errorf("apply log entry %d: %w", batches[i].Index, err)
		}
	}
	a.preloadExpiringKeys()
	return results, nil
}

func (a *applier) applyBatch(batch *Batch) ([]Result, error) {
	a.batch = batch
	a.updateClusterStart()
	previousNow, previousOldestRevision := a.now, a.window.oldestRevision
	a.advanceClock()
	if batch.FollowsLoss {
		if err := a.skipLostRevisions(); err != nil {
			return nil, err
		}
	}
	var results []Result
	if batch.NeedsResults {
		results = make([]Result, len(batch.Commands))
	}
	for i, command := range batch.Commands {
		response, err := a.applyCommand(command)
		a.endRevision()
		switch {
		case err != nil && !isRejection(err):
			return nil, err
		case !batch.NeedsResults:
		case err != nil:
			results[i].Err = err
		default:
			results[i].Response = response
		}
	}
	// Expiry comes last, so that a renewal delayed by an election still saves its lease.
	if err := a.expireLeases(); err != nil {
		return nil, err
	}
	a.sealDeletions(previousNow)
	a.advanceWindow()
	a.updateRevisionOffset()
	if a.clusterVersion.Has(clusterversion.PredecessorDiscard) && !a.clusterVersion.Has(clusterversion.HistoryErasure) {
		a.discardPredecessors()
	}
	return results, a.eraseExpiredHistory(previousNow, previousOldestRevision)
}

func (a *applier) advanceClock() {
	a.now += max(a.batch.Elapsed-a.lastElapsed, 0)
	a.lastElapsed, a.lastIndex = a.batch.Elapsed, a.batch.Index
}

func (a *applier) applyCommand(command []byte) (any, error) {
	header, command := splitHeader(command)
	a.caller = auth.Identity{}
	if header != nil {
		if err := a.decodeHeader(header); err != nil {
			return nil, err
		}
	}
	if len(command) == 0 {
		return nil, errors.New("command is empty")
	}
	if err := a.authorizeKind(commandKind(command[0]), header != nil); err != nil {
		return nil, err
	}
	if a.isRefusedByMigration(commandKind(command[0])) {
		return nil, ErrMigrating
	}
	if a.isRefusedByExport(commandKind(command[0])) {
		return nil, ErrExported
	}
	switch kind, payload := commandKind(command[0]), command[1:]; kind {
	case kindTxn, kindDeltaTxn:
		return a.applyTxn()
	case kindCompact:
		return applyMessage(a, payload, a.applyCompact)
	case kindLeaseGrant:
		return applyMessage(a, payload, a.applyLeaseGrant)
	case kindLeaseRevoke:
		return applyMessage(a, payload, a.applyLeaseRevoke)
	case kindLeaseRenew:
		return applyMessage(a, payload, a.applyLeaseRenew)
	case kindAlarm:
		return applyMessage(a, payload, a.applyAlarm)
	case kindPurge:
		return applyMessage(a, payload, a.applyPurge)
	case kindClusterVersion:
		return applyMessage(a, payload, a.applyClusterVersion)
	case kindCommitNotice:
		return nil, a.applyCommitNotice(payload)
	case kindPutLimit:
		return applyMessage(a, payload, a.applyPutLimit)
	case kindMigrationStep:
		return applyMessage(a, payload, a.applyMigrationStep)
	case kindAccessChange:
		return applyMessage(a, payload, a.applyAccessChange)
	case kindPolicy:
		return nil, a.applyPolicy(payload)
	case kindRestore, kindSingleRevisionRestore:
		return a.applyRestore(kind, payload)
	default:
		// Skipping the command would make this member diverge from those that understand it.
		return nil, fmt.Errorf("command has unknown kind %#x: a newer version wrote it", kind)
	}
}

// applyMessage decodes payload into the request type of apply, and calls it.
func applyMessage[Request any, Pointer interface {
	*Request
	proto.Message
}](a *applier, payload []byte, apply func(Pointer) (any, error)) (any, error) {
	request := Pointer(new(Request))
	if err := a.decodeMessage(payload, request); err != nil {
		return nil, err
	}
	return apply(request)
}

func (a *applier) decodeMessage(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return a.refuseUnknownField(checkKnownFields(message))
}

func (a *applier) applyTxn() (any, error) {
	request, err := a.txns.takeTxn(a.engine, a.observer)
	if err == nil {
		err = a.refuseUnknownField(request.checkKnownFields())
	}
	if err == nil && a.access.IsEnabled() {
		err = a.authorizeCaller(func(permissions *auth.Permissions) bool {
			return request.isAllowedFor(permissions, a.leases)
		})
	}
	if err != nil {
		return nil, err
	}
	if a.migration.Phase.IsForwarding() {
		return nil, ErrMigrating
	}
	if a.isExported() {
		return nil, ErrExported
	}
	if a.isOutOfSpace() && request.hasPut() {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	evaluator := txnEvaluator{reader: a.getReader(), applier: a, needsResponse: a.batch.NeedsResults}
	evaluator.inlineUsage.maxBytes, evaluator.intermediateUsage.maxBytes = a.results.getTxnLimits()
	response, err := evaluator.evaluateTxn(request)
	if response != nil {
		a.results.usedBytes += evaluator.inlineUsage.sizeBytes + evaluator.intermediateUsage.sizeBytes
	}
	ranges := append(evaluator.pendingRanges, evaluator.openRanges...)
	if err == nil && (len(ranges) > 0 || evaluator.hasLargeResponse()) {
		return &PendingTxn{response: response, ranges: ranges}, nil
	}
	return response, err
}

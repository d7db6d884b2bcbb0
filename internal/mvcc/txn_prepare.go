package mvcc

import (
	"fmt"
	"sync"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// maxDecodedCount ends a txnGroup. It counts operations and comparisons, which take up to 40 times the memory of
	// their encoding.
	maxDecodedCount = 8192
	// decodedItemBytes approximates the memory of a decoded and prefetched operation or comparison.
	decodedItemBytes = 512
)

// txnGroup holds consecutive transactions that are decoded and prefetched together.
type txnGroup struct {
	decoder    txnDecoder
	txns       []txn
	prefetcher txnPrefetcher
}

var txnGroups = sync.Pool{New: func() any { return new(txnGroup) }}

// decodeTxnGroup decodes the transactions among commands until they have maxCount operations and comparisons.
func decodeTxnGroup(commands [][]byte, maxCount int, observer Observer) (*txnGroup, error) {
	group := txnGroups.Get().(*txnGroup)
	group.prefetcher.observer = observer
	for _, command := range commands {
		if group.decoder.decodedCount >= maxCount {
			break
		}
		kind, payload := splitCommand(command)
		if !kind.isTxn() {
			continue
		}
		request, err := group.decoder.decodeTxn(payload)
		if err != nil {
			return nil, fmt.Errorf("decode transaction: %w", err)
		}
		if kind == kindDeltaTxn && len(request.success) > 0 {
			request.success[0].isDelta, request.success[0].certificate = true, request.certificate
		}
		group.txns = append(group.txns, request)
		group.prefetcher.addTxn(&request)
	}
	return group, nil
}

// releaseGroup recycles g without the references that would keep log entries in memory.
func (g *txnGroup) releaseGroup() {
	g.decoder.reset()
	clear(g.txns)
	g.txns = g.txns[:0]
	g.prefetcher.resetKeys()
	txnGroups.Put(g)
}

// PreparedCommands holds the work on the commands of a log entry that does not depend on their order.
type PreparedCommands struct {
	// group has the first transactions, and keys their versions.
	group *txnGroup
	keys  storage.PreparedKeys
}

// PrepareCommands returns Batch.Prepared, or nil, for the commands of a log entry that will probably be applied soon.
// The result takes about maxBytes at most. It is safe for concurrent use, also with Apply and Reset.
func (s *Store) PrepareCommands(commands [][]byte, maxBytes int) *PreparedCommands {
	view := s.acquireView()
	defer view.Release()
	preparer, canPrepare := view.engineView.(storage.KeyPreparer)
	if !canPrepare {
		return nil
	}
	group, err := decodeTxnGroup(commands, min(maxBytes/2/decodedItemBytes, maxDecodedCount), s.observer)
	if err != nil {
		return nil // Apply reports it.
	}
	return &PreparedCommands{group: group, keys: preparer.PrepareKeys(group.prefetcher.getQuery(), maxBytes/2)}
}

// txnQueue supplies the decoded transactions of consecutive batches to the serial step.
type txnQueue struct {
	// commands[nextCommandIndex:] are not decoded yet.
	commands         [][]byte
	nextCommandIndex int
	// group is nil before the first transaction.
	group        *txnGroup
	nextTxnIndex int
}

// startBatches fills the queue from batches, which have the same Prepared.
func (q *txnQueue) startBatches(engine storage.Writer, batches []Batch) {
	q.releaseCommands(engine)
	for i := range batches {
		for _, command := range batches[i].Commands {
			if kind, _ := splitCommand(command); kind.isTxn() {
				q.commands = append(q.commands, command)
			}
		}
	}
	prepared := batches[0].Prepared
	if prepared != nil {
		q.group, q.nextCommandIndex = prepared.group, len(prepared.group.txns)
		engine.AdoptKeys(prepared.keys)
	}
}

// takeTxn returns the next transaction, which is valid until the next call.
func (q *txnQueue) takeTxn(engine storage.Writer, observer Observer) (*txn, error) {
	if q.group == nil || q.nextTxnIndex == len(q.group.txns) {
		q.releaseGroup(engine)
		group, err := decodeTxnGroup(q.commands[q.nextCommandIndex:], maxDecodedCount, observer)
		if err != nil {
			return nil, err
		}
		q.group, q.nextCommandIndex = group, q.nextCommandIndex+len(group.txns)
		engine.Prefetch(group.prefetcher.getQuery())
	}
	q.nextTxnIndex++
	if q.nextTxnIndex < len(q.group.txns) {
		// Another processor has prepared it.
		following := &q.group.txns[q.nextTxnIndex]
		cpucache.PrefetchSlice(following.compares[:min(1, len(following.compares))])
		cpucache.PrefetchSlice(following.success[:min(1, len(following.success))])
	}
	return &q.group.txns[q.nextTxnIndex-1], nil
}

func (q *txnQueue) releaseGroup(engine storage.Writer) {
	if q.group != nil {
		engine.AdoptKeys(nil) // The engine refers to the keys of the group.
		q.group.releaseGroup()
	}
	q.group, q.nextTxnIndex = nil, 0
}

func (q *txnQueue) releaseCommands(engine storage.Writer) {
	q.releaseGroup(engine)
	clear(q.commands)
	q.commands, q.nextCommandIndex = q.commands[:0], 0
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	keyCount        = 6
	leasedKeyPrefix = "lease/"
	leaseTTL        = 2 * time.Second
)

var expectedRefusals = []error{
	consensus.ErrNoLeader, consensus.ErrOverloaded, rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCCompacted,
}

// workload is the clients. Each request checks its own answer against the history.
type workload struct {
	cluster  *cluster
	watchers []*watcher
	// purgeRevision is the highest revision that a purge was requested for.
	purgeRevision int64
	isStopped     bool
}

// startClients sends a burst of requests every meanInterval on average.
func (w *workload) startClients(meanInterval time.Duration) {
	c := w.cluster
	for _, prefix := range []string{"", "key/", "key/0"} {
		w.watchers = append(w.watchers, &watcher{cluster: c, prefix: prefix})
	}
	var sendRequests func()
	sendRequests = func() {
		if !w.isStopped {
			w.sendBurst()
			c.schedule(time.Duration(c.random.Int64N(int64(2*meanInterval))), sendRequests)
		}
	}
	sendRequests()
}

// sendBurst sends a few requests so close together that they share entries and read rounds.
func (w *workload) sendBurst() {
	c := w.cluster
	for range 1 + c.random.IntN(4) {
		if p := drawElement(&c.scheduler, c.members).process; p != nil {
			p.schedule(c.drawDuration(10*time.Microsecond, 4*(c.networkLatency+c.diskLatency)), func() {
				if p.replica.GetStatus().IsServing {
					w.sendRandomRequest(p)
				}
			})
		}
	}
}

func (w *workload) sendRandomRequest(p *process) {
	c := w.cluster
	key := fmt.Sprint("key/", c.random.IntN(keyCount))
	switch choice := c.random.IntN(208); {
	case choice < 60:
		w.putValue(p, key, 0, nil)
	case choice < 85:
		w.swapValue(p, key)
	case choice < 92:
		w.deleteKey(p, key)
	case choice < 140:
		w.readCurrent(p, nil)
	case choice < 160:
		w.readPast(p)
	case choice < 164:
		w.grantLease(p)
	case choice < 174:
		w.renewLease(p)
	case choice < 188:
		drawElement(&c.scheduler, w.watchers).exerciseStream(p)
	case choice < 199:
		// This stands in for the periodic checkpoints, of which a short run would see too few.
		node := p.replica.GetConsensus()
		node.RequestCheckpoint(node.GetStatus().AppliedIndex)
	case choice < 200:
		w.purgeHistory(p)
	default:
		w.restoreKeys(p)
	}
}

// proposeCommand calls handleResponse if the command succeeds, and refuse, unless it is nil, if it certainly has no effect.
func (w *workload) proposeCommand(p *process, command []byte, handleResponse func(any), refuse func()) {
	c := w.cluster
	isAnswered := false
	defer p.replica.GetConsensus().FlushProposals()
	p.replica.GetConsensus().QueueProposal(getCaller(command), command, len(command), func(value any, err error) {
		if isAnswered {
			c.reportViolation("member %d answered a proposal twice", p.member.id)
		}
		if isAnswered = true; !p.isAlive() {
			return
		}
		if err == nil {
			err = value.(*mvcc.Result).Err
		} else if errors.Is(err, consensus.ErrOverloaded) {
			c.counts["refused write"]++
		}
		switch {
		case err == nil:
			handleResponse(value.(*mvcc.Result).Response)
		case errors.Is(err, consensus.ErrUnknownOutcome), errors.Is(err, consensus.ErrStopped):
			c.counts["unknown outcome"]++
		case status.Code(err) != codes.Aborted && !slices.ContainsFunc(expectedRefusals, func(refusal error) bool { return errors.Is(err, refusal) }):
			c.reportViolation("member %d refused a request: %w", p.member.id, err)
		case refuse != nil:
			refuse()
		}
	})
}

// getCaller returns a caller for a renewal, which is answered ahead of apply only if it has one, and otherwise nil.
func getCaller(command []byte) context.Context {
	if mvcc.IsUrgentCommand(command) {
		return context.Background()
	}
	return nil
}

// proposeTxn checks that the answer is no older than any answer that was given before the request.
func (w *workload) proposeTxn(p *process, request *pb.TxnRequest, handleResponse func(*pb.TxnResponse), refuse func()) {
	h := &w.cluster.history
	command, err := p.replica.GetStore().EncodeWriteTxn(request)
	if err != nil {
		panic(err)
	}
	if len(command) < proto.Size(request) {
		w.cluster.counts["delta write"]++
	}
	minRevision := h.observedRevision
	w.proposeCommand(p, command, func(value any) {
		response, isTxn := value.(*pb.TxnResponse)
		if !isTxn {
			w.cluster.reportViolation("member %d answered a write with another request's response", p.member.id)
		} else if w.checkRevision(p, response.GetHeader().GetRevision(), minRevision) {
			handleResponse(response)
		}
	}, refuse)
}

func (w *workload) checkRevision(p server, revision, minRevision int64) (isValid bool) {
	h := &w.cluster.history
	if h.isAfterJump(revision) {
		return true
	}
	if revision < minRevision || revision > h.getRevision() {
		w.cluster.reportViolation("stale answer: %v is at revision %d, expected %d to %d", p, revision, minRevision, h.getRevision())
		return false
	}
	h.observedRevision = max(h.observedRevision, revision)
	return true
}

func (w *workload) newPut(key string, leaseID int64) (*pb.RequestOp, *write) {
	c := w.cluster
	value := fmt.Sprintf("%d:%s", len(c.history.writes), strings.Repeat("x", drawElement(&c.scheduler, []int{1, 30, 300, 400})))
	c.history.writes[value] = &write{startTime: c.now}
	put := &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: leaseID}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}, c.history.writes[value]
}

// checkOutcome compares what a client was told with what was applied. A revision of zero is a refusal.
func (w *workload) checkOutcome(p *process, attempt *write, revision int64) {
	if attempt.isRefused = revision == 0; attempt.isRefused {
		w.cluster.counts["refused write"]++
	} else {
		w.cluster.counts["acknowledged write"]++
		w.cluster.checkDurability(p)
	}
	if attempt.revision != revision {
		w.cluster.reportViolation("member %d answered a write with revision %d, but it was applied at %d", p.member.id, revision, attempt.revision)
	}
}

// putValue calls onSuccess, unless it is nil, when the write is acknowledged.
func (w *workload) putValue(p *process, key string, leaseID int64, onSuccess func()) {
	put, attempt := w.newPut(key, leaseID)
	w.proposeTxn(p, &pb.TxnRequest{Success: []*pb.RequestOp{put}}, func(response *pb.TxnResponse) {
		if w.checkOutcome(p, attempt, response.GetHeader().GetRevision()); onSuccess != nil {
			onSuccess()
		}
	}, func() { w.checkOutcome(p, attempt, 0) })
}

// swapValue writes one or two keys if key has not changed since the last revision that a client saw.
func (w *workload) swapValue(p *process, key string) {
	h := &w.cluster.history
	expectedRevision := h.getVersion(key, h.observedRevision).modRevision
	put, attempt := w.newPut(key, 0)
	compare := &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: expectedRevision}}
	request := &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{put}}
	if w.cluster.drawPercent(40) {
		secondPut, _ := w.newPut("counter", 0)
		request.Success = append(request.Success, secondPut)
	}
	w.proposeTxn(p, request, func(response *pb.TxnResponse) {
		comparedRevision, writtenRevision := response.GetHeader().GetRevision(), int64(0)
		if response.GetSucceeded() {
			comparedRevision, writtenRevision = comparedRevision-1, comparedRevision
		}
		if actual := h.getVersion(key, comparedRevision); response.GetSucceeded() != (actual.modRevision == expectedRevision) {
			w.cluster.reportViolation("comparison of %v with revision %d gave %t", actual, expectedRevision, response.GetSucceeded())
		}
		w.checkOutcome(p, attempt, writtenRevision)
	}, func() { w.checkOutcome(p, attempt, 0) })
}

func (w *workload) deleteKey(p *process, key string) {
	deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
	w.proposeTxn(p, &pb.TxnRequest{Success: []*pb.RequestOp{deletion}}, func(response *pb.TxnResponse) {
		if remaining := w.cluster.history.getVersion(key, response.GetHeader().GetRevision()); remaining.number > 0 {
			w.cluster.reportViolation("%v survived its deletion at revision %d", remaining, response.GetHeader().GetRevision())
		}
	}, nil)
}

// readCurrent is a linearizable read of every key. It calls onSuccess, unless that is nil.
func (w *workload) readCurrent(p *process, onSuccess func()) {
	minRevision := w.cluster.history.observedRevision
	p.replica.GetConsensus().RequestReadBarrier(nil, func(err error) {
		if err != nil {
			return
		}
		p.schedule(0, func() {
			revision := w.readKeys(p, "", 0)
			if revision != 0 && w.checkRevision(p, revision, minRevision) && onSuccess != nil {
				onSuccess()
			}
		})
	})
}

func (w *workload) readPast(p *process) {
	store := p.replica.GetStore()
	lowestRevision := max(1, int64(store.GetOldestRevision())-3)
	w.readKeys(p, "", lowestRevision+w.cluster.random.Int64N(int64(store.GetRevision())-lowestRevision+1))
}

// readKeys reads at revision, or at the current one if that is zero. It returns the revision read, or zero.
func (w *workload) readKeys(p server, prefix string, revision int64) int64 {
	c, keys := w.cluster, newPrefixRange(prefix)
	response, err := p.getStore().Range(&pb.RangeRequest{Key: keys.Start, RangeEnd: keys.End, Revision: revision})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		c.history.checkCompacted(revision)
		return 0
	}
	if err != nil {
		p.checkReadError(err)
		return 0
	}
	if revision == 0 {
		revision = response.GetHeader().GetRevision()
	}
	if c.history.isAfterJump(revision) {
		return revision
	}
	var actual []version
	for _, keyValue := range response.GetKvs() {
		actual = append(actual, importVersion(keyValue))
	}
	expected := slices.DeleteFunc(c.history.listVersions(revision), func(v version) bool { return !strings.HasPrefix(v.key, prefix) })
	if !slices.Equal(actual, expected) || response.GetCount() != int64(len(expected)) {
		c.reportViolation("%v read %v at revision %d, expected %v", p, actual, revision, expected)
	}
	c.counts["read"]++
	return revision
}

func (p *process) checkReadError(err error) {
	if m := p.member; !errors.Is(err, storage.ErrCorrupt) || !m.isCorrupted && !m.hasLostData {
		m.cluster.reportViolation("member %d failed to read: %w", m.id, err)
	}
}

func (w *workload) grantLease(p *process) {
	h := &w.cluster.history
	id, promisedTime := int64(len(h.leases)+1), w.cluster.now+leaseTTL
	h.leases[id] = &lease{}
	w.proposeCommand(p, mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL.Seconds())}), func(any) {
		h.leases[id].promisedTime = max(h.leases[id].promisedTime, promisedTime)
		p.schedule(0, func() { w.putValue(p, fmt.Sprint(leasedKeyPrefix, id), id, nil) })
	}, nil)
}

func (w *workload) renewLease(p *process) {
	c := w.cluster
	id, promisedTime := int64(len(c.history.leases)-c.random.IntN(3)), c.now+leaseTTL
	w.proposeCommand(p, mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: id}), func(value any) {
		if response, _ := value.(*pb.LeaseKeepAliveResponse); response.GetTTL() > 0 {
			renewed := c.history.leases[response.GetID()]
			renewed.promisedTime = max(renewed.promisedTime, promisedTime)
			c.history.checkLease(response.GetID())
		}
	}, nil)
}

func (w *workload) purgeHistory(p *process) {
	revision := int64(p.replica.GetStore().GetRevision())
	w.purgeRevision = max(w.purgeRevision, revision)
	w.proposeCommand(p, mvcc.EncodePurge(&historypb.PurgeRequest{Revision: revision}), func(any) { w.cluster.counts["purge"]++ }, nil)
}

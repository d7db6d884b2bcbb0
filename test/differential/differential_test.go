package differential

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 12, "the number of seeds")
	stepCount = flag.Int("steps", 1500, "the number of requests per seed")
)

const leaseTTLSeconds = 3600

// comparison runs one request sequence on both servers.
type comparison struct {
	generator
	t              *testing.T
	revstore, etcd *server
	// hasWindow is set if revstore retains history. It must then behave like an etcd that is never compacted.
	hasWindow bool

	compactRevision int64
	// watcherIDs omits the first watcher, which is never canceled, because etcd needs one to report progress.
	watcherIDs       []int64
	maxStartRevision int64
}

func startComparison(t *testing.T, seed uint64, memberCount, proxyCount int, hasWindow bool) *comparison {
	etcdConfig := localcluster.Config{Binary: clustertest.FindTool(t, "etcd"), ExtraFlags: []string{"--unsafe-no-fsync"}}
	config := localcluster.Config{MemberCount: memberCount}
	if !hasWindow {
		config.ExtraFlags = []string{"--history-retention=0"}
	}
	c := &comparison{
		generator: generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1},
		t:         t, revstore: startServer(t, config, proxyCount), etcd: startServer(t, etcdConfig, 0), hasWindow: hasWindow,
	}
	c.createWatcher(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true})
	c.watcherIDs = nil
	return c
}

func TestRandomRequests(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		memberCount, proxyCount, hasWindow := 1+2*int(seed%2), int((seed-1)/4%3), seed%4 == 0
		t.Run(fmt.Sprintf("seed=%d,members=%d,proxies=%d,window=%t", seed, memberCount, proxyCount, hasWindow), func(t *testing.T) {
			t.Parallel()
			c := startComparison(t, seed, memberCount, proxyCount, hasWindow)
			for range *stepCount {
				c.runStep()
			}
			c.compareWatches()
			require.Greater(t, c.revision, int64(*stepCount/10), "too few requests changed the store")
		})
	}
}

func (c *comparison) runStep() {
	switch choice := c.IntN(100); {
	case choice < 22:
		c.compareCall(c.drawPut())
	case choice < 27:
		c.compareCall(c.drawDelete())
	case choice < 47:
		c.compareCall(c.drawRange())
	case choice < 52:
		c.compareRangeStream(c.drawRange())
	case choice < 84:
		c.compareCall(c.drawTxn(0))
	case choice < 95:
		c.compareCall(c.drawLeaseRequest())
	case choice < 98:
		c.createWatcher(c.drawWatch())
	case choice < 99:
		c.cancelWatcher()
	default:
		c.compactHistory(c.drawRevision())
	}
}

func (c *comparison) drawLeaseRequest() proto.Message {
	id := c.drawLease()
	switch c.IntN(8) {
	case 0:
		return &pb.LeaseRevokeRequest{ID: id}
	case 1:
		return &pb.LeaseKeepAliveRequest{ID: id}
	case 2:
		return &pb.LeaseLeasesRequest{}
	case 3, 4:
		return &pb.LeaseTimeToLiveRequest{ID: id, Keys: c.drawChance(70)}
	default:
		return &pb.LeaseGrantRequest{ID: id, TTL: leaseTTLSeconds + id}
	}
}

// compareCall sends request to both servers and reports whether it succeeded.
func (c *comparison) compareCall(request proto.Message) bool {
	c.t.Helper()
	actual, err := c.revstore.sendRequest(request)
	if txn, isTxn := request.(*pb.TxnRequest); isTxn && errors.Is(err, rpctypes.ErrGRPCDuplicateKey) && canEscapeDuplicateCheck(txn) {
		return false
	}
	require.Equal(c.t, formatOutcome(c.etcd.sendRequest(request)), formatOutcome(actual, err), "%T %.1000v", request, fmt.Sprint(request))
	if err == nil {
		c.revision = max(c.revision, actual.GetHeader().GetRevision())
	}
	return err == nil
}

// canEscapeDuplicateCheck reports whether etcd may accept request although it writes a key twice: it has a delete
// without an upper bound, or sibling nested transactions.
func canEscapeDuplicateCheck(request *pb.TxnRequest) bool {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		nestedCount := 0
		for _, op := range branch {
			if nested := op.GetRequestTxn(); nested != nil {
				if nestedCount++; nestedCount > 1 || canEscapeDuplicateCheck(nested) {
					return true
				}
			}
			if bytes.Equal(op.GetRequestDeleteRange().GetRangeEnd(), []byte{0}) {
				return true
			}
		}
	}
	return false
}

func (c *comparison) compareRangeStream(request *pb.RangeRequest) {
	if request.SortOrder == pb.RangeRequest_NONE && request.SortTarget != pb.RangeRequest_KEY && len(request.Key) > 0 {
		_, err := c.revstore.sendRequest(streamedRange{request})
		require.Contains(c.t, []codes.Code{codes.Unimplemented, codes.InvalidArgument}, status.Code(err))
		return
	}
	c.compareCall(streamedRange{request})
}

func (c *comparison) compactHistory(revision int64) {
	request := &pb.CompactionRequest{Revision: revision, Physical: true}
	if c.hasWindow {
		_, err := c.revstore.sendRequest(request)
		require.Contains(c.t, []codes.Code{codes.OK, codes.OutOfRange}, status.Code(err))
		return
	}
	// Whether a compaction overtakes a watcher that is behind depends on timing.
	c.compareWatches()
	if c.compareCall(request) {
		c.compactRevision = revision
	}
}

func (c *comparison) createWatcher(request *pb.WatchCreateRequest) {
	c.etcd.watches.createWatcher(request, c.compactRevision)
	if id, isActive := c.revstore.watches.createWatcher(request, c.compactRevision); isActive {
		c.watcherIDs = append(c.watcherIDs, id)
		c.maxStartRevision = max(c.maxStartRevision, request.StartRevision)
	}
}

func (c *comparison) cancelWatcher() {
	if len(c.watcherIDs) == 0 {
		return
	}
	c.compareWatches()
	index := c.IntN(len(c.watcherIDs))
	c.etcd.watches.cancelWatcher(c.watcherIDs[index])
	c.revstore.watches.cancelWatcher(c.watcherIDs[index])
	c.watcherIDs = slices.Delete(c.watcherIDs, index, index+1)
}

// compareWatches waits until every watcher is current, and compares what they received since the last call.
func (c *comparison) compareWatches() {
	// etcd reports no progress while a watcher starts in the future.
	for c.revision < c.maxStartRevision {
		c.compareCall(c.drawPut())
	}
	c.etcd.watches.waitForProgress(c.revision)
	c.revstore.watches.waitForProgress(c.revision)
	require.Equal(c.t, c.etcd.watches.transcripts, c.revstore.watches.transcripts)
	clear(c.etcd.watches.transcripts)
	clear(c.revstore.watches.transcripts)
}

// compareWithAndWithoutProxy runs compare on one member, and through a proxy of one member.
func compareWithAndWithoutProxy(t *testing.T, compare func(*comparison)) {
	t.Parallel()
	for proxyCount := range 2 {
		t.Run(fmt.Sprint("proxies=", proxyCount), func(t *testing.T) { compare(startComparison(t, 0, 1, proxyCount, false)) })
	}
}

func TestLimits(t *testing.T) { compareWithAndWithoutProxy(t, compareLimits) }

func compareLimits(c *comparison) {
	for _, sizeBytes := range []int{1535 << 10, 1537 << 10, 3 << 20} {
		c.compareCall(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, sizeBytes)})
	}
	newRanges := func(count int) []*pb.RequestOp {
		request := &pb.RangeRequest{Key: []byte("b")}
		return slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}, count)
	}
	for _, count := range []int{127, 128, 129} {
		request := &pb.TxnRequest{Failure: newRanges(count)}
		c.compareCall(request)
		c.compareCall(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}}})
	}
	for index, ttlSeconds := range []int64{-1, 0, 1, 9_000_000_000, 9_000_000_001} {
		c.compareCall(&pb.LeaseGrantRequest{ID: int64(index) + 1, TTL: ttlSeconds})
	}
	for _, revision := range []int64{-1, 0, 0, 1, 100} {
		c.compactHistory(revision)
	}
}

func TestLeaseExpiry(t *testing.T) { compareWithAndWithoutProxy(t, compareLeaseExpiry) }

func compareLeaseExpiry(c *comparison) {
	c.compareCall(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
	txn := &pb.TxnRequest{}
	for _, key := range []string{"c", "a", "b"} {
		put := &pb.PutRequest{Key: []byte(key), Lease: 1}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	require.True(c.t, c.compareCall(txn))
	c.revision++
	c.compareWatches()
	c.compareCall(&pb.LeaseKeepAliveRequest{ID: 1})
	c.compareCall(&pb.LeaseTimeToLiveRequest{ID: 1})
}

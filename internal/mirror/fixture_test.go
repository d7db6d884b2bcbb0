package mirror_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// maxRequestBytes is what a server with the lowest request limit receives, apart from a key.
const maxRequestBytes = 512 << 10

var errInjected = errors.New("injected failure")

type manualClock struct{ now time.Duration }

func (c *manualClock) ReadWall() time.Time          { return time.Unix(0, int64(c.now)) }
func (c *manualClock) ReadMonotonic() time.Duration { return c.now }

// member applies a prefix of the commands that all members share.
type member struct {
	store        *mvcc.Store
	hub          *watch.Hub
	appliedCount int
	// leader has applied every command.
	leader *member
}

func newMember(t *testing.T, config watch.Config, memory membudget.Budget) *member {
	engine, err := segment.Options{FileBytes: 64 << 10, StepBytes: 16 << 10, MinReplayCount: 100}.Open(memfs.New(0), "/data")
	require.NoError(t, err)
	m := &member{hub: watch.NewHub(config)}
	m.store, err = mvcc.Open(engine, nil, m.hub)
	require.NoError(t, err)
	m.store.SetMemoryBudget(memory)
	m.hub.SetSource(m.store)
	m.leader = m
	return m
}

func (m *member) applyCommands(t *testing.T, commands ...[]byte) {
	m.appliedCount += len(commands)
	_, err := m.store.Apply([]mvcc.Batch{{Index: uint64(m.appliedCount), Commands: commands}})
	require.NoError(t, err)
}

func (m *member) requestBarrier() (isConfirmed func() bool) {
	requiredCount := m.leader.appliedCount
	return func() bool { return m.appliedCount >= requiredCount }
}

// proxy is a cache with its connection. It implements mirror.Source.
type proxy struct {
	t *testing.T
	*mirror.Cache
	disk *memfs.FS
	// The upstream server is parent, or member if that is nil.
	parent *proxy
	member *member
	// interceptCall runs before each call of the Source and each chunk of a scan, and can fail it.
	interceptCall  func() error
	readAheadCount int

	subscriber *mirrortest.Subscriber
	// responses are in transit. streamErr follows them. prepared has some of them.
	responses []*deltapb.SubscribeResponse
	prepared  map[*deltapb.SubscribeResponse]*mirror.PreparedResponse
	streamErr error
}

func newProxy(t *testing.T, upstream *member, config mirror.Config) *proxy {
	p := &proxy{t: t, disk: memfs.New(0), member: upstream, interceptCall: func() error { return nil }}
	if config.FS == nil {
		config.FS = inspectableFS{p.disk}
	}
	config.Source, config.Directory, config.Logger = p, "/proxy", slog.New(slog.DiscardHandler)
	config.Watch.ScheduleRead = func(_ time.Duration, read func()) { read() }
	config.StartReadAhead = func(read func()) {
		p.readAheadCount++
		read()
	}
	var err error
	p.Cache, err = mirror.Open(config)
	require.NoError(t, err)
	p.resubscribe(false)
	return p
}

func (p *proxy) ReadEvents(ctx context.Context, request *deltapb.ReadEventsRequest) (*deltapb.ReadEventsResponse, error) {
	require.Less(p.t, proto.Size(request)-len(request.AfterKey), maxRequestBytes)
	err := p.interceptCall()
	switch {
	case err != nil:
		return nil, err
	case p.parent != nil:
		return mirrortest.ReadEvents(ctx, p.parent.GetHub(), request)
	default:
		return mirrortest.ReadEvents(ctx, p.member.hub, request)
	}
}

func (p *proxy) ScanRange(_ context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) (*pb.RangeResponse, error) {
	err := p.interceptCall()
	if err != nil {
		return nil, err
	}
	return mirrortest.ScanRange(p.member.store, request, func(chunk []*mvccpb.KeyValue) error {
		return errors.Join(p.interceptCall(), visit(chunk))
	})
}

func (p *proxy) resubscribe(isCompacted bool) {
	if p.subscriber != nil {
		p.subscriber.Close()
		p.EndSubscription()
	}
	p.responses, p.prepared, p.streamErr = nil, map[*deltapb.SubscribeResponse]*mirror.PreparedResponse{}, nil
	if p.parent != nil {
		p.subscriber = mirrortest.NewProxySubscriber(p.parent.Cache)
	} else {
		p.subscriber = mirrortest.NewMemberSubscriber(p.member.store, p.member.hub, p.member.requestBarrier)
	}
	p.sendRequest(p.StartSubscription(isCompacted))
}

func (p *proxy) sendRequest(request *deltapb.SubscribeRequest) {
	if request != nil {
		require.Less(p.t, proto.Size(request), maxRequestBytes)
		require.NoError(p.t, p.subscriber.AddRequest(request))
	}
}

// pollServer has the upstream server send at most one response.
func (p *proxy) pollServer(isHeartbeatDue bool) (hasMore bool) {
	if p.streamErr != nil {
		return true
	}
	response, hasMore, err := p.subscriber.Poll(isHeartbeatDue)
	if response != nil {
		p.responses = append(p.responses, response)
	}
	p.streamErr = err
	return hasMore || err != nil
}

func (p *proxy) prepareResponse(response *deltapb.SubscribeResponse) {
	if p.prepared[response] == nil {
		p.prepared[response] = p.PrepareResponse(response)
	}
}

// receiveResponse returns the error of ApplyResponse. It replaces a subscription that has failed.
func (p *proxy) receiveResponse() (err error) {
	if len(p.responses) > 0 {
		response := p.responses[0]
		p.prepareResponse(response)
		p.responses, err = p.responses[1:], p.ApplyResponse(p.prepared[response])
		delete(p.prepared, response)
	} else if p.streamErr != nil {
		p.resubscribe(errors.Is(p.streamErr, rpctypes.ErrGRPCCompacted))
	}
	if err != nil {
		p.resubscribe(false)
	}
	return err
}

// exchangeMessages returns when the proxy has everything that its upstream server can send.
func (p *proxy) exchangeMessages() (err error) {
	for hasMore := true; hasMore; {
		hasMore = len(p.responses) > 0 || p.pollServer(true)
		err = errors.Join(err, p.receiveResponse())
		p.sendRequest(p.TakeRequest())
		hasMore = hasMore || p.subscriber.IsPollDue()
	}
	return err
}

func (p *proxy) finishMaintenance() (err error) {
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = p.Maintain()
	}
	return err
}

// selectRanges makes the subscription deliver ranges until the test ends.
func (p *proxy) selectRanges(ranges ...kv.Range) {
	ticket, _ := p.Synchronize(ranges...)
	require.NoError(p.t, p.exchangeMessages())
	require.True(p.t, mirrortest.IsComplete(p.Cache, ticket))
}

func (p *proxy) loadRanges() (loadCount int, err error) {
	for load := p.PlanLoad(); load != nil; load = p.PlanLoad() {
		require.NoError(p.t, p.exchangeMessages())
		loadCount, err = loadCount+1, errors.Join(err, load.Run(p.t.Context()))
	}
	return loadCount, errors.Join(err, p.exchangeMessages())
}

func (p *proxy) hasBytesOnDisk(pattern []byte) bool {
	for _, path := range p.disk.ListFiles() {
		file, err := p.disk.Open(path)
		require.NoError(p.t, err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
		require.NoError(p.t, errors.Join(err, file.Close()))
		if bytes.Contains(content, pattern) {
			return true
		}
	}
	return false
}

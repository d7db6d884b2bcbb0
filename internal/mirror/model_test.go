package mirror_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed to run")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds to run")
)

const (
	defaultSeedCount = 25
	stepCount        = 4000
)

// model runs two members, of which one is behind, and two proxies, of which the second can follow the first.
type model struct {
	t         *testing.T
	random    *rand.Rand
	counts    map[string]int
	clock     manualClock
	reference *reference
	keyCount  int
	commands  [][]byte
	members   []*member
	proxies   []*modelProxy
	watchers  []*watcher
	// actions has each enabled action as often as its weight.
	actions []func(*model, *modelProxy)
	// explainedErrors are those that a fault has made possible.
	explainedErrors []error
	failurePercent  int
}

type modelProxy struct {
	*proxy
	// waiters run once their tickets are complete.
	waiters []waiter
	hasLoad bool
	// isLoadOnTop reports that a call of the Source comes from the load, which holds no lock, so other steps may run.
	isLoadOnTop  bool
	lastRevision kv.Revision
}

type waiter struct {
	ticket mirror.Ticket
	action func()
}

func TestCacheMatchesReference(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, counts)
			m.runSteps(stepCount)
			m.checkRecovery()
		})
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%8d %s", counts[name], name)
	}
	for _, name := range []string{"load", "read", "watch event", "break within a revision", "compacted watcher", wire.ErrWrongBase.Error()} {
		require.True(t, t.Failed() || *seedCount < defaultSeedCount || counts[name] > 0, "no seed reached %q", name)
	}
}

func newModel(t *testing.T, seed uint64, counts map[string]int) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts, reference: newReference()}
	m.keyCount, m.failurePercent = 8<<m.random.IntN(5), drawElement(m, 0, 0, 3)
	m.explainedErrors = []error{errInjected, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev}
	for range 2 {
		added := newMember(t, m.drawWatchConfig(), drawElement(m, membudget.Ample, 512<<10))
		m.members = append(m.members, added)
		added.leader = m.members[0]
	}
	m.executeCommand(mvcc.EncodePolicy(mvcc.Policy{Retention: drawElement(m, 0, time.Hour)}))
	for range 2 {
		p := &modelProxy{proxy: newProxy(t, m.members[0], mirror.Config{
			Clock: &m.clock, Watch: m.drawWatchConfig(), MinFileBytes: 4 << 10,
			MaxDiskBytes: drawElement[int64](m, 0, 64<<10, 1<<30, 1<<30, 1<<30, 1<<30), Memory: drawElement(m, membudget.Ample, 512<<10, 2<<20),
		})}
		p.interceptCall = func() error { return m.interceptCall(p) }
		m.proxies = append(m.proxies, p)
	}
	m.switchUpstream(m.proxies[1])
	m.addActions(100, (*model).pollServer, (*model).prepareResponse, (*model).receiveResponse, (*model).pollWatcher)
	m.addActions(drawElement(m, 20, 80), (*model).putValue)
	m.addActions(30, (*model).sendRequest, (*model).runWaiters, (*model).advanceFollower, (*model).maintainCache, (*model).readPast)
	m.addActions(10, (*model).planLoad, (*model).readCurrent, (*model).advanceClock, (*model).createWatcher)
	for _, action := range []func(*model, *modelProxy){
		(*model).putManyValues, (*model).deleteRange, (*model).switchUpstream, (*model).compactHistory, (*model).purgeHistory,
		(*model).corruptResponse, (*model).corruptDisk, (*model).limitDisk, (*model).skipMinutes,
	} {
		m.addActions(drawElement(m, 0, 0, 1, 4), action)
	}
	return m
}

func drawElement[T any](m *model, elements ...T) T { return elements[m.random.IntN(len(elements))] }

func (m *model) drawWatchConfig() watch.Config {
	return watch.Config{RecentBytes: 1024 << m.random.IntN(12), TurnBytes: 256 << m.random.IntN(8)}
}

func (m *model) addActions(weight int, actions ...func(*model, *modelProxy)) {
	m.actions = append(m.actions, slices.Repeat(actions, weight)...)
}

func (m *model) runSteps(count int) {
	for range count {
		drawElement(m, m.actions...)(m, drawElement(m, m.proxies...))
	}
}

func (m *model) interceptCall(p *modelProxy) error {
	if p.isLoadOnTop {
		p.isLoadOnTop = false
		m.runSteps(m.random.IntN(40))
		p.isLoadOnTop = true
	}
	if m.random.IntN(100) < m.failurePercent {
		return errInjected
	}
	return nil
}

// checkError accepts the errors that a fault explains, and those whose message contains one of texts.
func (m *model) checkError(err error, texts ...string) {
	if err == nil {
		return
	}
	for _, explained := range m.explainedErrors {
		texts = append(texts, explained.Error())
	}
	index := slices.IndexFunc(texts, func(text string) bool { return strings.Contains(err.Error(), text) })
	require.GreaterOrEqual(m.t, index, 0, "no fault explains: %v", err)
	m.counts[texts[index]]++
}

func formatKey(index int) string { return fmt.Sprintf("key/%04d", index) }

func (m *model) drawRange() kv.Range {
	index := m.random.IntN(m.keyCount)
	start := []byte(formatKey(index))
	switch m.random.IntN(20) {
	case 0:
		return kv.Range{Start: drawElement(m, start, []byte{0})}
	case 1, 2, 3, 4:
		return kv.NewKeyRange(start)
	default:
		return kv.Range{Start: start, End: []byte(formatKey(index + 1 + m.random.IntN(m.keyCount/4)))}
	}
}

// drawWatchedRange prefers the ranges that can have a mirror.
func (m *model) drawWatchedRange() kv.Range {
	if len(m.watchers) == 0 || m.random.IntN(2) == 0 {
		return m.drawRange()
	}
	return drawElement(m, m.watchers...).keys
}

// drawPair usually returns a small edit of the key's value.
func (m *model) drawPair(index int) [2]string {
	key := formatKey(index)
	value := m.reference.versions[key].value
	if len(value) < 100 || m.random.IntN(8) == 0 {
		content, symbolCount := make([]byte, drawElement(m, 0, 10, 200, 600, 1500)), drawElement(m, 2, 256)
		for offset := range content {
			content[offset] = byte(m.random.IntN(symbolCount))
		}
		return [2]string{key, string(content)}
	}
	offset := m.random.IntN(len(value) - 4)
	return [2]string{key, fmt.Sprint(value[:offset], m.reference.revision, value[offset+4:])}
}

func (m *model) executeCommand(command []byte) {
	m.commands = append(m.commands, command)
	m.members[0].applyCommands(m.t, command)
}

func (m *model) putValue(*modelProxy) {
	m.executeCommand(m.reference.putValues(m.drawPair(m.random.IntN(m.keyCount))))
}

func (m *model) putManyValues(*modelProxy) {
	var pairs [][2]string
	for _, index := range m.random.Perm(m.keyCount)[m.random.IntN(m.keyCount):] {
		pairs = append(pairs, m.drawPair(index))
	}
	m.executeCommand(m.reference.putValues(pairs...))
}

func (m *model) deleteRange(*modelProxy) { m.executeCommand(m.reference.deleteRange(m.drawRange())) }

func (m *model) drawPastRevision() int64 {
	return max(1, m.reference.revision-m.random.Int64N(1<<m.random.IntN(9)))
}

func (m *model) compactHistory(*modelProxy) {
	m.executeCommand(mvcc.EncodeCompact(&pb.CompactionRequest{Revision: m.drawPastRevision()}))
}

func (m *model) purgeHistory(*modelProxy) {
	m.executeCommand(mvcc.EncodePurge(&historypb.PurgeRequest{Revision: m.drawPastRevision()}))
}

func (m *model) advanceFollower(*modelProxy) {
	unapplied := m.commands[m.members[1].appliedCount:]
	m.members[1].applyCommands(m.t, unapplied[:m.random.IntN(len(unapplied)+1)]...)
}

func (m *model) advanceClock(*modelProxy) {
	m.clock.now += time.Duration(m.random.Int64N(int64(time.Second)))
}

func (m *model) skipMinutes(*modelProxy) {
	m.clock.now += time.Duration(m.random.Int64N(int64(8 * time.Minute)))
}

func (m *model) switchUpstream(p *modelProxy) {
	p.member, p.parent = drawElement(m, m.members...), nil
	if p == m.proxies[1] && m.random.IntN(4) > 0 {
		p.parent = m.proxies[0].proxy
	}
	p.resubscribe(false)
}

// isPartial reports whether the next response ends within a revision.
func isPartial(p *modelProxy) bool {
	return slices.ContainsFunc(p.responses[0].Events, func(encoded []byte) bool {
		parsed, _ := wire.ParseDeltaEvent(encoded)
		return parsed.ModRevision > p.responses[0].Revision
	})
}

func (m *model) sendRequest(p *modelProxy) { p.sendRequest(p.TakeRequest()) }

func (m *model) pollServer(p *modelProxy) {
	if len(p.responses) < 4 && p.streamErr == nil {
		p.pollServer(m.random.IntN(4) == 0)
		m.checkError(p.streamErr)
	}
}

// prepareResponse can precede the responses before it, and any change of the mirrors.
func (m *model) prepareResponse(p *modelProxy) {
	if len(p.responses) > 0 {
		p.prepareResponse(drawElement(m, p.responses...))
	}
}

func (m *model) receiveResponse(p *modelProxy) {
	isBreakDue := m.failurePercent > 0 && len(p.responses) > 0 && isPartial(p) && m.random.IntN(8) == 0
	m.checkError(p.receiveResponse())
	if isBreakDue {
		m.switchUpstream(p)
		m.counts["break within a revision"]++
	}
	require.GreaterOrEqual(m.t, p.GetStore().GetRevision(), p.lastRevision)
	p.lastRevision = p.GetStore().GetRevision()
}

// corruptResponse changes a byte of a delta or of its checksum, which is how a wrong base appears to the receiver.
func (m *model) corruptResponse(p *modelProxy) {
	for _, response := range p.responses {
		response.Events = slices.Clone(response.Events) // The server shares its pages.
		for index, encoded := range response.Events {
			parsed, _ := wire.ParseDeltaEvent(slices.Clone(encoded))
			if parsed.Checksum == nil {
				continue
			}
			if m.random.IntN(2) == 0 {
				*parsed.Checksum++
			} else {
				parsed.ValueDelta[m.random.IntN(len(parsed.ValueDelta))]++
			}
			response.Events[index], _ = proto.Marshal(&parsed.Event)
			m.explainedErrors = append(m.explainedErrors, wire.ErrWrongBase, errors.New("delta is malformed"))
		}
	}
}

func (m *model) corruptDisk(p *modelProxy) {
	paths := p.disk.ListFiles()
	if len(paths) > 0 && p.disk.CorruptByte(drawElement(m, paths...), m.random.Int64N(4<<10)) == nil {
		m.explainedErrors = append(m.explainedErrors, storage.ErrCorrupt)
	}
}

func (m *model) limitDisk(p *modelProxy) {
	p.disk.SetFreeBytes(drawElement[int64](m, -1, -1, 0, 8<<10))
	m.explainedErrors = append(m.explainedErrors, syscall.ENOSPC)
}

func (m *model) maintainCache(p *modelProxy) {
	_, err := p.Maintain()
	m.checkError(err, "budget")
}

func (m *model) runWaiters(p *modelProxy) {
	waiters := p.waiters
	p.waiters = nil
	for _, next := range waiters {
		if mirrortest.IsComplete(p.Cache, next.ticket) {
			defer next.action()
		} else {
			p.waiters = append(p.waiters, next)
		}
	}
}

func (m *model) planLoad(p *modelProxy) {
	if p.hasLoad {
		return
	}
	load := p.PlanLoad()
	if load == nil {
		return
	}
	p.hasLoad = true
	p.waiters = append(p.waiters, waiter{load.Ticket, func() {
		p.isLoadOnTop = true
		err := load.Run(m.t.Context())
		p.hasLoad, p.isLoadOnTop = false, false
		m.checkError(err, "budget", "interrupted")
		if err == nil {
			m.counts["load"]++
		}
	}})
}

func (m *model) readCurrent(p *modelProxy) {
	minRevision := m.reference.revision
	p.waiters = append(p.waiters, waiter{p.RequestBarrier(), func() {
		require.GreaterOrEqual(m.t, int64(p.GetStore().GetRevision()), minRevision)
		m.readRange(p, 0)
	}})
}

func (m *model) readPast(p *modelProxy) { m.readRange(p, m.drawPastRevision()) }

func (m *model) readRange(p *modelProxy, revision int64) {
	keys := m.drawWatchedRange()
	if !p.HoldsRange(keys, kv.Revision(revision)) {
		return
	}
	err := p.readRange(m.reference, keys, revision)
	switch {
	case err == nil:
		m.counts["read"]++
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		require.Less(m.t, revision, int64(m.members[0].store.GetOldestRevision()))
	case errors.Is(err, rpctypes.ErrGRPCFutureRev):
		require.Greater(m.t, revision, int64(p.GetStore().GetRevision()))
	default:
		// This error makes the server forward the read.
		require.ErrorIs(m.t, err, status.ErrNotHeld)
		m.checkError(err)
	}
}

func (m *model) createWatcher(p *modelProxy) {
	if len(m.watchers) >= 6 {
		m.closeWatcher(drawElement(m, m.watchers...))
	}
	m.resumeWatcher(p, m.drawRange(), drawElement(m, 0, m.drawPastRevision(), m.reference.revision+1))
}

func (m *model) resumeWatcher(p *modelProxy, keys kv.Range, startRevision int64) {
	ticket, release := p.Synchronize(keys)
	p.waiters = append(p.waiters, waiter{ticket, func() {
		defer release()
		m.watchers = append(m.watchers, p.startWatcher(m.reference, keys, startRevision))
	}})
}

func (m *model) closeWatcher(w *watcher) {
	w.stream.Close()
	m.counts["watch event"] += w.eventCount
	m.watchers = slices.DeleteFunc(m.watchers, func(other *watcher) bool { return other == w })
}

func (m *model) pollWatcher(next *modelProxy) {
	if len(m.watchers) > 0 {
		m.pollStream(drawElement(m, m.watchers...), next)
	}
}

// pollStream moves w to next if its stream fails.
func (m *model) pollStream(w *watcher, next *modelProxy) {
	if m.random.IntN(4) == 0 {
		w.requestProgress()
	}
	err := w.pollStream()
	m.checkError(err, "the oldest retained revision became", "its size changed")
	if err != nil {
		m.closeWatcher(w)
		m.resumeWatcher(next, w.keys, w.nextRevision)
	} else if w.isCompacted {
		m.closeWatcher(w)
		m.counts["compacted watcher"]++
	}
}

// checkRecovery requires that, without faults, every ticket completes, every watcher gets every event, and no file remains.
func (m *model) checkRecovery() {
	m.failurePercent, m.actions = 0, []func(*model, *modelProxy){(*model).maintainCache}
	m.members[1].applyCommands(m.t, m.commands[m.members[1].appliedCount:]...)
	for range 8 {
		for _, w := range slices.Clone(m.watchers) {
			m.pollStream(w, m.proxies[0])
		}
		for _, p := range m.proxies {
			m.checkError(p.exchangeMessages())
			m.runWaiters(p)
		}
	}
	for len(m.watchers) > 0 {
		m.watchers[0].receiveAllEvents()
		m.closeWatcher(m.watchers[0])
	}
	for _, p := range m.proxies {
		require.Empty(m.t, p.waiters)
		p.parent = nil
		p.resubscribe(false)
	}
	m.clock.now += time.Hour
	for _, p := range m.proxies {
		loadCount, err := p.loadRanges()
		require.NoError(m.t, errors.Join(err, p.finishMaintenance()))
		require.Zero(m.t, loadCount)
		require.Empty(m.t, p.disk.ListFiles())
	}
}

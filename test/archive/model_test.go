package archive_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var (
	firstModelSeed = flag.Uint64("model.seed", 0, "first seed of TestCommandsMatchModel")
	modelSeedCount = flag.Uint64("model.seeds", 4, "number of its seeds")
)

const modelPrefix = "/app/"

var modelKeys = []string{modelPrefix + "a", modelPrefix + "b", modelPrefix + "c", modelPrefix + "d"}

// modelState is the content of modelPrefix at one revision.
type modelState struct {
	revision int64
	// parent is the previous state of the same history. A restore to an earlier state starts another one.
	parent *modelState
	values map[string]string
	// changedKeys were written or deleted in revision.
	changedKeys []string
	// time is zero, or one at which the state was current.
	time time.Time
	// isCopied marks a state of etcd, which the cluster has dated with its copy.
	isCopied bool
}

func (s *modelState) descendsFrom(ancestor *modelState) bool {
	return s != nil && (s == ancestor || s.parent.descendsFrom(ancestor))
}

// model holds every state that a cluster or one of its replacements has had, oldest first. The last one is live.
type model struct {
	*fixture
	random       *rand.Rand
	states       []*modelState
	stopArchiver func()
	valueCount   int
}

// Each answer of a command with --archive must equal the model's. A refusal must name its cause, and is wrong if the
// archive or the window has what the command needs.
func TestCommandsMatchModel(t *testing.T) {
	t.Parallel()
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newFixture(t, localcluster.Config{MemberCount: 1}, t.TempDir()),
				random:  rand.New(rand.NewPCG(seed, 0)),
				states:  []*modelState{{revision: 1, values: map[string]string{}}},
			}
			m.resumeArchiver()
			if seed%4 == 3 {
				m.migrateFromEtcd()
			}
			events := []func(){m.purgeToRandomState, m.purgeToRandomState, m.skipWrites, m.skipWrites, m.restoreToRandomState, m.checkEmptyReplacement}
			for range 6 {
				m.writeKeys(m.client)
				m.waitUntilArchived()
				events[m.random.IntN(len(events))]()
				m.writeKeys(m.client)
				m.waitUntilArchived()
				m.checkCommands()
			}
			m.checkPurge()
		})
	}
}

func (m *model) getHead() *modelState { return m.states[len(m.states)-1] }

// recordStates adds the revisions that the cluster has after parent, and dates the last one.
func (m *model) recordStates(parent *modelState) {
	options := client.ListOptions{MinRevision: parent.revision + 1, WithValues: true}
	versions, err := listVersions(m.ctx, m.client, client.SelectPrefix(""), options)
	require.NoError(m, err)
	window, err := m.client.GetRetention(m.ctx)
	require.NoError(m, err)
	for _, version := range slices.Backward(slices.Insert(versions, 0, &historypb.Version{Revision: window.Revision})) {
		if version.Revision != parent.revision {
			parent = &modelState{revision: version.Revision, parent: parent, values: maps.Clone(parent.values)}
			m.states = append(m.states, parent)
		}
		if key := string(version.Key); strings.HasPrefix(key, modelPrefix) {
			parent.changedKeys, parent.values[key] = append(parent.changedKeys, key), string(version.Value)
			if version.Operation == historypb.Operation_OPERATION_DELETE {
				delete(parent.values, key)
			}
		}
	}
	if parent.time.IsZero() && len(versions) > 0 && versions[0].Revision == parent.revision {
		parent.time = getSeparatedTime()
	}
	m.Logf("revision %d at %s: %v", parent.revision, formatModelTime(parent), parent.values)
}

// getSeparatedTime returns a time that is not in the millisecond of an earlier or a later write.
func getSeparatedTime() time.Time {
	time.Sleep(3 * time.Millisecond)
	defer time.Sleep(3 * time.Millisecond)
	return time.Now()
}

func formatModelTime(state *modelState) string { return state.time.Format(time.RFC3339Nano) }

func (m *model) writeKeys(writer *client.Client) {
	for range 1 + m.random.IntN(4) {
		head, key := m.getHead(), modelKeys[m.random.IntN(len(modelKeys))]
		state := &modelState{parent: head, values: maps.Clone(head.values), changedKeys: []string{key}, isCopied: writer != m.client}
		if head.values[key] != "" && m.random.IntN(2) == 0 {
			response, err := writer.Delete(m.ctx, key)
			require.NoError(m, err)
			state.revision = response.Header.Revision
			delete(state.values, key)
		} else {
			m.valueCount++
			state.values[key] = fmt.Sprint("value", m.valueCount)
			response, err := writer.Put(m.ctx, key, state.values[key])
			require.NoError(m, err)
			state.revision = response.Header.Revision
		}
		state.time, m.states = getSeparatedTime(), append(m.states, state)
		m.Logf("revision %d at %s: %v", state.revision, formatModelTime(state), state.values)
	}
}

// waitUntilArchived returns once the archive covers the times of all states but the last, which has none.
func (m *model) waitUntilArchived() {
	m.putAndWait("marker")
	m.recordStates(m.getHead())
	m.getHead().time = time.Time{}
}

func (m *model) resumeArchiver() {
	config := m.newArchiverConfig(m.Store, time.Hour)
	if status, err := m.GetStatus(m.ctx); err == nil {
		config.ReplacedClusterID = status.Newest.ClusterID
	}
	m.stopArchiver = m.startArchiverInProcess(config)
	m.waitForStatus(func(archive.Status) bool { return true })
}

func (m *model) migrateFromEtcd() {
	etcd := clustertest.StartCluster(m, localcluster.Config{Binary: clustertest.FindTool(m, "etcd"), MemberCount: 1})
	source := client.Wrap(clustertest.NewClient(m, etcd))
	flags := []string{"--from", strings.Join(etcd.GetEndpoints(), ","), "--work-dir", m.TempDir()}
	// Without writes before the copy, the archive has no gap.
	if m.random.IntN(2) == 0 {
		m.writeKeys(source)
	}
	m.states[0].time, m.states[0].isCopied = getSeparatedTime(), true
	ctx, stopCopy := context.WithCancel(m.ctx)
	var copier sync.WaitGroup
	copier.Go(func() { m.runCommand(ctx, append([]string{"migrate", "follow"}, flags...)...) })
	for !strings.Contains(m.runCommand(m.ctx, "status").stdout, `"following"`) {
		require.NoError(m, m.ctx.Err())
		time.Sleep(pollInterval)
	}
	m.writeKeys(source)
	copyTime := getSeparatedTime()
	m.writeKeys(source)
	stopCopy()
	copier.Wait()
	m.runRevctl(0, append([]string{"migrate", "cutover", "--yes"}, flags...)...)
	m.getHead().time = time.Time{}
	m.recordStates(m.getHead())
	m.getHead().time = time.Time{}
	m.waitUntilArchived()
	for _, state := range m.states {
		if state.isCopied && !state.time.IsZero() {
			m.checkGet(state, "--at", formatModelTime(state), false)
			require.NotZero(m, m.runCommand(m.ctx, m.withArchive("snapshot", "restore", "--at", formatModelTime(state), "--data-dir", m.TempDir())...).exitCode)
		}
	}
	// This time selects a revision in the window, although its error matches that of one before the window.
	m.requireRevctlError("before the import or cutover", "purge", "--at", copyTime.Format(time.RFC3339Nano), "--yes", "--archive", m.location)
}

func (m *model) chooseState() *modelState {
	for {
		if state := m.states[m.random.IntN(len(m.states))]; !state.time.IsZero() {
			return state
		}
	}
}

func (m *model) purgeToRandomState() {
	if state := m.chooseState(); m.isInWindow(state) {
		m.Log("purge to ", state.revision)
		m.purgeWindow(state.revision)
	}
}

func (m *model) skipWrites() {
	m.stopArchiver()
	m.writeKeys(m.client)
	m.writeKeys(m.client)
	m.purgeWindow(0)
	m.Log("gap up to ", m.getHead().revision)
	if m.random.IntN(2) == 0 {
		m.writeKeys(m.client)
		m.checkCommands()
	}
	m.resumeArchiver()
	m.waitUntilArchived()
}

func (m *model) restoreToRandomState() {
	state := m.chooseState()
	if state.isCopied || m.findPeriod(state) == nil {
		return
	}
	m.stopArchiver()
	point, err := m.SelectPoint(m.ctx, 0, &state.time)
	require.NoError(m, err)
	replaced := m.cluster
	require.Equal(m, state.revision, m.restoreCluster(1, "--at", formatModelTime(state)))
	require.NoError(m, replaced.GetMembers()[0].Stop())
	m.Log("restored revision ", state.revision, " from the point at ", point.Revision)
	m.recordStates(m.states[slices.IndexFunc(m.states, func(found *modelState) bool { return found.revision == point.Revision })])
	require.Equal(m, state.values, m.getHead().values)
	if m.random.IntN(2) == 0 {
		m.writeKeys(m.client)
		m.checkCommands()
	}
	m.resumeArchiver()
	m.waitUntilArchived()
}

// checkEmptyReplacement requires that a cluster that was founded empty neither continues nor rewinds from the archive.
func (m *model) checkEmptyReplacement() {
	other := *m.fixture
	other.useCluster(clustertest.StartCluster(m, localcluster.Config{MemberCount: 1}))
	other.putValues(slices.Repeat([]string{modelKeys[0], "rebuilt"}, 1+m.random.IntN(30))...)
	status := m.waitForStatus(func(archive.Status) bool { return true })
	state := m.chooseState()
	other.requireRevctlError("was not restored from it",
		"archive", "run", "--to", m.location, "--allow-unencrypted", "--replaces-cluster", fmt.Sprintf("%x", status.Newest.ClusterID))
	other.requireRevctlError("not of this cluster", m.withArchive("restore", modelPrefix, "--prefix", "--at", formatModelTime(state), "--yes")...)
	alone := *m
	alone.fixture = &other
	alone.checkGet(state, "--at", formatModelTime(state), m.findPeriod(state) != nil && !state.isCopied)
	require.NoError(m, other.cluster.GetMembers()[0].Stop())
}

func (m *model) checkPurge() {
	state, oldestRevision := m.chooseState(), m.getOldestRevision()
	isKnown := !state.isCopied && m.isInWindow(state) && m.hasSuccessorTime(state)
	m.stopArchiver()
	ctx, cancel := context.WithCancel(m.ctx)
	var archiver sync.WaitGroup
	// An archiver sees a request at its start, and otherwise only after many points.
	archiver.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if _, err := os.Stat(filepath.Join(m.location, "purges")); err == nil {
				_ = m.runArchiver(ctx, m.Store, time.Hour)
			}
		}
	})
	result := m.runCommand(m.ctx, "purge", "--at", formatModelTime(state), "--yes", "--archive", m.location)
	cancel()
	archiver.Wait()
	if !m.checkRefusal(result, isKnown) {
		require.Equal(m, oldestRevision, m.getOldestRevision())
		return
	}
	for _, earlier := range m.states[:slices.Index(m.states, state)] {
		require.NotZero(m, m.runCommand(m.ctx, m.withArchive("diff", modelPrefix, "--prefix", "--from", fmt.Sprint(earlier.revision))...).exitCode,
			"revision %d is still readable", earlier.revision)
	}
}

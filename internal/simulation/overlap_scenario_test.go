package simulation

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const sideFilePrefix = logDirectory + "/side-"

// runOverlapScenario repeats crash on a member that has acknowledged entries which only its side files have synced. Its disk
// must then hold them.
func runOverlapScenario(t *testing.T, crash func(c *cluster, m *member)) {
	runScenarioSeeds(t, 4, 3, func(c *cluster) {
		c.retainedLogBytes, c.logSegmentBytes = 1<<20, 32<<10
		members := restartWithLowLatency(c)
		// Each sync takes 2 to 16 ms, so they finish in any order.
		c.diskLatency = 4 * time.Millisecond
		defer startBulkLoad(c, members[0], 100, 3*time.Millisecond)()
		for round := range 16 {
			m := members[1+round%2]
			requireProgress(c, members...)
			c.runFor(c.drawDuration(time.Millisecond, 100*time.Millisecond))
			if count := m.sideAcknowledgementCount; !c.runUntil(20*time.Second, func() bool { return m.sideAcknowledgementCount > count }) {
				c.reportViolation("member %d acknowledges no entry through a side file", m.id)
				return
			}
			crash(c, m)
			disk := memfs.New(0)
			disk.RestoreImage(m.disk.CopyImage())
			log, err := wal.Open(disk, logDirectory, wal.Options{SegmentBytes: c.logSegmentBytes})
			if err != nil {
				c.reportViolation("open the log of member %d: %w", m.id, err)
			} else if lastIndex, _ := log.LastIndex(); lastIndex < m.maxDurablePosition.Index {
				c.reportViolation("member %d has lost acknowledged entries %d to %d", m.id, lastIndex+1, m.maxDurablePosition.Index)
			}
			m.restartAfter(time.Millisecond)
		}
	})
}

func TestScenarioSideWritesSurvivePowerLoss(t *testing.T) {
	runOverlapScenario(t, func(_ *cluster, m *member) { m.simulatePowerLoss() })
}

// Only the log's own files decide whether a start is verified, so they must hold every acknowledged entry after a kill.
func TestScenarioKillNeedsNoSideFile(t *testing.T) {
	runOverlapScenario(t, func(c *cluster, m *member) {
		// The next acknowledgement can also be that of the log's own sync.
		position := m.maxDurablePosition
		c.runUntil(time.Second, func() bool { return position.IsBefore(m.maxDurablePosition) })
		m.kill()
		m.editDisk(func() (err error) {
			for _, path := range m.disk.ListFiles() {
				if strings.HasPrefix(path, sideFilePrefix) {
					err = errors.Join(err, vfs.WriteFile(m.disk, path, nil))
				}
			}
			return err
		})
	})
}

func TestScenarioSideWritesSurviveFailedSync(t *testing.T) {
	runOverlapScenario(t, func(c *cluster, m *member) {
		// Every sync of a side file fails, until the member stops or acknowledges through one.
		m.disk.SetHook(func(operation memfs.Operation, name string) error {
			err := m.interceptOperation(operation, name)
			if operation == memfs.OperationSync && strings.HasPrefix(name, sideFilePrefix) {
				return syscall.EIO
			}
			return err
		})
		count := m.sideAcknowledgementCount
		c.runUntil(time.Second, func() bool { return m.process == nil || m.sideAcknowledgementCount > count })
		m.simulatePowerLoss()
		m.attachDisk(m.disk)
	})
}

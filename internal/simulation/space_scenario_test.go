package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// sumFileBytes returns the size of the files of m below a directory of its replica.
func sumFileBytes(m *member, directory string) (sizeBytes int64) {
	for _, path := range m.disk.ListFiles() {
		if strings.HasPrefix(path, dataDirectory+"/replica/"+directory+"/") {
			content, _ := vfs.ReadFile(m.disk, path) // The simulation reports a failing disk.
			sizeBytes += int64(len(content))
		}
	}
	return sizeBytes
}

func TestScenarioDamagedDataYieldsToSnapshot(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		damaged := members[1]
		damaged.kill()
		damaged.isCorrupted = true
		// A snapshot needs twice its size.
		fillerBytes := 4 * (sumFileBytes(members[0], "storage") + sumFileBytes(members[2], "storage"))
		if damaged.disk.CorruptByte(dataDirectory+"/replica/storage/live/MANIFEST", 8) != nil ||
			vfs.WriteFile(damaged.disk, dataDirectory+"/replica/storage/live/ffff.packed", make([]byte, fillerBytes)) != nil {
			c.reportViolation("cannot damage the storage of member %d", damaged.id)
		}
		// These bytes suffice for a new log and an empty engine.
		damaged.disk.SetFreeBytes(9 << 10)
		damaged.start()
		requireCondition(c, "the damaged member serves", func() bool { return damaged.getServingProcess() != nil })
		damaged.disk.SetFreeBytes(-1)
	})
}

func TestScenarioSnapshotThatDoesNotFitIsReported(t *testing.T) {
	runScenario(t, 3, func(c *cluster, members []*member) {
		c.runFor(3 * time.Second)
		stopClients(c)
		wiped := members[1]
		wiped.kill()
		wiped.hasLostData = true
		if wiped.disk.Remove(dataDirectory+"/replica") != nil {
			c.reportViolation("cannot remove the data of member %d", wiped.id)
		}
		wiped.disk.SetFreeBytes(9 << 10)
		wiped.start()
		requireCondition(c, "the shortage is reported", func() bool {
			return wiped.process != nil && strings.Contains(fmt.Sprint(wiped.process.replica.GetStatus().Problems), "no space for a snapshot")
		})
		wiped.disk.SetFreeBytes(-1)
		requireCondition(c, "all members serve", func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return !isServing(m) }) })
	})
}

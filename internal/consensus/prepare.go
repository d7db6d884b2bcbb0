package consensus

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// minPreparedEntryBytes is the size from which an entry repays starting a goroutine.
	minPreparedEntryBytes = 1 << 10
	maxPreparedEntryCount = 64
)

// decodedEntry is the content of an entry.
type decodedEntry struct {
	stamp   stamp
	records []record
	// commands has an element for each record, which is nil for a membership change.
	commands [][]byte
	// prepared is nil, or the result of Config.PrepareCommands.
	prepared []any
}

func decodeCommands(entry *raftpb.Entry) (decoded decodedEntry, err error) {
	decoded.stamp, decoded.records, err = decodeEntry(entry)
	decoded.commands = make([][]byte, len(decoded.records))
	for index := 0; index < len(decoded.records) && err == nil; index++ {
		if current := &decoded.records[index]; current.kind != recordChange {
			decoded.commands[index], err = current.decodeCommand()
		}
	}
	return decoded, err
}

// preparation decodes and prepares an entry while it is being committed.
type preparation struct {
	entry *raftpb.Entry
	// getResult does the work itself if the preparation's goroutine has not started.
	getResult func() (decodedEntry, error)
}

func (n *Node) startPreparations(entries []*raftpb.Entry) {
	queue := &n.applies
	for _, entry := range entries {
		if n.config.PrepareCommands == nil || len(entry.GetData()) < minPreparedEntryBytes || len(queue.preparations) >= maxPreparedEntryCount {
			continue
		}
		getResult := sync.OnceValues(func() (decodedEntry, error) {
			decoded, err := decodeCommands(entry)
			if err == nil {
				decoded.prepared = n.config.PrepareCommands(decoded.commands)
			}
			return decoded, err
		})
		queue.preparations = append(queue.preparations, preparation{entry, getResult})
		go getResult() //nolint:errcheck // stepApply receives the same error.
	}
}

// takePreparations removes the preparations up to the last of entries.
func (q *applyQueue) takePreparations(entries []*raftpb.Entry) (taken []preparation) {
	q.preparations = slices.DeleteFunc(q.preparations, func(started preparation) bool {
		isTaken := len(entries) > 0 && started.entry.GetIndex() <= entries[len(entries)-1].GetIndex()
		if isTaken {
			taken = append(taken, started)
		}
		return isTaken
	})
	return taken
}

func getDecodedEntry(entry *raftpb.Entry, preparations []preparation) (decodedEntry, error) {
	for _, started := range preparations {
		if getPosition(started.entry) == getPosition(entry) {
			return started.getResult()
		}
	}
	return decodeCommands(entry)
}

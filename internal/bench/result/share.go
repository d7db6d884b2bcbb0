package result

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// FormatVersion is the version of the share and result files.
const FormatVersion = 1

// Settings are the parameters that all shares of a run have in common.
type Settings struct {
	Workload        string    `json:"workload"`
	ObjectCount     int       `json:"object_count"`
	ResourceCount   int       `json:"resource_count"`
	ConnectionCount int       `json:"connection_count"`
	StreamCount     int       `json:"stream_count"`
	APIServerCount  int       `json:"api_server_count,omitempty"`
	UsesBatches     bool      `json:"uses_watch_batches,omitempty"`
	UsesCache       bool      `json:"uses_watch_cache,omitempty"`
	UsesTLS         bool      `json:"uses_tls,omitempty"`
	Client          string    `json:"client,omitempty"`
	AcceptsGzip     bool      `json:"accepts_gzip,omitempty"`
	ShareCount      int       `json:"share_count"`
	StartTime       time.Time `json:"start_time"`
}

// Digest is an order-independent sum over watch events, so the sums of several writers add up to
// that of a stream. Streams check the order of their events themselves.
type Digest struct {
	EventCount uint64 `json:"event_count"`
	// Content covers every field of a put, and the key of a delete.
	Content uint64 `json:"content"`
	// Revisions also covers the revision of a delete, which its writer may not know. Streams only.
	Revisions uint64 `json:"revisions,omitempty"`
	// Deleted covers the deleted versions. Writers and streams with prev_kv only.
	Deleted uint64 `json:"deleted,omitempty"`
}

// Add adds the events of other.
func (d *Digest) Add(other Digest) {
	*d = Digest{d.EventCount + other.EventCount, d.Content + other.Content, d.Revisions + other.Revisions, d.Deleted + other.Deleted}
}

// State is an order-independent sum over live keys, or the difference of two such sums.
type State struct {
	KeyCount int64  `json:"key_count"`
	Hash     uint64 `json:"hash"`
}

// Add adds other.
func (s *State) Add(other State) { *s = State{s.KeyCount + other.KeyCount, s.Hash + other.Hash} }

// Subtract subtracts other.
func (s *State) Subtract(other State) { s.Add(State{-other.KeyCount, -other.Hash}) }

// StreamRecord is what one watch stream received during the whole run.
type StreamRecord struct {
	Index       int    `json:"index"`
	Resource    int    `json:"resource"` // Negative: all resources.
	HasPrevious bool   `json:"has_prev_kv"`
	Digest      Digest `json:"digest"`
}

// NodeSample is one server's resource use: its totals over an interval, and its gauges at the end.
type NodeSample struct {
	CPUMillis      int64 `json:"cpu_ms"`
	WrittenBytes   int64 `json:"written_bytes"`
	AnonymousBytes int64 `json:"anonymous_bytes"`
	DiskBytes      int64 `json:"disk_bytes"`
	ReceivedBytes  int64 `json:"received_bytes,omitempty"` // By a proxy, from members.
}

// Usage is the resource use of a share's machine and local processes over an interval.
type Usage struct {
	Nodes             []NodeSample   `json:"n,omitempty"`
	Proxies           []NodeSample   `json:"p,omitempty"`
	Members           []MemberSample `json:"members,omitempty"` // In the order of the endpoints.
	HostBusyPermille  int            `json:"busy,omitempty"`
	HostStealPermille int            `json:"steal,omitempty"`
}

// Totals count what has happened in an interval, whenever it was scheduled.
type Totals struct {
	GeneratorCPUMillis  int64 `json:"c,omitempty"`
	CompletedWriteCount int64 `json:"completed,omitempty"`
	EventCount          int64 `json:"events,omitempty"`
	RawEventBytes       int64 `json:"raw,omitempty"`      // Keys and values, with those of prev_kv.
	ReceivedBytes       int64 `json:"received,omitempty"` // From members, by the measured clients or their proxies.
}

// AddMultiple adds factor times other.
func (t *Totals) AddMultiple(other Totals, factor int64) {
	t.GeneratorCPUMillis += factor * other.GeneratorCPUMillis
	t.CompletedWriteCount += factor * other.CompletedWriteCount
	t.EventCount += factor * other.EventCount
	t.RawEventBytes += factor * other.RawEventBytes
	t.ReceivedBytes += factor * other.ReceivedBytes
}

// SecondRecord covers the operations that were scheduled in one second of the run.
type SecondRecord struct {
	Write      Histogram `json:"w"`
	Delivery   Histogram `json:"d"`
	ErrorCount uint64    `json:"e,omitempty"`
	Totals
	Usage
}

// StepRecord covers the seconds [StartSecond, EndSecond), which have one target rate.
type StepRecord struct {
	Name        string    `json:"name"`
	Rate        int       `json:"rate"`
	StartSecond int       `json:"start_second"`
	EndSecond   int       `json:"end_second"`
	StallMillis int64     `json:"stall_ms"` // Longest time without an acknowledgement that one of its writes ended.
	Lag         Histogram `json:"lag"`
	Read        Histogram `json:"read"`
	// NodeLeaseWrite covers the acknowledged writes of Node Leases in a large cluster.
	NodeLeaseWrite Histogram          `json:"node_lease_write,omitzero"`
	Errors         map[string]uint64  `json:"errors,omitempty"`
	Measurements   map[string]float64 `json:"measurements,omitempty"`
}

// Share is the record of one load-generating process.
type Share struct {
	Version       int      `json:"version"`
	Settings      Settings `json:"settings"`
	Index         int      `json:"index"`
	StartRevision int64    `json:"start_revision"`
	// Written has the acknowledged writes of each resource.
	Written []Digest       `json:"written"`
	Streams []StreamRecord `json:"streams"`
	// InitialState covers this share's objects at StartRevision.
	InitialState State `json:"initial_state"`
	// ListedStates has, for each list, the state at StartRevision that follows from the list and
	// the events in between.
	ListedStates   []State         `json:"listed_states,omitempty"`
	ReconnectCount int64           `json:"reconnect_count"`
	Proxies        []ProxyRecord   `json:"proxies,omitempty"`
	Steps          []*StepRecord   `json:"steps"`
	Timeline       []*SecondRecord `json:"timeline"`
}

// WriteShare writes share as gzip-compressed JSON.
func WriteShare(path string, share *Share) error {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	if err := errors.Join(json.NewEncoder(writer).Encode(share), writer.Close()); err != nil {
		return fmt.Errorf("encode share: %w", err)
	}
	return os.WriteFile(path, buffer.Bytes(), 0o600)
}

// ReadShare reads the output of WriteShare.
func ReadShare(path string) (*Share, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(reader)
	}
	share := new(Share)
	if err == nil {
		err = decodeVersioned(data, share, &share.Version)
	}
	if err != nil {
		return nil, fmt.Errorf("read share file %s: %w", path, err)
	}
	return share, nil
}

func decodeVersioned(data []byte, target any, version *int) error {
	if err := json.Unmarshal(data, target); err != nil {
		return err
	}
	if *version != FormatVersion {
		return fmt.Errorf("format version is %d, expected %d", *version, FormatVersion)
	}
	return nil
}

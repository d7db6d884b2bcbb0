package scenario

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/target"
)

const (
	historyPageSize = 100
	maxRestoreCount = 10000
)

// historyProbe sends History requests, one at a time, and verifies their answers.
type historyProbe struct {
	*runner
	client *client.Client
	random *rand.Rand
	// Restores write outside the session's keyspace, whose streams expect only the session's writes.
	restorePrefix    string
	restoreCount     int
	originalRevision int64 // At which every key under restorePrefix has its first value.
}

func (r *runner) runHistory() error {
	connection, err := target.NewClient(r.target.Endpoints, r.target.TLS)
	if err != nil {
		return err
	}
	defer connection.Close()
	p := &historyProbe{runner: r, client: connection, random: rand.New(rand.NewPCG(r.seed, 0)), restoreCount: min(maxRestoreCount, r.objectCount)}
	p.restorePrefix = r.prefix + "/restore/"
	return r.runAfterBaseline(1,
		p.newSamplingStep("history", p.listVersions),
		p.newSamplingStep("read-at-time", p.readAtTime),
		r.newActionStep("restore-all", p.restoreAll),
		p.newSamplingStep("restore-key", p.restoreKey))
}

// newSamplingStep repeats sample, which returns the latency of one operation, for the step's duration.
func (p *historyProbe) newSamplingStep(name string, sample func(context.Context) (time.Duration, error)) load.Step {
	return p.newActionStep(name, func(ctx context.Context, measurements load.Measurements) error {
		var histogram result.Histogram
		for deadline := time.Now().Add(p.Durations[0]); time.Now().Before(deadline); {
			latency, err := sample(ctx)
			if err != nil {
				return err
			}
			histogram.Record(latency, 1)
		}
		latency := histogram.Summarize()
		measurements["count"], measurements["p50_ms"] = float64(latency.Count), latency.P50Millis
		measurements["p99_ms"], measurements["max_ms"] = latency.P99Millis, latency.MaxMillis
		return nil
	})
}

// pickKey returns a uniform key or, as often, one of the hundred with the longest histories.
func (p *historyProbe) pickKey() []byte {
	count := p.objectCount
	if p.random.IntN(2) == 0 {
		count = min(count, 100)
	}
	return p.session.GetKeyspace().GetObjectKey(p.random.IntN(count))
}

// listVersions reads the first page of a key's history, with values.
func (p *historyProbe) listVersions(ctx context.Context) (time.Duration, error) {
	key, startTime := p.pickKey(), time.Now()
	var versionNumbers []int64
	for version, err := range p.client.ListVersions(ctx, client.SelectKey(string(key)), client.ListOptions{WithValues: true, PageSize: historyPageSize}) {
		if err != nil {
			return 0, err
		}
		versionNumbers = append(versionNumbers, version.Version)
		_, _, isValid := dataset.ParseTrailer(version.Value, key, version.Version)
		if !isValid || version.Version != versionNumbers[0]-int64(len(versionNumbers)-1) {
			return 0, result.NewWrongAnswer("the history of key %q has the versions %v, the last with a valid value: %t", key, versionNumbers, isValid)
		}
		if len(versionNumbers) == historyPageSize {
			break
		}
	}
	if len(versionNumbers) == 0 {
		return 0, result.NewWrongAnswer("the history of the live key %q is empty", key)
	}
	return time.Since(startTime), nil
}

func (p *historyProbe) readAtTime(ctx context.Context) (time.Duration, error) {
	key, at, startTime := p.pickKey(), p.startTime.Add(time.Duration(p.random.Int64N(int64(time.Since(p.startTime))))), time.Now()
	revision, err := p.client.GetRevisionAt(ctx, at)
	if err != nil {
		return 0, err
	}
	response, err := p.client.Get(ctx, string(key), clientv3.WithRev(revision))
	if err != nil {
		return 0, err
	}
	latency := time.Since(startTime)
	// The history is a second source for the version that was current at that revision.
	for version, err := range p.client.ListVersions(ctx, client.SelectKey(string(key)), client.ListOptions{MaxRevision: revision, PageSize: 1}) {
		if err != nil {
			return 0, err
		}
		if len(response.Kvs) == 1 && response.Kvs[0].ModRevision == version.Revision && !client.ConvertUnixNanos(version.CommitUnixNanos).After(at) {
			if _, _, isValid := dataset.ParseTrailer(response.Kvs[0].Value, key, version.Version); isValid {
				return latency, nil
			}
		}
		break
	}
	return 0, result.NewWrongAnswer("key %q at %s (revision %d) differs from its history", key, at.Format(time.RFC3339Nano), revision)
}

func (p *historyProbe) getRestorePair(index int, version int64) (key string, value []byte) {
	return fmt.Sprintf("%s%05d", p.restorePrefix, index), p.session.GetKeyspace().AppendBody(nil, uint64(index), version)
}

// putAll writes one version of every key under restorePrefix and returns the last revision.
func (p *historyProbe) putAll(ctx context.Context, version int64) (revision int64, err error) {
	puts := make([]clientv3.Op, p.restoreCount)
	for index := range puts {
		key, value := p.getRestorePair(index, version)
		puts[index] = clientv3.OpPut(key, string(value))
	}
	for batch := range slices.Chunk(puts, 50) {
		response, err := p.client.Txn(ctx).Then(batch...).Commit()
		if err != nil {
			return 0, err
		}
		revision = response.Header.Revision
	}
	return revision, nil
}

func (p *historyProbe) restoreAll(ctx context.Context, measurements load.Measurements) (err error) {
	if _, err := p.client.Delete(ctx, p.restorePrefix, clientv3.WithPrefix()); err != nil {
		return err
	}
	if p.originalRevision, err = p.putAll(ctx, 1); err != nil {
		return err
	}
	if _, err := p.putAll(ctx, 2); err != nil {
		return err
	}
	latency, err := p.restoreAndVerify(ctx, client.SelectPrefix(p.restorePrefix), 0, p.restoreCount)
	measurements["key_count"], measurements["restore_seconds"] = float64(p.restoreCount), latency.Seconds()
	return err
}

func (p *historyProbe) restoreKey(ctx context.Context) (time.Duration, error) {
	index := p.random.IntN(p.restoreCount)
	key, value := p.getRestorePair(index, 2)
	if _, err := p.client.Put(ctx, key, string(value)); err != nil {
		return 0, err
	}
	return p.restoreAndVerify(ctx, client.SelectKey(key), index, 1)
}

// restoreAndVerify restores keys, which are keyCount keys from firstIndex, and returns the latency.
func (p *historyProbe) restoreAndVerify(ctx context.Context, keys client.Keys, firstIndex, keyCount int) (time.Duration, error) {
	startTime := time.Now()
	restored, err := p.client.Restore(ctx, keys, p.originalRevision, client.RestoreOptions{})
	if err != nil {
		return 0, err
	}
	latency := time.Since(startTime)
	response, err := p.client.Get(ctx, keys.Key, clientv3.WithRange(keys.RangeEnd))
	if err != nil {
		return 0, err
	}
	if len(response.Kvs) != keyCount || len(restored.Changes) != keyCount {
		return 0, result.NewWrongAnswer("%d keys exist and %d changed after a restore of %d", len(response.Kvs), len(restored.Changes), keyCount)
	}
	for offset, kv := range response.Kvs {
		_, expected := p.getRestorePair(firstIndex+offset, 1)
		expectedRevision := restored.Changes[offset].Revision
		if !bytes.Equal(kv.Value, expected) || kv.ModRevision != expectedRevision {
			return 0, result.NewWrongAnswer("key %q was not restored at revision %d", kv.Key, expectedRevision)
		}
	}
	return latency, nil
}

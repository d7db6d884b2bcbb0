package node

import (
	"cmp"
	"context"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	revisionCompactionInterval = 5 * time.Minute
	// samplesPerRetention is the number of periodic compactions within one retention.
	samplesPerRetention = 10
)

// AutoCompaction holds etcd's settings for compacting without a client's request.
type AutoCompaction struct {
	Mode, Retention string

	// Every interval, unless that is zero, the target is revisionCount below the revision of sampleCount intervals ago.
	interval      time.Duration
	sampleCount   int
	revisionCount int64
}

func (a *AutoCompaction) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&a.Mode, "auto-compaction-mode", "periodic", "periodic or revision")
	flags.StringVar(&a.Retention, "auto-compaction-retention", "0", "hours, a duration or revisions after which the leader calls Compact; 0 is never")
}

func (a *AutoCompaction) parseRetention() error {
	text := cmp.Or(strings.TrimSpace(a.Retention), "0")
	count, err := strconv.ParseUint(text, 10, 63)
	switch strings.ToLower(strings.TrimSpace(a.Mode)) {
	case "revision":
		if count > 0 {
			a.interval, a.revisionCount = revisionCompactionInterval, int64(count)
		}
		return checkFlag(err == nil, "auto-compaction-retention", text, "a number of revisions")
	case "periodic", "":
		if err == nil {
			text += "h"
		}
		var retention duration
		err = retention.Set(text)
		a.interval, a.sampleCount = time.Duration(retention)/samplesPerRetention, samplesPerRetention
		return checkFlag(err == nil && retention >= 0, "auto-compaction-retention", text, "a number of hours, or a duration such as 5m")
	default:
		return checkFlag(false, "auto-compaction-mode", a.Mode, "periodic or revision")
	}
}

// runCompactor compacts while backend is the leader, until ctx ends.
func (a *AutoCompaction) runCompactor(ctx context.Context, backend api.Backend, logger *slog.Logger) {
	var samples []int64
	var compactedRevision int64
	for a.interval > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(a.interval):
		}
		samples = append(samples, int64(backend.GetStore().GetRevision()))
		if len(samples) <= a.sampleCount {
			continue
		}
		revision, member := samples[0]-a.revisionCount, backend.GetStatus()
		samples = samples[1:]
		if revision <= compactedRevision || member.LeaderID != member.MemberID {
			continue
		}
		// The command's own error means that a client has compacted further.
		_, err := backend.Execute(ctx, mvcc.EncodeCompact(&pb.CompactionRequest{Revision: revision}))
		if err != nil {
			logger.Warn("automatic compaction failed", "revision", revision, "error", err)
		} else {
			compactedRevision = revision
		}
	}
}

package api

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

const (
	maxSpaceTimeout   = time.Minute
	spacePollInterval = 20 * time.Millisecond
)

// waitForSpace returns once enough voters have space to accept puts, or fails with the command that frees it. Without
// it, the last steps of etcd's runbook for NOSPACE would report success and have no effect.
func (s *maintenanceServer) waitForSpace(ctx context.Context) error {
	timeout := maxSpaceTimeout
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		// The error must reach the client before its deadline.
		timeout = min(timeout, time.Until(deadline)/5*4)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for s.Member.GetUsage().IsClusterFull {
		select {
		case <-time.After(spacePollInterval):
		case <-ctx.Done():
			return s.newSpaceError()
		}
	}
	return nil
}

func (s *maintenanceServer) newSpaceError() error {
	store := s.Backend.GetStore()
	revision, retention := store.GetRevision(), store.GetPolicy().Retention
	advice := "To free more, delete keys and then run: revctl purge --all"
	if store.GetOldestRevision() < revision {
		advice = fmt.Sprint("To discard all remaining history, which cannot be undone, run: revctl purge --revision ", revision)
	}
	if retention > 0 {
		advice = fmt.Sprintf("Deleted and compacted versions keep their space for --history-retention=%s. %s", retention, advice)
	}
	cause := "the quota is still exceeded or the disks are full. "
	if s.Member.GetUsage().IsMemoryFull {
		cause = "keys and leases still exceed their share of the memory budget. Raise --memory-budget, revoke leases or delete keys. "
	}
	return grpcstatus.Error(codes.FailedPrecondition, "revstore: "+cause+
		"Discarded history is freed in the background, and the alarm then clears itself. "+advice)
}

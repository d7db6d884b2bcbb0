// Package request defines how proposals and read barriers fail.
package request

import (
	"errors"

	"github.com/voskar-cloud/revstore/internal/status"
)

// Timeout is the time after which a pending request fails with ErrUnknownOutcome.
const Timeout = status.RequestTimeout

var (
	// ErrOverloaded reports that a request was refused before proposal, because too many are pending.
	ErrOverloaded = errors.New("too many pending requests")
	// ErrNoLeader reports that a request was not executed, because this member has known no leader for too long.
	ErrNoLeader = errors.New("no leader")
	// ErrUnknownOutcome reports that a proposal may or may not be applied, or that a read barrier timed out.
	ErrUnknownOutcome = errors.New("request timed out")
	// ErrStopped reports that the node stopped. A pending proposal may still be applied by other members.
	ErrStopped = errors.New("node stopped")
)

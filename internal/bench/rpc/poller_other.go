//go:build !linux

package rpc

import (
	"context"
	"time"
)

// Poller needs epoll. On this system every connection has its own reader goroutine.
type Poller struct{}

// NewPoller returns a Poller that takes no connection.
func NewPoller(context.Context, int) (*Poller, error) { return &Poller{}, nil }

func (*Poller) tryStartReader(*socket, func()) bool { return false }

// SleepPrecisely is time.Sleep on this system.
func SleepPrecisely(duration time.Duration) { time.Sleep(duration) }

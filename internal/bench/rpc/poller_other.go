//go:build !linux

package rpc

import "context"

// Poller needs epoll. On this system every connection has its own reader goroutine.
type Poller struct{}

// NewPoller returns a Poller that takes no connection.
func NewPoller(context.Context, int) (*Poller, error) { return &Poller{}, nil }

func (*Poller) tryStartReader(*socket, func()) bool { return false }

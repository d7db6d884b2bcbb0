package admission

import (
	"context"
	"sync/atomic"
)

// logicalTime orders the creation of clients and the grants of all FairSemaphores.
var logicalTime atomic.Uint64

// Client is the unit of fairness: one connection. A nil *Client stands for the server's own work.
type Client struct {
	// ID is unique in the process.
	ID uint64
	// HasInputBacklog is set by the connection's reader while its reads return several requests.
	HasInputBacklog atomic.Bool
	// pendingCost is that of the client's incomplete proposals.
	pendingCost atomic.Int64
	// remainingDecodeCount is the number of writes that are exempt from an early refusal because they may be small.
	remainingDecodeCount atomic.Int64
	isLastWriteSmall     atomic.Bool
	// lastGrantTime is the logicalTime at which the client last ended a wait for a FairSemaphore.
	lastGrantTime atomic.Uint64
}

// NewClient returns a client without pending work.
func NewClient() *Client {
	client := &Client{ID: logicalTime.Add(1)}
	client.lastGrantTime.Store(client.ID)
	return client
}

// IsLastWriteSmall reports whether the client's last proposal was below SmallWriteBytes. c may be nil.
func (c *Client) IsLastWriteSmall() bool { return c != nil && c.isLastWriteSmall.Load() }

type clientKey struct{}

// WithClient returns a context for which GetClient returns client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// GetClient returns the client of a call, or nil. A context.Context is a call.
func GetClient(call interface{ Value(key any) any }) *Client {
	client, _ := call.Value(clientKey{}).(*Client)
	return client
}

package status

import "context"

// MovableCallKey is the key of Caller.Value for a MovableCall.
type MovableCallKey struct{}

// MovableCall is a call that a slow member may refuse, because its client then repeats it on another endpoint.
type MovableCall interface {
	// IsMovable reports whether that is due. It takes no lock.
	IsMovable() bool
}

// MustMove reports whether caller, which may be nil, is a MovableCall that is due to be refused.
func MustMove(caller Caller) bool {
	if caller == nil {
		return false
	}
	call, isMovableCall := caller.Value(MovableCallKey{}).(MovableCall)
	return isMovableCall && call.IsMovable()
}

type repeatableReadKey struct{}

// WithRepeatableRead returns a context for a read barrier whose call has had no effect, so that it may be moved.
func WithRepeatableRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatableReadKey{}, true)
}

// MustMoveRead is MustMove for the caller of a read barrier, which can also follow a write.
func MustMoveRead(caller Caller) bool {
	return MustMove(caller) && caller.Value(repeatableReadKey{}) != nil
}

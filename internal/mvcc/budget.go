package mvcc

import (
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxResponseBytes is the size limit of a gRPC message.
const MaxResponseBytes = math.MaxInt32

// ErrBudgetExceeded ends a read whose Budget refused more memory. A client sees it only for a budget of
// MaxResponseBytes.
var ErrBudgetExceeded = status.Error(codes.ResourceExhausted,
	"revstore: range response needs more than 2 GiB of memory: set a limit or use RangeStream")

// Budget limits the memory of one read.
type Budget interface {
	// Reserve reports whether the read may hold sizeBytes more.
	Reserve(sizeBytes int) bool
}

// fixedBudget is a Budget that shares nothing with other reads.
type fixedBudget struct{ remainingBytes int }

func (b *fixedBudget) Reserve(sizeBytes int) bool {
	if sizeBytes > b.remainingBytes {
		return false
	}
	b.remainingBytes -= sizeBytes
	return true
}

// doubledBudget charges for a response that is held twice: decoded and encoded.
type doubledBudget struct{ Budget }

func (b doubledBudget) Reserve(sizeBytes int) bool { return b.Budget.Reserve(2 * sizeBytes) }

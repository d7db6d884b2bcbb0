package mvcc

import (
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/storage"
)

// MaxResponseBytes is the size limit of a gRPC message.
const MaxResponseBytes = math.MaxInt32

// UnaccountedBytes is the size up to which a message needs no budget. It is about what any call in progress holds.
const UnaccountedBytes = 16 << 10

// ErrBudgetExceeded ends a read whose Budget refused more memory or work. A client sees it only
// for a budget of MaxResponseBytes.
var ErrBudgetExceeded = status.Error(codes.ResourceExhausted,
	"revstore: range response needs more than 2 GiB of memory: set a limit or use RangeStream")

// Budget limits the memory and the work of one read.
type Budget interface {
	storage.Meter
	// Reserve reports whether the read may hold sizeBytes more.
	Reserve(sizeBytes int) bool
}

// fixedBudget is a Budget that shares nothing with other reads.
type fixedBudget struct{ remainingBytes int }

// NewUnsharedBudget returns a Budget of MaxResponseBytes that permits any work.
func NewUnsharedBudget() Budget { return &fixedBudget{MaxResponseBytes} }

func (*fixedBudget) AddWork(int) error { return nil }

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

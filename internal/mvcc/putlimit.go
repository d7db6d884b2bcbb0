package mvcc

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	// A put is charged for its key keyCopyCount times: in its record, in an index and in a tombstone.
	keyCopyCount     = 3
	putOverheadBytes = 128
)

// ErrPutLimit rejects a command whose puts exceed the put limit. A client sees etcd's error for lack of space.
var ErrPutLimit error = putLimitError{}

type putLimitError struct{}

func (putLimitError) Error() string { return rpctypes.ErrGRPCNoSpace.Error() }

func (putLimitError) Unwrap() error { return rpctypes.ErrGRPCNoSpace }

func (putLimitError) GRPCStatus() *status.Status { return status.Convert(rpctypes.ErrGRPCNoSpace) }

// PutUsage bounds the space that puts take before an alarm can follow them in the log. A command of a few bytes can
// write a large value, and a committed one must be applied whether or not it fits the disk.
type PutUsage struct {
	// ChargedBytes is the uncompressed size of all puts since the first limit was set.
	ChargedBytes int64
	// LimitBytes is the bound on ChargedBytes. Zero means none.
	LimitBytes int64
}

// GetPutUsage returns the applied usage and limit.
func (s *Store) GetPutUsage() PutUsage { return s.getSummary().putUsage }

// EncodePutLimit returns a command that sets PutUsage.LimitBytes. It requires cluster version 2, and has no response.
func EncodePutLimit(limitBytes int64) []byte {
	return encodeCommand(kindPutLimit, wrapperspb.Int64(limitBytes))
}

func (a *applier) applyPutLimit(request *wrapperspb.Int64Value) (any, error) {
	a.putUsage.LimitBytes = request.Value
	a.hash = mixHash(a.hash, int64(kindPutLimit), a.putUsage.LimitBytes, a.putUsage.ChargedBytes)
	return nil, nil
}

func computePutBytes(key []byte, valueBytes int) int64 {
	return int64(keyCopyCount*len(key) + valueBytes + putOverheadBytes)
}

// chargePuts accounts for all puts of a command before it writes anything, or returns ErrPutLimit.
func (u *PutUsage) chargePuts(putBytes int64) error {
	switch {
	case u.LimitBytes == 0 || putBytes == 0:
	case u.ChargedBytes+putBytes > u.LimitBytes:
		return ErrPutLimit
	default:
		u.ChargedBytes += putBytes
	}
	return nil
}

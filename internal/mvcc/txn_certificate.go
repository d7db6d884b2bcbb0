package mvcc

import (
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// txnCertificateField follows the TxnRequest of a kindDeltaTxn command whose proposer has expanded the delta and found
// the expected hash. The certificate is a hash of the payload and of the base that the proposer used. A member that
// computes the same one from the hash of its own base would get the same result, so it need not rebuild either value.
// Any other member expands the delta, so a certificate never changes the result of a command.
const txnCertificateField = 15

const maxCertificateBytes = 1 + binary.MaxVarintLen64

func computeCertificate(payload []byte, baseHash uint64) uint64 {
	return xxh3.HashSeed(payload, baseHash)
}

var expansionBuffers = sync.Pool{New: func() any { return new([maxDeltaValueBytes]byte) }}

// appendCertificate appends the certificate of payload to its command, unless the delta does not yield its hash from base.
func appendCertificate(command, payload, base []byte) []byte {
	buffer := expansionBuffers.Get().(*[maxDeltaValueBytes]byte)
	defer expansionBuffers.Put(buffer)
	_, err := expandDeltaInto(buffer[:], payload, base)
	if err != nil {
		return command
	}
	return protofield.AppendInteger(command, txnCertificateField, int64(computeCertificate(payload, xxh3.Hash(base))))
}

// CertifyTxn adds a certificate to checked.Command if that has a valid delta against the key's current version. It
// rejects a delta against a base above maxDeltaValueBytes like a wrong one, so its sender repeats the write in full.
func (s *Store) CertifyTxn(checked *CheckedTxn) error {
	if s.isFollower || commandKind(checked.Command[0]) != kindDeltaTxn {
		return nil
	}
	put, baseRevision := findGuardedPut(checked.Request)
	base, isCurrent := s.loadBase(put.Key, baseRevision)
	if isCurrent && len(base) > maxDeltaValueBytes {
		return rpctypes.ErrGRPCCorrupt
	}
	if isCurrent {
		checked.Command = appendCertificate(checked.Command, put.Value, base)
	}
	return nil
}

// GetOmittedValueCount returns the number of puts that were applied without rebuilding a value.
func (s *Store) GetOmittedValueCount() int64 { return s.omittedValueCount.Load() }

// omitValues implements storage.PrefetchQuery.OmitValues.
func (p *txnPrefetcher) omitValues(index int, modRevision kv.Revision, valueHash uint64) bool {
	op, guards := p.puts[index].op, p.puts[index].compares
	if op == nil || !op.isDelta || op.withPrevious || len(op.value) <= deltaHeaderBytes || len(guards) != 1 ||
		guards[0].target != pb.Compare_MOD || kv.Revision(guards[0].integer) != modRevision ||
		p.observer != nil && p.observer.NeedsValues(op.key) || op.certificate != computeCertificate(op.value, valueHash) {
		return false
	}
	op.predicted = putValue{valueDelta: op.value[deltaHeaderBytes:], hash: binary.LittleEndian.Uint64(op.value[4:])}
	op.predictedFrom, op.omitsValues = modRevision, true
	return true
}

// omitsValues reports whether neither the comparison nor the success branch needs a value.
func (t *txn) omitsValues() bool { return len(t.success) == 1 && t.success[0].omitsValues }

package segment

import (
	"cmp"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// sizeScan is one call of ScanSizes. It reads two cache lines of most records, where a checksum would take them all.
type sizeScan struct {
	*reader
	revision kv.Revision
	visit    func(version *kv.KeyValue, valueBytes int) bool
	// addresses are the heads that have not been visited.
	addresses []record.Address
	version   kv.KeyValue
	err       error
}

// ScanSizes implements storage.SizeScanner.
func (r *reader) ScanSizes(keys kv.Range, revision kv.Revision, visit func(version *kv.KeyValue, valueBytes int) bool) error {
	err := r.checkRevision(revision)
	if err != nil {
		return err
	}
	scan := sizeScan{reader: r, revision: revision, visit: visit, addresses: make([]record.Address, 0, touchCount)}
	return r.engine.runRead(func() error {
		r.keys.ScanHeads(keys, revision, func(head index.Head) bool {
			scan.addresses = append(scan.addresses, head.Address)
			return len(scan.addresses) < touchCount || scan.visitAddresses()
		})
		scan.visitAddresses()
		return scan.err
	})
}

// visitAddresses empties s.addresses.
func (s *sizeScan) visitAddresses() (shouldContinue bool) {
	var frames [touchCount][]byte
	var put record.Record
	addresses := s.addresses
	s.addresses = addresses[:0]
	s.files.touchHeaders(addresses, &frames)
	for position, address := range addresses {
		isFound := s.peekRecord(address, frames[position], &put) && put.Revision <= s.revision
		if !isFound {
			isFound, s.err = s.files.findVersion(address, s.revision, &put)
		}
		if s.err != nil || isFound && put.IsPut() && !s.visitPut(&put) {
			return false
		}
	}
	s.err = cmp.Or(s.err, s.addWork(len(addresses)*recordWork))
	return s.err == nil
}

// peekRecord decodes a result of findMappedFrame without verifying it, and reports whether that succeeded.
func (s *sizeScan) peekRecord(address record.Address, frame []byte, output *record.Record) bool {
	bodyOffset, frameBytes := record.MeasureFrame(frame)
	if frameBytes == 0 || frameBytes > len(frame) {
		return false
	}
	file := s.files.files[s.files.findFile(address)]
	return output.DecodeBody(frame[bodyOffset:frameBytes], address, &file.dictionary.Dictionary) == nil
}

func (s *sizeScan) visitPut(put *record.Record) bool {
	key := put.AppendKey(s.version.Key[:0])
	s.version = describeVersion(put)
	s.version.Key = key
	return s.visit(&s.version, put.ValueBytes)
}

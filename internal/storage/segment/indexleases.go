package segment

import (
	"encoding/binary"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// leaseCursor reads the leases of an index file. The keys that have not changed since are in the same order in any
// later index, so it finds their leases in one pass, without a random read for each.
type leaseCursor struct {
	file *storedFile
	// end is the address from which records are newer than the file.
	end record.Address
	// frameOffsets starts at the next block of keys. entries is the rest of the last frame of leases.
	frameOffsets []int64
	entries      record.Decoder
}

func newLeaseCursor(file *storedFile, info *indexFileInfo) leaseCursor {
	if !info.HasLeases {
		return leaseCursor{}
	}
	return leaseCursor{file: file, end: info.Log.End, frameOffsets: info.blockOffsets}
}

// findLease returns the lease of the record at address, or zero if the file lacks it. The calls are in key order.
func (c *leaseCursor) findLease(address record.Address) (kv.LeaseID, error) {
	for address < c.end {
		switch {
		case c.entries.GetRemainingBytes() > 0:
			entryAddress, lease := record.Address(c.entries.ReadUvarint()), kv.LeaseID(c.entries.ReadInt64())
			if err := c.entries.GetError(); err != nil || entryAddress == address {
				return lease, err
			}
		case len(c.frameOffsets) < 2:
			return 0, nil
		default:
			body, _, err := c.file.readFrameBody(c.frameOffsets[1], uint32(c.frameOffsets[1]))
			if err != nil {
				return 0, err
			}
			c.frameOffsets, c.entries = c.frameOffsets[2:], record.NewDecoder(body)
		}
	}
	return 0, nil
}

// leaseEncoder builds the frames that a leaseCursor reads.
type leaseEncoder struct {
	files    *fileSet
	previous leaseCursor
	body     []byte
}

// addRecord adds the put at address, which has a lease. The calls are in key order.
func (e *leaseEncoder) addRecord(address record.Address) error {
	lease, err := e.previous.findLease(address)
	if err == nil && lease == 0 {
		var put record.Record
		err = e.files.readRecord(address, &put)
		lease = put.Lease
	}
	e.body = binary.LittleEndian.AppendUint64(binary.AppendUvarint(e.body, uint64(address)), uint64(lease))
	return err
}

// finishBlock returns a body that is valid until the next call of addRecord.
func (e *leaseEncoder) finishBlock() (body []byte) {
	body, e.body = e.body, e.body[:0]
	return body
}

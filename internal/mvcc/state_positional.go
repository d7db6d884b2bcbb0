package mvcc

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// This file is the state format of cluster versions 1 to 4, and must not change. New fields go into state.proto.

// typicalLeaseBytes is the encoded size of a lease with a generated id.
const typicalLeaseBytes = 28

func appendPositionalState(buffer []byte, s *state, leases lease.Snapshot) []byte {
	records := make([]lease.Record, 0, leases.CountRecords())
	for record := range leases.IterateRecords() {
		records = append(records, *record)
	}
	codec := stateCodec{isEncoding: true, data: slices.Grow(buffer, len(records)*typicalLeaseBytes)}
	codec.codeState(s, &records)
	return codec.data
}

func decodePositionalState(data []byte, s *state) ([]lease.Record, error) {
	var leases []lease.Record
	codec := stateCodec{data: data}
	codec.codeState(s, &leases)
	if codec.isMalformed || len(codec.data) != 0 {
		return nil, fmt.Errorf("state of %d bytes is malformed: %w", len(data), storage.ErrCorrupt)
	}
	return leases, nil
}

// stateCodec encodes or decodes a sequence of varints, so that one function defines the layout for both.
type stateCodec struct {
	isEncoding  bool
	data        []byte
	isMalformed bool
}

func (c *stateCodec) codeState(s *state, leases *[]lease.Record) {
	codeIntegers(c, &s.revision, &s.purgeRevision, &s.window.oldestRevision, &s.window.baseRevision,
		&s.window.compactRevision, &s.window.jumpRevision)
	codeIntegers(c, &s.now, &s.lastElapsed, &s.policy.Retention)
	codeIntegers(c, &s.policy.QuotaBytes, &s.commitUnixNanos)
	codeIntegers(c, &s.purgeIndex, &s.hash)
	codeList(c, &s.alarms, func(alarm *Alarm) {
		codeIntegers(c, &alarm.MemberID)
		codeIntegers(c, &alarm.Type)
	})
	codeList(c, &s.marks, func(mark *timeMark) {
		codeIntegers(c, &mark.time)
		codeIntegers(c, &mark.revision)
	})
	codeList(c, leases, func(element *lease.Record) {
		codeIntegers(c, &element.ID)
		codeIntegers(c, &element.TTLSeconds)
		codeIntegers(c, &element.Deadline)
		if s.clusterVersion >= clusterversion.V2 {
			codeIntegers(c, &element.Sequence)
		}
		if s.clusterVersion >= clusterversion.V3 {
			codeIntegers(c, &element.GrantRevision)
		}
	})
	if s.clusterVersion >= clusterversion.V2 {
		codeIntegers(c, &s.leaseSequence, &s.putUsage.ChargedBytes, &s.putUsage.LimitBytes)
		codeIntegers(c, &s.migration.Phase)
		codeIntegers(c, &s.migration.Epoch)
		codeIntegers(c, &s.migration.ClusterID)
		codeList(c, &s.migration.Endpoints, func(character *byte) { codeIntegers(c, character) })
		c.codeBoolean(&s.policy.HidesCompacted)
	}
	if s.clusterVersion >= clusterversion.V3 {
		codeIntegers(c, &s.revisionOffset, &s.migration.CutoverRevision)
		codeIntegers(c, &s.migration.OwnerID)
		codeIntegers(c, &s.clusterStartUnixNanos)
	}
}

func codeIntegers[T ~uint8 | ~uint32 | ~int32 | ~int64 | ~uint64](c *stateCodec, values ...*T) {
	for _, value := range values {
		if c.isEncoding {
			c.data = binary.AppendVarint(c.data, int64(*value))
			continue
		}
		decoded, size := binary.Varint(c.data)
		if size <= 0 {
			c.isMalformed = true
			return
		}
		*value, c.data = T(decoded), c.data[size:]
	}
}

func (c *stateCodec) codeBoolean(value *bool) {
	var encoded int64
	if *value {
		encoded = 1
	}
	codeIntegers(c, &encoded)
	*value = encoded != 0
}

func codeList[T any](c *stateCodec, list *[]T, codeElement func(*T)) {
	count := int64(len(*list))
	codeIntegers(c, &count)
	if !c.isEncoding {
		if count < 0 || count > int64(len(c.data)) {
			c.isMalformed = true
			return
		}
		*list = make([]T, count)
	}
	for i := range *list {
		codeElement(&(*list)[i])
	}
}

package mvcc

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/mvcc/mvccpb"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// stateLeasesField is the number of State.leases.
const stateLeasesField = 6

// leaseColumn is a packed field of mvccpb.Leases.
type leaseColumn struct {
	number   protowire.Number
	isFixed  bool
	getValue func(*lease.Record) int64
}

var leaseColumns = [...]leaseColumn{
	{2, true, func(r *lease.Record) int64 { return int64(r.ID) }},
	{3, false, func(r *lease.Record) int64 { return r.TTLSeconds }},
	{4, true, func(r *lease.Record) int64 { return int64(r.Deadline) }},
	{5, false, func(r *lease.Record) int64 { return r.Sequence }},
	{6, false, func(r *lease.Record) int64 { return int64(r.GrantRevision) }},
}

func (c leaseColumn) measureValues(leases lease.Snapshot) (sizeBytes int) {
	if c.isFixed {
		return leases.CountRecords() * protowire.SizeFixed64()
	}
	for record := range leases.IterateRecords() {
		sizeBytes += protowire.SizeVarint(uint64(c.getValue(record)))
	}
	return sizeBytes
}

// appendLeaseColumns appends a second State.leases, which a decoder merges into the first. Building the message
// instead would triple the memory that each checkpoint allocates.
func appendLeaseColumns(buffer []byte, leases lease.Snapshot) []byte {
	if leases.CountRecords() == 0 {
		return buffer
	}
	var columnSizes [len(leaseColumns)]int
	messageBytes := 0
	for index, column := range leaseColumns {
		columnSizes[index] = column.measureValues(leases)
		messageBytes += protowire.SizeTag(column.number) + protowire.SizeBytes(columnSizes[index])
	}
	appendHeader := func(number protowire.Number, sizeBytes int) {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(sizeBytes))
	}
	appendHeader(stateLeasesField, messageBytes)
	buffer = slices.Grow(buffer, messageBytes)
	for index, column := range leaseColumns {
		appendHeader(column.number, columnSizes[index])
		appendValue := protowire.AppendVarint
		if column.isFixed {
			appendValue = protowire.AppendFixed64
		}
		for record := range leases.IterateRecords() {
			buffer = appendValue(buffer, uint64(column.getValue(record)))
		}
	}
	return buffer
}

func (s *state) decodeLeases(columns *mvccpb.Leases) ([]lease.Record, error) {
	s.leaseSequence = columns.GetSequence()
	leases := make([]lease.Record, len(columns.GetIds()))
	for _, column := range [][]int64{
		columns.GetTtlSeconds(), columns.GetDeadlineNanos(), columns.GetPendingSequences(), columns.GetGrantRevisions(),
	} {
		if len(column) != len(leases) {
			return nil, fmt.Errorf("state has %d lease ids, but a column of %d elements: %w",
				len(leases), len(column), storage.ErrCorrupt)
		}
	}
	for i, id := range columns.GetIds() {
		leases[i] = lease.Record{
			ID:            kv.LeaseID(id),
			TTLSeconds:    columns.TtlSeconds[i],
			GrantRevision: kv.Revision(columns.GrantRevisions[i]),
		}
		leases[i].Deadline, leases[i].Sequence = time.Duration(columns.DeadlineNanos[i]), columns.PendingSequences[i]
	}
	return leases, nil
}

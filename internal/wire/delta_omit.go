package wire

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

// minOmittedValueBytes is the size from which a value repays the request with which a client reads it.
const minOmittedValueBytes = 2 << 10

// OmitEventValues replaces each encoded deltapb.Event with a large uncompressed value by a copy without that. It returns
// deltapb.SubscribeResponse.OmittedValueSizes.
func OmitEventValues(events [][]byte) (valueSizes []uint32) {
	for index, event := range events {
		if len(event) < minOmittedValueBytes {
			continue
		}
		reader := protofield.Reader{Remaining: event}
		for field := event; reader.ReadField(); field = reader.Remaining {
			if reader.Number == deltaFieldValue && len(reader.Bytes) >= minOmittedValueBytes {
				events[index] = slices.Concat(event[:len(event)-len(field)], reader.Remaining)
				valueSizes = append(append(valueSizes, make([]uint32, index-len(valueSizes))...), uint32(len(reader.Bytes)))
				break
			}
		}
	}
	return valueSizes
}

// AddEventValue returns a copy of an event of OmitEventValues with its value.
func AddEventValue(event, value []byte) []byte {
	return append(appendLength(slices.Clip(event), deltaFieldValue, len(value)), value...)
}

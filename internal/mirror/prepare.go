package mirror

import (
	"math"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// MaxPreparedCount is the number of prepared responses that the memory budget allows at a time.
const MaxPreparedCount = 4

// PreparedResponse is the result of PrepareResponse. It can be applied once.
type PreparedResponse struct {
	*deltapb.SubscribeResponse
	// events has an element for each of Events, unless err is set.
	events []*wire.DeltaEvent
	err    error
	keys   map[*mirror]storage.PreparedKeys
}

// PrepareResponse parses the events of response, and builds and encodes the values of held keys. It changes nothing,
// and may run while earlier responses are applied: ApplyResponse repeats the work for keys that have changed since.
func (c *Cache) PrepareResponse(response *deltapb.SubscribeResponse) *PreparedResponse {
	prepared := &PreparedResponse{SubscribeResponse: response}
	prepared.events, prepared.err = parseEvents(response.Events)
	set, heldEvents := c.mirrors.Load(), map[*mirror][]*wire.DeltaEvent{}
	for _, received := range prepared.events {
		holder := set.findMirror(received.Key)
		if holder != nil {
			heldEvents[holder] = append(heldEvents[holder], received)
		}
	}
	prepared.keys = make(map[*mirror]storage.PreparedKeys, len(heldEvents))
	for _, holder := range set.mirrors {
		if len(heldEvents[holder]) > 0 {
			prepared.keys[holder] = holder.prepareEvents(heldEvents[holder], c.getMaxPreparedBytes()/len(heldEvents))
		}
	}
	return prepared
}

func (c *Cache) getMaxPreparedBytes() int {
	return c.config.Memory.GetBytes(membudget.PreparedEntries) / MaxPreparedCount
}

func parseEvents(encodedEvents [][]byte) (events []*wire.DeltaEvent, err error) {
	events = make([]*wire.DeltaEvent, len(encodedEvents))
	for index, encoded := range encodedEvents {
		events[index], err = wire.ParseDeltaEvent(encoded)
		if err != nil {
			return nil, err
		}
	}
	return events, nil
}

// prepareEvents returns nil if m is being dropped.
func (m *mirror) prepareEvents(events []*wire.DeltaEvent, maxValueBytes int) storage.PreparedKeys {
	view := m.acquireView(math.MaxInt64)
	if view == nil {
		return nil
	}
	defer view.Release()
	return view.(storage.KeyPreparer).PrepareKeys(newPrefetchQuery(events), maxValueBytes)
}

func newPrefetchQuery(events []*wire.DeltaEvent) storage.PrefetchQuery {
	keys := make([][]byte, len(events))
	for index, received := range events {
		keys[index] = received.Key
	}
	predictPut := func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
		event := events[index].PrepareEvent(current)
		return event.Current.Value, event.Delta
	}
	return storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: predictPut}
}

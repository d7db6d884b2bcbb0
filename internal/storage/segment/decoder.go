package segment

import (
	"fmt"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// maxPrefetchedValueBytes is the part of a value after which the processor's own prefetcher keeps up with a copy.
const maxPrefetchedValueBytes = 4 << 10

// deltaChain is the way from a base to the value of one record.
type deltaChain struct {
	// deltas are in order from the newest to the one against base.
	deltas           []pendingDelta
	base             []byte
	isDictionaryBase bool
	// next is the record that must still be read, or the zero value once base is known.
	next recordLocation
}

type pendingDelta struct {
	payload    []byte
	valueBytes int
}

// valueDecoder holds the buffers for rebuilding the values of up to prefetchGroupSize records.
type valueDecoder struct {
	chains  [prefetchGroupSize]deltaChain
	buffers [2][]byte
}

var valueDecoders = sync.Pool{New: func() any { return new(valueDecoder) }}

// resetChains drops the references of the first chainCount chains.
func (d *valueDecoder) resetChains(chainCount int) {
	for index := range chainCount {
		chain := &d.chains[index]
		clear(chain.deltas)
		*chain = deltaChain{deltas: chain.deltas[:0]}
	}
}

// decodeValue writes the value of put to output, whose length is put.ValueBytes. cache can be nil.
func (s *fileSet) decodeValue(put *record.Record, output []byte, cache *valueCache) error {
	decoder := valueDecoders.Get().(*valueDecoder)
	defer func() {
		decoder.resetChains(1)
		valueDecoders.Put(decoder)
	}()
	chain := &decoder.chains[0]
	err := s.extendChain(chain, put, cache)
	if err == nil {
		err = s.completeChains(decoder.chains[:1], cache)
	}
	if err != nil {
		return err
	}
	chain.prefetchBase()
	return decoder.applyChain(chain, output, put.Address)
}

// extendChain adds current, which is the first record of chain or chain.next. cache can be nil.
func (s *fileSet) extendChain(chain *deltaChain, current *record.Record, cache *valueCache) (err error) {
	chain.next = recordLocation{}
	if current.Encoding == record.Raw {
		chain.base = current.Payload
		return nil
	}
	if chain.base = cache.getValue(current.Address); chain.base != nil {
		return nil
	}
	chain.deltas = append(chain.deltas, pendingDelta{payload: current.Payload, valueBytes: current.ValueBytes})
	if current.Encoding == record.FromDictionary {
		chain.base, chain.isDictionaryBase = current.Dictionary.Values, true
		return nil
	}
	chain.next, err = s.prefetchRecord(current.PreviousAddress)
	return err
}

// completeChains reads the remaining records of chains, one of each in turn, so that their cache misses overlap.
func (s *fileSet) completeChains(chains []deltaChain, cache *valueCache) (err error) {
	var current record.Record
	for hasRead := true; hasRead; {
		hasRead = false
		for index := range chains {
			chain := &chains[index]
			if chain.next.file == nil {
				continue
			}
			if err = chain.next.readRecord(&current); err == nil {
				err = s.extendChain(chain, &current, cache)
			}
			if err != nil {
				return err
			}
			hasRead = true
		}
	}
	return nil
}

// prefetchBase prefetches what applyChain reads of the base of a complete chain.
func (c *deltaChain) prefetchBase() {
	if c.isDictionaryBase {
		delta.PrefetchSources(c.base, c.deltas[len(c.deltas)-1].payload)
	} else {
		cpucache.PrefetchBytes(c.base, maxPrefetchedValueBytes)
	}
}

// applyChain writes the value of the record at address, whose complete chain this is, to output.
func (d *valueDecoder) applyChain(chain *deltaChain, output []byte, address record.Address) error {
	base := chain.base
	if len(chain.deltas) == 0 {
		copy(output, base)
	}
	for position, step := range slices.Backward(chain.deltas) {
		target := output
		if position > 0 {
			buffer := &d.buffers[position%2]
			*buffer = slices.Grow((*buffer)[:0], step.valueBytes)
			target = (*buffer)[:step.valueBytes]
		}
		if err := applyDelta(target, base, step.payload, address); err != nil {
			return err
		}
		base = target
	}
	return nil
}

func applyDelta(target, base, payload []byte, address record.Address) error {
	if err := delta.Apply(target, base, payload); err != nil {
		return fmt.Errorf("decode value at address %d: %w: %w", address, err, storage.ErrCorrupt)
	}
	return nil
}

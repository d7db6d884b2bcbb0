package load

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// pageVerifier decodes and verifies one RangeResponse of a list frame by frame, while its bytes are in the processor's cache.
type pageVerifier struct {
	keyspace dataset.Keyspace
	// The next pair must have a key in [nextKey, rangeEnd).
	nextKey, rangeEnd []byte

	state            result.State
	pairCount, count int64
	hasMore          bool
	// err is the error of the first invalid pair.
	err error
}

// consumeFields implements rpc.Consumer. It leaves a field that is incomplete or malformed.
func (p *pageVerifier) consumeFields(data []byte) (consumedBytes int) {
	fields := protofield.Reader{Remaining: data}
	for fields.ReadField() {
		switch fields.Number {
		case 2:
			if p.err == nil {
				p.err = p.verifyPair(fields.Bytes)
			}
		case 3:
			p.hasMore = fields.Integer != 0
		case 4:
			p.count = fields.Integer
		}
	}
	return len(data) - len(fields.Remaining)
}

func (p *pageVerifier) verifyPair(encoded []byte) error {
	var kv keyValue
	if err := kv.decode(encoded); err != nil {
		return err
	}
	if bytes.Compare(kv.key, p.nextKey) < 0 || bytes.Compare(kv.key, p.rangeEnd) >= 0 {
		return result.NewWrongAnswer("key %q is outside the remaining range [%q, %q)", kv.key, p.nextKey, p.rangeEnd)
	}
	p.pairCount++
	p.nextKey = append(append(p.nextKey[:0], kv.key...), 0)
	version, _, err := kv.verifyTrailer()
	_, class := p.keyspace.ParseKey(kv.key)
	p.state.Add(getState(kv.key, class, version.hash))
	return err
}

// verifyEnd checks the complete page. remainder is what consumeFields left, and expectedCount is negative for a first page.
func (p *pageVerifier) verifyEnd(remainder []byte, limit, expectedCount int64) error {
	switch {
	case p.err != nil:
		return p.err
	case len(remainder) > 0:
		return result.NewWrongAnswer("the page before key %q ends with %d malformed bytes", p.nextKey, len(remainder))
	case expectedCount >= 0 && p.count != expectedCount || p.pairCount != min(p.count, limit) || p.hasMore != (p.count > p.pairCount):
		return result.NewWrongAnswer("the page before key %q has %d pairs, count %d and more=%t; the previous page left %d keys",
			p.nextKey, p.pairCount, p.count, p.hasMore, expectedCount)
	default:
		return nil
	}
}

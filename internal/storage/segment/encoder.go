package segment

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// maxDeltaDepth bounds the number of deltas between a version and a value that does not depend on its key's past.
	maxDeltaDepth = 15
	// Templates are stored uncompressed, so these limits bound the space that they take in a file and in memory.
	minTemplateBytes = 64
	maxTemplateBytes = 32 << 10
	maxTemplateCount = 512
)

// valueEncoder chooses the encodings of the values of one file. Its state is a function of the records in that file.
type valueEncoder struct {
	codec   delta.Encoder
	payload []byte
	// templates holds the file's first suitable value of each key class.
	templates map[string]template
}

type template struct {
	address record.Address
	value   []byte
}

// getKeyClass returns the prefix that the keys of one Kubernetes resource share: "/registry/pods/", or
// "/registry/example.com/routes/" for a resource in an API group.
func getKeyClass(key []byte) []byte {
	classBytes := 0
	for slashCount := 1; ; slashCount++ {
		length := bytes.IndexByte(key[classBytes:], '/')
		if length < 0 {
			return key[:classBytes]
		}
		isGroup := slashCount == 3 && bytes.IndexByte(key[classBytes:classBytes+length], '.') >= 0
		classBytes += length + 1
		if slashCount >= 3 && !isGroup {
			return key[:classBytes]
		}
	}
}

// encodeChange stores value in put as a delta against previousValue, if that saves at least half of it.
func (e *valueEncoder) encodeChange(put *record.Record, previousValue, value []byte) (isEncoded bool) {
	e.payload = e.codec.Encode(e.payload[:0], previousValue, value)
	put.Encoding, put.Payload, put.ValueBytes = record.FromPrevious, e.payload, len(value)
	return len(e.payload) < len(value)/2
}

// encodeValue stores value in put without a dependency outside the file. put.Payload is valid until the next call.
func (e *valueEncoder) encodeValue(put *record.Record, value []byte) {
	put.Encoding, put.Payload, put.ValueBytes, put.TemplateAddress = record.Raw, value, len(value), 0
	base, hasTemplate := e.templates[string(getKeyClass(put.Key))]
	if !hasTemplate && len(e.templates) < maxTemplateCount && len(value) >= minTemplateBytes && len(value) <= maxTemplateBytes {
		put.Encoding = record.Template
		e.trackTemplate(put)
		return
	}
	e.payload = e.codec.Encode(e.payload[:0], base.value, value)
	if len(e.payload) >= len(value)-len(value)/16 {
		return
	}
	put.Encoding, put.Payload = record.Compressed, e.payload
	if hasTemplate {
		put.Encoding, put.TemplateAddress = record.FromTemplate, base.address
	}
}

// trackTemplate remembers stored, if it is a template.
func (e *valueEncoder) trackTemplate(stored *record.Record) {
	if stored.Encoding != record.Template {
		return
	}
	if e.templates == nil {
		e.templates = make(map[string]template)
	}
	e.templates[string(getKeyClass(stored.Key))] = template{address: stored.Address, value: bytes.Clone(stored.Payload)}
}

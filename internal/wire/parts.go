package wire

import (
	"iter"

	"google.golang.org/grpc/mem"
)

// EventParts supplies the encoded events of a response that is too large to hold in memory.
type EventParts struct {
	SizeBytes int
	// AllowFragment permits sending each part as a fragment. Otherwise all parts must form one message.
	AllowFragment bool
	// ReadPart returns the next whole events, and may wait for storage. Its results add up to exactly SizeBytes.
	ReadPart func() ([]byte, error)
}

// ReadFragments yields one fragment for each of r.Parts, and ends after an error. It consumes the parts.
func (r *WatchResponse) ReadFragments() iter.Seq2[*WatchResponse, error] {
	return func(yield func(*WatchResponse, error) bool) {
		for remainingBytes := r.Parts.SizeBytes; remainingBytes > 0; {
			part, err := r.Parts.ReadPart()
			if err != nil {
				yield(nil, err)
				return
			}
			remainingBytes -= len(part)
			events := mem.BufferSlice{mem.SliceBuffer(part)}
			if !yield(&WatchResponse{Revision: r.Revision, WatchID: r.WatchID, Fragment: remainingBytes > 0, Events: events}, nil) {
				return
			}
		}
	}
}

// LoadParts moves the events of r.Parts, if it is set, into r.Events.
func (r *WatchResponse) LoadParts() error {
	if r.Parts == nil {
		return nil
	}
	for fragment, err := range r.ReadFragments() {
		if err != nil {
			return err
		}
		r.Events = append(r.Events, fragment.Events...)
	}
	r.Parts = nil
	return nil
}

package record

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// Address is the position of a record in the log of all records ever appended. It does not change when the record
// moves to another file. Zero means no record.
type Address uint64

// FirstAddress is the address of the first record of a store.
const FirstAddress Address = 1

// Kind says what a record does to its key.
type Kind uint8

// The kinds of records.
const (
	Create        Kind = iota // A put of a key that was not live.
	Update                    // A put of a live key.
	Delete                    // A tombstone.
	EmptyRevision             // The header of a revision without events. It has no key.
)

// Encoding says how Payload represents the value.
type Encoding uint8

// The encodings of values.
const (
	Raw            Encoding = iota // The value itself.
	FromDictionary                 // A delta against Dictionary.Values.
	FromPrevious                   // A delta against the value of the record at PreviousAddress.
)

const (
	kindMask         = 0b11
	encodingShift    = 2
	encodingMask     = 0b11
	hasLeaseFlag     = 1 << 4
	isRestoredFlag   = 1 << 5
	hasKeyPrefixFlag = 1 << 6
	maxMetadataBytes = 16 * binary.MaxVarintLen64
)

// skipIntervals are the sequence number intervals of the levels of Record.SkipAddresses.
var skipIntervals = [...]uint64{64, 64 * 64}

// Record is one stored event. Its links all point to lower addresses.
type Record struct {
	kv.RevisionHeader
	Address  Address
	Kind     Kind
	Encoding Encoding
	// Dictionary is that of the record's file. The key is the first keyPrefixBytes of Dictionary.Keys[keyNumber],
	// followed by keySuffix.
	Dictionary                *Dictionary
	keyNumber, keyPrefixBytes uint64
	keySuffix                 []byte

	// Sequence is the number of earlier records in the key's chain, which spans deletions.
	Sequence        uint64
	PreviousAddress Address
	// SkipAddresses holds, per level, the newest earlier record whose Sequence is a positive multiple of the
	// level's interval. They make a search of a long chain fast.
	SkipAddresses [len(skipIntervals)]Address

	// The remaining fields are set only in puts.
	CreateRevision kv.Revision
	Version        int64
	Lease          kv.LeaseID
	// DeltaDepth is the number of consecutive FromPrevious records that end here, without those that were at or below
	// the base revision when the record was appended.
	DeltaDepth uint64
	ValueBytes int
	Payload    []byte
}

// IsPut reports whether the key is live in this record.
func (r *Record) IsPut() bool { return r.Kind <= Update }

// SetKey sets the record's dictionary and its key, which it retains.
func (r *Record) SetKey(key []byte, dictionary *Dictionary) {
	number, prefixBytes := dictionary.findKeyPrefix(key)
	r.Dictionary, r.keyNumber, r.keyPrefixBytes, r.keySuffix = dictionary, uint64(number), uint64(prefixBytes), key[prefixBytes:]
}

// ReuseKeyPrefix is SetKey with the dictionary of previous, which is a record of the same key. It needs no search.
func (r *Record) ReuseKeyPrefix(key []byte, previous *Record) {
	r.Dictionary, r.keyNumber, r.keyPrefixBytes = previous.Dictionary, previous.keyNumber, previous.keyPrefixBytes
	r.keySuffix = key[r.keyPrefixBytes:]
}

// GetKeyBytes returns the length of the key.
func (r *Record) GetKeyBytes() int { return int(r.keyPrefixBytes) + len(r.keySuffix) }

// AppendKey appends the key to output.
func (r *Record) AppendKey(output []byte) []byte {
	if r.keyPrefixBytes > 0 {
		output = append(output, r.Dictionary.Keys[r.keyNumber][:r.keyPrefixBytes]...)
	}
	return append(output, r.keySuffix...)
}

// LinkTo makes the record the successor of previous in its key's chain.
func (r *Record) LinkTo(previous *Record) {
	r.Sequence, r.PreviousAddress, r.SkipAddresses = previous.Sequence+1, previous.Address, previous.SkipAddresses
	for level, interval := range skipIntervals {
		if previous.Sequence > 0 && previous.Sequence%interval == 0 {
			r.SkipAddresses[level] = previous.Address
		}
	}
}

// AppendTo appends the record's frame to output.
func (r *Record) AppendTo(output []byte) []byte {
	flags := byte(r.Kind) | byte(r.Encoding)<<encodingShift
	metadata := make([]byte, 1, maxMetadataBytes)
	metadata = binary.AppendUvarint(metadata, uint64(r.Revision))
	metadata = binary.LittleEndian.AppendUint64(metadata, uint64(r.CommitUnixNanos))
	if r.RestoredFrom != 0 {
		flags |= isRestoredFlag
		metadata = binary.AppendUvarint(metadata, uint64(r.RestoredFrom))
	}
	metadata = binary.AppendUvarint(metadata, r.Sequence)
	if r.Sequence > 0 {
		metadata = binary.AppendUvarint(metadata, uint64(r.Address-r.PreviousAddress))
	}
	for level, interval := range skipIntervals {
		if r.Sequence > interval {
			metadata = binary.AppendUvarint(metadata, uint64(r.Address-r.SkipAddresses[level]))
		}
	}
	if r.IsPut() {
		metadata = binary.AppendUvarint(metadata, uint64(r.Revision-r.CreateRevision))
		metadata = binary.AppendUvarint(metadata, uint64(r.Version))
		if r.Lease != 0 {
			flags |= hasLeaseFlag
			metadata = binary.LittleEndian.AppendUint64(metadata, uint64(r.Lease))
		}
		metadata = binary.AppendUvarint(metadata, r.DeltaDepth)
		metadata = binary.AppendUvarint(metadata, uint64(r.ValueBytes))
	}
	if r.keyPrefixBytes > 0 {
		flags |= hasKeyPrefixFlag
		metadata = binary.AppendUvarint(binary.AppendUvarint(metadata, r.keyNumber), r.keyPrefixBytes)
	}
	metadata = binary.AppendUvarint(metadata, uint64(len(r.keySuffix)))
	metadata[0] = flags
	return AppendFrame(output, uint32(r.Address), metadata, r.keySuffix, r.Payload)
}

// Decode overwrites r with the record at address, whose frame starts data, and returns the size of the frame.
func (r *Record) Decode(data []byte, address Address, dictionary *Dictionary) (frameBytes int, err error) {
	body, frameBytes, err := DecodeFrame(data, uint32(address))
	if err != nil {
		return 0, err
	}
	return frameBytes, r.DecodeBody(body, 0, address, dictionary)
}

// DecodeBody is Decode for the body of a verified frame, without the last omittedBytes of its payload.
func (r *Record) DecodeBody(body []byte, omittedBytes int, address Address, dictionary *Dictionary) error {
	decoder := NewDecoder(body)
	flags := decoder.ReadUvarint()
	*r = Record{Address: address, Kind: Kind(flags & kindMask), Encoding: Encoding(flags >> encodingShift & encodingMask)}
	r.Dictionary, r.Revision = dictionary, kv.Revision(decoder.ReadUvarint())
	r.CommitUnixNanos = decoder.ReadInt64()
	if flags&isRestoredFlag != 0 {
		r.RestoredFrom = kv.Revision(decoder.ReadUvarint())
	}
	if r.Sequence = decoder.ReadUvarint(); r.Sequence > 0 {
		r.PreviousAddress = decoder.readLink(address)
	}
	for level, interval := range skipIntervals {
		if r.Sequence > interval {
			r.SkipAddresses[level] = decoder.readLink(address)
		}
	}
	var valueBytes uint64
	if r.IsPut() {
		r.CreateRevision = r.Revision - kv.Revision(decoder.ReadUvarint())
		r.Version = int64(decoder.ReadUvarint())
		if flags&hasLeaseFlag != 0 {
			r.Lease = kv.LeaseID(decoder.ReadInt64())
		}
		r.DeltaDepth = decoder.ReadUvarint()
		valueBytes = decoder.ReadUvarint()
	}
	if flags&hasKeyPrefixFlag != 0 {
		r.keyNumber, r.keyPrefixBytes = decoder.ReadUvarint(), decoder.ReadUvarint()
		if r.keyNumber >= uint64(len(dictionary.Keys)) || r.keyPrefixBytes > uint64(len(dictionary.Keys[r.keyNumber])) {
			return fmt.Errorf("dictionary has no key %d of %d bytes: %w", r.keyNumber, r.keyPrefixBytes, storage.ErrCorrupt)
		}
	}
	r.keySuffix = decoder.ReadBytes(decoder.ReadUvarint())
	r.Payload = decoder.ReadBytes(uint64(decoder.GetRemainingBytes()))
	r.ValueBytes = int(valueBytes)
	if r.Encoding > FromPrevious || valueBytes > math.MaxInt32 || (!r.IsPut() && r.Encoding != Raw) ||
		(r.Encoding == Raw && r.ValueBytes != len(r.Payload)+omittedBytes) {
		return fmt.Errorf("record has kind %d, encoding %d, value length %d and payload length %d: %w",
			r.Kind, r.Encoding, valueBytes, len(r.Payload)+omittedBytes, storage.ErrCorrupt)
	}
	return decoder.GetError()
}

// readLink reads an address that is stored as a positive distance below origin.
func (d *Decoder) readLink(origin Address) Address {
	distance := Address(d.ReadUvarint())
	if distance == 0 || distance >= origin {
		d.hasFailed = true
	}
	return origin - distance
}

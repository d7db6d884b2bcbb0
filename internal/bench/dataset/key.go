package dataset

import (
	"bytes"
	"fmt"
	"strconv"
)

const (
	// MaxResourceCount is the number of resources that resourceDigits can name.
	MaxResourceCount = 10000

	// Objects of one application are adjacent in key order and share most of their text.
	applicationObjectCount = 20
	resourceLabel          = "resource-"
	resourceDigits         = 4
	transientMarker        = '~' // Sorts after every preloaded object of the resource.
)

// AllResources selects the whole keyspace where a resource is expected.
const AllResources = -1

// Keyspace names the keys of one data set. Object i belongs to resource i % ResourceCount.
type Keyspace struct {
	Prefix        string // Ends with a slash.
	ResourceCount int
}

// GetRange returns the key range of a resource, or of AllResources.
func (k Keyspace) GetRange(resource int) (key, rangeEnd []byte) {
	key = []byte(k.Prefix)
	if resource != AllResources {
		key = k.GetResourcePrefix(resource)
	}
	return key, GetRangeEnd(key)
}

// GetRangeEnd returns the end of the range of keys with prefix, which ends with a slash.
func GetRangeEnd(prefix []byte) []byte { return append(bytes.Clone(prefix[:len(prefix)-1]), '/'+1) }

// GetResourcePrefix returns the prefix of a resource's keys, with capacity for a whole key.
func (k Keyspace) GetResourcePrefix(resource int) []byte {
	key := append(append(make([]byte, 0, len(k.Prefix)+64), k.Prefix...), resourceLabel...)
	for divisor := MaxResourceCount / 10; divisor > 0; divisor /= 10 {
		key = append(key, byte('0'+resource/divisor%10))
	}
	return append(key, '/')
}

// GetObjectKey returns the key of a preloaded object. Like a pod's, it has generated suffixes.
func (k Keyspace) GetObjectKey(index int) []byte {
	key := append(appendToken(k.GetResourcePrefix(index%k.ResourceCount), k.getApplication(uint64(index)), 10), '/')
	return strconv.AppendInt(append(appendToken(key, ^uint64(index), 8), '-'), int64(index), 10)
}

func (k Keyspace) getApplication(index uint64) uint64 {
	resourceCount := uint64(k.ResourceCount)
	return index/(resourceCount*applicationObjectCount)*resourceCount + index%resourceCount
}

// GetTransientKey returns the key of an object that is written once and then deleted. Such keys are never reused.
func (k Keyspace) GetTransientKey(resource int, id uint64) []byte {
	return fmt.Appendf(k.GetEndKey(resource), "generated/%016x", id)
}

// GetEndKey returns the key whose put tells the watchers of a resource that the run is complete.
func (k Keyspace) GetEndKey(resource int) []byte {
	return append(k.GetResourcePrefix(resource), transientMarker)
}

// GetTransientRange returns the range of a resource's transient keys and end key.
func (k Keyspace) GetTransientRange(resource int) (key, rangeEnd []byte) {
	_, rangeEnd = k.GetRange(resource)
	return k.GetEndKey(resource), rangeEnd
}

// KeyClass says which method of Keyspace produced a key.
type KeyClass int

// The classes of keys.
const (
	ForeignKey KeyClass = iota
	ObjectKey
	TransientKey
	EndKey
)

// ParseKey returns the resource and class of key.
func (k Keyspace) ParseKey(key []byte) (resource int, class KeyClass) {
	offset := len(k.Prefix) + len(resourceLabel)
	if len(key) < offset+resourceDigits+2 || string(key[:len(k.Prefix)]) != k.Prefix {
		return 0, ForeignKey
	}
	for _, digit := range key[offset:][:resourceDigits] {
		resource = resource*10 + int(digit-'0')
	}
	switch name := key[offset+resourceDigits+1:]; {
	case resource >= k.ResourceCount:
		return 0, ForeignKey
	case name[0] != transientMarker:
		return resource, ObjectKey
	case len(name) > 1:
		return resource, TransientKey
	default:
		return resource, EndKey
	}
}

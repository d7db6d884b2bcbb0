// Package cpucache starts to load memory into the processor's cache, so that independent misses overlap.
// A prefetch is a hint: it does not wait, never faults, and does not race with a write. See journal/cache-misses.md.
package cpucache

import "unsafe"

// PrefetchSlice prefetches all elements.
func PrefetchSlice[T any](elements []T) {
	var element T
	prefetchRange(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(element))
}

// PrefetchBytes prefetches the first maxBytes of data at most.
func PrefetchBytes(data []byte, maxBytes int) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxBytes)))
}

// PrefetchValue prefetches *value.
func PrefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

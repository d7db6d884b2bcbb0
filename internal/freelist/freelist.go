// Package freelist recycles large buffers.
//
// A sync.Pool keeps one private item per processor, and the garbage collector counts it as live. A single goroutine
// that moves between 32 processors therefore holds 32 buffers, and raises the heap goal by twice their size.
package freelist

import (
	"sync"
	"weak"
)

// List holds unused items until the next garbage collection. It never holds more items than were in use at the same
// time. The zero value is ready for concurrent use.
type List[T any] struct {
	mutex sync.Mutex
	items []weak.Pointer[T]
}

// TakeItem removes and returns the item that was added last, or a new zero item.
func (l *List[T]) TakeItem() *T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.items) > 0 {
		last := len(l.items) - 1
		item := l.items[last].Value()
		if l.items = l.items[:last]; item != nil {
			return item
		}
	}
	return new(T)
}

// AddItem makes item available to TakeItem. The caller must not use it afterwards.
func (l *List[T]) AddItem(item *T) {
	pointer := weak.Make(item)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, pointer)
}

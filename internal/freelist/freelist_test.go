package freelist_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/freelist"
)

func TestListReturnsItemsThatWereNotCollected(t *testing.T) {
	var list freelist.List[[]byte]
	first, second := new([]byte("first")), new([]byte("second"))
	list.AddItem(first)
	list.AddItem(new([]byte("unreferenced")))
	list.AddItem(second)
	runtime.GC()

	require.Same(t, second, list.TakeItem())
	require.Same(t, first, list.TakeItem())
	require.Empty(t, *list.TakeItem())
}

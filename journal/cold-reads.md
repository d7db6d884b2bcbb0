# A store that exceeds the page cache

## Problem

Each update reads its key's newest record. In a store of four times the memory, about a third of the storm's writes miss the page cache.
Each miss was a page fault, one after the other, and for a small entry inside the apply step. A fault keeps one of Go's processors, and
the collector cannot stop that goroutine. A start and expiry read whole files for the few bytes of each record that they use.

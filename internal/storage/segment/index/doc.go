// Package index maps each key to the address of its newest record, in a B+ tree with subtree counts.
//
// One goroutine modifies a Tree. Tree.Freeze returns a Snapshot that any goroutine reads without locks. Creations
// and deletions copy the nodes on their path, once per Freeze, so the key set and the counts of a Snapshot are
// fixed. An update of a live key, the common write, copies nothing: it overwrites the key's Head in place. A
// Snapshot can therefore return a Head newer than itself, and the caller follows the record chain back from there.
//
// A leaf holds up to maxLeafKeys keys in four pointer-free arrays, so the garbage collector's work grows with the
// number of leaves and not with the number of keys.
package index

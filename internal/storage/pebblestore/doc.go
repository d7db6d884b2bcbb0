// Package pebblestore is a storage.Engine on Pebble, with Pebble's own log disabled. It uses the real file system.
//
// Three key spaces hold the data (see format.go): the event sequence, an index of every key's versions, and the
// values. Values are ordered by revision, so that compactions of the index do not rewrite them, and most are
// deltas against an earlier full value of their key (see value.go).
//
// Pebble flushes whenever a memtable is full, so its files can be ahead of the last checkpoint. Two rules make the
// engine reopen exactly there: Open removes every revision above the checkpoint, and expiry never passes the base
// revision of the persisted checkpoint. Views need no Pebble snapshot: they ignore later revisions, and expiry does not
// pass their base revision either.
package pebblestore

// Package scan makes all reads of the store and of a backup. Store resolves kubectl's names to keys and decrypts values.
// Store.ReadGraph reads the history that a restore depends on, at one pinned revision.
//
// A Store is safe for concurrent use.
package scan

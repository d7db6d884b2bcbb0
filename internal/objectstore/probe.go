package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

const (
	probeDirectory = "probes"
	probeContent   = "This object tests the server.\n"
)

// ErrUnsafeServer reports a server that violates a requirement of the package's documentation.
var ErrUnsafeServer = errors.New("an archive is not safe on this server; upgrade it, or use a directory")

// CheckWrites fails with ErrUnsafeServer unless store refuses the second creation of a key, and lists new objects at
// once and in order. It leaves the objects with fixed keys, because another process may be checking them.
func CheckWrites(ctx context.Context, store Store) error {
	var keys []string
	// Only a new key shows a list that is late.
	newName := "9-" + rand.Text()
	defer store.DeleteObject(ctx, probeDirectory+"/"+newName) //nolint:errcheck // A remaining object is harmless.
	for _, name := range []string{"3", "1", "4", "0", "5", "2", newName} {
		keys = append(keys, probeDirectory+"/"+name)
		if err := store.CreateObject(ctx, keys[len(keys)-1], []byte(probeContent)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := store.CreateObject(ctx, keys[0], []byte(probeContent)); err == nil {
		return fmt.Errorf("%s ignores If-None-Match: %w", store, ErrUnsafeServer)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	slices.Sort(keys)
	var listedKeys []string
	for key, err := range store.ListKeys(ctx, probeDirectory, keys[0]) {
		if err != nil {
			return err
		}
		if slices.Contains(keys, key) {
			listedKeys = append(listedKeys, key)
		}
	}
	if !slices.Equal(listedKeys, keys[1:]) {
		return fmt.Errorf("%s lists the keys %q, expected %q: %w", store, listedKeys, keys[1:], ErrUnsafeServer)
	}
	return nil
}

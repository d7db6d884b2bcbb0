package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
)

// errObjectLost reports a store that has confirmed the creation of an object, and no longer has it.
var errObjectLost = errors.New("the store has lost an object")

// auditPoints fails with errObjectLost unless the store has each object that a.unaudited adds to the newest point.
func (a *archiver) auditPoints(ctx context.Context) error {
	base := a.status.Bases[len(a.status.Bases)-1].Base
	manifestKeys, dataKeys := map[string]bool{}, map[string]bool{}
	for _, manifest := range a.unaudited {
		if manifest.Sequence < base.FirstSequence {
			continue
		}
		files := manifest.Changes
		if manifest.Base != nil {
			files = slices.Concat(files, manifest.Base.listFiles())
		}
		for _, file := range files {
			dataKeys[file.Key] = true
		}
		manifestKeys[formatManifestKey(manifest.Sequence)] = true
	}
	err := a.requireKeys(ctx, manifestDirectory, manifestKeys)
	if err == nil {
		err = a.requireKeys(ctx, dataDirectory, dataKeys)
	}
	if err == nil || errors.Is(err, errObjectLost) {
		a.unaudited = nil
	}
	return err
}

// requireKeys modifies missingKeys. It lists them together, and reads only those that the list omits.
func (a *archiver) requireKeys(ctx context.Context, directory string, missingKeys map[string]bool) error {
	if len(missingKeys) == 0 {
		return nil
	}
	keys := slices.Sorted(maps.Keys(missingKeys))
	for key, err := range a.Store.ListKeys(ctx, directory, keys[0][:len(keys[0])-1]) {
		if err != nil {
			return err
		}
		if delete(missingKeys, key); key >= keys[len(keys)-1] {
			break
		}
	}
	for key := range missingKeys {
		if _, err := a.Store.ReadRange(ctx, key, 0, 1); errors.Is(err, fs.ErrNotExist) {
			return a.reader.wrapError(key, errObjectLost)
		} else if err != nil {
			return err
		}
	}
	return nil
}

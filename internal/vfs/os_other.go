//go:build !linux

package vfs

import "errors"

// GetIdentity implements FS. Only Linux identifies a mount.
func (OS) GetIdentity(string) (Identity, error) { return Identity{}, errors.ErrUnsupported }

func (osFile) WriteBack() error { return nil }

func (osFile) trackMapping() (release func(), err error) { return func() {}, nil }

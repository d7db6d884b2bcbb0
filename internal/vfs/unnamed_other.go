//go:build !linux

package vfs

import (
	"errors"
	"os"
)

func openUnnamedFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func linkUnnamedFile(*os.File, string) error { return errors.ErrUnsupported }

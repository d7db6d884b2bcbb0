//go:build !linux

package target

import (
	"errors"
	"net/netip"
)

func findSocketInode(_, _ netip.AddrPort) (uint32, error) { return 0, errors.ErrUnsupported }

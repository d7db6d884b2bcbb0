package mirror

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/auth"
)

// adoptAccess takes that field of a response. It ignores an older state, because another server can be behind the last.
func (c *Cache) adoptAccess(encoded []byte) error {
	if encoded == nil {
		return nil
	}
	access, err := auth.DecodeState(encoded)
	if err != nil {
		return fmt.Errorf("decode users and roles: %w", err)
	}
	if access.GetSequence() >= c.accessSequence {
		c.accessSequence = access.GetSequence()
		c.follower.SetAccess(access)
	}
	return nil
}

// WithholdAccess makes the store deny every call, until a subscription delivers the users and roles again.
func (c *Cache) WithholdAccess() { c.follower.SetAccess(auth.Withheld) }

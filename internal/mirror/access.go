package mirror

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// adoptAccess takes that field of a response, and the response's revision. A state that is older than the last comes
// from a server that is behind, or from a cluster that has lost entries. It takes effect once that server is ahead of
// every event in the cache.
func (c *Cache) adoptAccess(encoded []byte, revision kv.Revision) (err error) {
	if encoded != nil {
		c.pendingAccess, err = auth.DecodeState(encoded)
		if err != nil {
			return fmt.Errorf("decode users and roles: %w", err)
		}
	}
	if c.pendingAccess != nil && (c.pendingAccess.GetSequence() >= c.accessSequence || revision > c.revision) {
		c.follower.SetAccess(c.pendingAccess)
		c.accessSequence, c.pendingAccess = c.pendingAccess.GetSequence(), nil
	}
	return nil
}

// WithholdAccess makes the store deny every call, until a subscription delivers the users and roles again.
func (c *Cache) WithholdAccess() { c.follower.SetAccess(auth.Withheld) }

package failuremodes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestSlowCommitDoesNotShortenLease(t *testing.T) {
	const ttl = 2 * time.Second
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	resume, resumeTimes := m.stallOperations(memfs.OperationSync), make(chan time.Time, 1)
	time.AfterFunc(time.Second, func() {
		resumeTimes <- time.Now()
		resume()
	})
	_, err := m.Grant(c.ctx, int64(ttl.Seconds()))
	require.NoError(t, err)
	c.waitUntil("the lease expires", func() bool { return len(m.replica.Load().GetStore().ListLeases()) == 0 })
	require.GreaterOrEqual(t, time.Since(<-resumeTimes), ttl)
}

package grpcserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeDistinguishesASlowLinkFromAClientWithoutProcessor(t *testing.T) {
	const writtenBytes = 1 << 20
	for name, test := range map[string]struct {
		getAcknowledgedBytes func(sampleIndex uint64) uint64
		isCongested          bool
	}{
		"steady link":              {func(index uint64) uint64 { return index * 10_000 }, true},
		"link with large segments": {func(index uint64) uint64 { return index / 25 * 65_000 }, true},
		"client that runs every 100 ms": {
			func(index uint64) uint64 { return min(index, 2)*65_000 + index/20*writtenBytes }, false,
		},
		"client that never runs": {func(index uint64) uint64 { return min(index, 2) * 65_000 }, false},
	} {
		var probe congestionProbe
		isCongested, hasEnded := false, false
		for index := uint64(0); !hasEnded; index++ {
			isCongested, hasEnded = probe.addSample(socketSample{
				writtenBytes: writtenBytes, hasBacklog: true,
				acknowledgedBytes: min(writtenBytes, test.getAcknowledgedBytes(index)),
			})
		}
		require.Equal(t, test.isCongested, isCongested, name)
	}
}

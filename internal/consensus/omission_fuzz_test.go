package consensus

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodePartialAppend(f *testing.F) {
	request := appendProtobuf(nil, &raftpb.Message{Entries: []*raftpb.Entry{{}}})
	header := make([]byte, 8)
	for _, number := range []int{2, 1, len(request)} {
		header = binary.LittleEndian.AppendUint32(header, uint32(number))
	}
	seed := slices.Concat(header, make([]byte, sequenceBytes), request, []byte("data"))
	_, _, err := decodePartialAppend(seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, omitted, err := decodePartialAppend(body); err == nil {
			require.Len(t, request.GetEntries(), 1)
			require.LessOrEqual(t, omitted.offset, len(omitted.data))
			require.Zero(t, len(omitted.sequences)%sequenceBytes)
		}
	})
}

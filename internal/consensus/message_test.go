package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeMessage(f *testing.F) {
	for kind := messageRaft; kind <= messageGossip; kind++ {
		f.Add(append([]byte{byte(kind)}, make([]byte, 24)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeMessage(data)
		if err == nil {
			require.Equal(t, messageKind(data[0]), decoded.kind)
			require.Equal(t, decoded.kind == messageRaft, decoded.raft != nil)
		}
	})
}

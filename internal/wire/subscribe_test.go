package wire_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestSubscribeResponseSharesLargeEvents(t *testing.T) {
	large := bytes.Repeat([]byte("v"), 1<<20)
	response := &deltapb.SubscribeResponse{Events: [][]byte{[]byte("first"), large, large, []byte("last")}, Revision: 7, SyncId: 3}
	expected := proto.CloneOf(response)
	encoded := wire.EncodeSubscribeResponse(response)
	require.Same(t, &large[0], &encoded[1].ReadOnlyData()[0])
	var decoded deltapb.SubscribeResponse
	require.NoError(t, wire.Codec{}.Unmarshal(encoded, &decoded))
	require.True(t, proto.Equal(expected, &decoded))
}

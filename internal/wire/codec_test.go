package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestEncodedMessageRetainsLittleMoreThanItsSize(t *testing.T) {
	for valueBytes := 8 << 20; valueBytes > 2<<10; valueBytes = valueBytes * 2 / 3 {
		encoded, err := wire.Codec{}.Marshal(wrapperspb.Bytes(make([]byte, valueBytes)))
		require.NoError(t, err)
		require.LessOrEqual(t, cap(encoded[0].ReadOnlyData()), encoded.Len()*5/4)
		var decoded wrapperspb.BytesValue
		require.NoError(t, wire.Codec{}.Unmarshal(encoded, &decoded))
		require.Len(t, decoded.Value, valueBytes)
		encoded.Free()
	}
}

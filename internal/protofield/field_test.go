package protofield_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/protofield"
)

func TestReaderReturnsEachFieldAndReportsTruncation(t *testing.T) {
	message := protofield.AppendInteger(nil, 1, -5)
	message = protowire.AppendFixed32(protowire.AppendTag(message, 2, protowire.Fixed32Type), 7)
	message = protofield.AppendBytes(message, 64, []byte("value"))
	reader := protofield.Reader{Remaining: message}
	for _, expected := range []protofield.Reader{{Number: 1, Integer: -5}, {Number: 2}, {Number: 64, Bytes: []byte("value")}} {
		require.True(t, reader.ReadField())
		expected.Remaining = reader.Remaining
		require.Equal(t, expected, reader)
	}
	require.False(t, reader.ReadField())
	require.NoError(t, reader.Err)

	fieldCount := 0
	for reader = (protofield.Reader{Remaining: message[:len(message)-1]}); reader.ReadField(); {
		fieldCount++
	}
	require.Equal(t, 2, fieldCount)
	require.Error(t, reader.Err)
}

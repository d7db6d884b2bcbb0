package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzFrameDecoder compares the decoder, fed in chunks, with a direct parse of the whole stream.
func FuzzFrameDecoder(f *testing.F) {
	f.Add(appendFrame(appendFrame(appendFrame(nil, []byte("one")), nil), []byte("two")), uint16(2))
	f.Add([]byte{1, 0, 0, 0, 7, 255, 255, 255, 255}, uint16(0))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint16) {
		var expected, actual [][]byte
		isOversized := false
		for rest := stream; len(rest) >= frameHeaderBytes; {
			length := int(binary.LittleEndian.Uint32(rest))
			if rest, isOversized = rest[frameHeaderBytes:], length > MaxMessageBytes; length > len(rest) {
				break
			}
			if length > 0 {
				expected, rest = append(expected, rest[:length]), rest[length:]
			}
		}
		var decoder frameDecoder
		var err error
		for len(stream) > 0 && err == nil {
			byteCount := copy(decoder.getReadBuffer(), stream[:min(len(stream), int(chunkBytes)+1)])
			require.Positive(t, byteCount)
			var messages [][]byte
			messages, err = decoder.decodeMessages(byteCount)
			for _, message := range messages {
				actual = append(actual, bytes.Clone(message))
			}
			stream = stream[byteCount:]
		}
		require.Equal(t, expected, actual)
		require.Equal(t, isOversized, err != nil)
	})
}

package grpcserver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// encodeScript returns one frame of a script: its type, flags, stream, length and payload. The one-byte fields keep
// most mutations well-formed.
func encodeScript(frameType http2.FrameType, flags http2.Flags, streamID byte, payload []byte) []byte {
	return append([]byte{byte(frameType), byte(flags), streamID, byte(len(payload))}, payload...)
}

// FuzzConnection requires well-formed output, no frame after the end of its stream, and that the server then releases
// all goroutines and quotas.
func FuzzConnection(f *testing.F) {
	compressed := compressBytes(make([]byte, 100_000))
	messages := [][]byte{encodeZeroMessage(9), slices.Concat([]byte{1, 0, 0, 0, byte(len(compressed))}, compressed), {0, 0, 1, 0, 0, 0}}
	for _, method := range []string{unaryMethod, inlineMethod, streamMethod} {
		headers := encodeCallHeaders(method, "grpc-encoding", "gzip", "grpc-timeout", "5S", "a-bin", "AA")
		for _, message := range messages {
			f.Add(slices.Concat(
				encodeScript(http2.FrameSettings, 0, 0, []byte{0, byte(http2.SettingInitialWindowSize), 0, 0, 0, 3}),
				encodeScript(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, headers),
				encodeScript(http2.FrameData, 0, 1, message[:3]),
				encodeScript(http2.FrameHeaders, 0, 3, headers[:9]),
				encodeScript(http2.FrameContinuation, http2.FlagContinuationEndHeaders, 3, headers[9:]),
				encodeScript(http2.FrameData, http2.FlagDataEndStream, 1, message[3:]),
				encodeScript(http2.FrameData, 0, 3, message),
				encodeScript(http2.FramePing, 0, 0, estimationPing[:]),
				encodeScript(http2.FrameWindowUpdate, 0, 1, binary.BigEndian.AppendUint32(nil, 1<<20)),
				encodeScript(http2.FrameWindowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<20)),
				encodeScript(http2.FrameRSTStream, 0, 3, []byte{0, 0, 0, 8}),
				encodeScript(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 5, []byte{0x82, 0x86, 0x84}), // GET http /
			))
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		runWithPipe(t, func(t *testing.T, s *testServer, client *frameClient) {
			outputError := make(chan error, 1)
			go func() { outputError <- checkOutput(client.Framer) }()
			for remaining := bytes.NewBuffer(script); remaining.Len() >= 4; synctest.Wait() {
				header := remaining.Next(4)
				// The server may have closed the connection.
				_ = client.WriteRawFrame(http2.FrameType(header[0]), http2.Flags(header[1]), uint32(header[2]), remaining.Next(int(header[3])))
			}
			s.Stop()
			require.ErrorIs(t, <-outputError, io.EOF)
		})
	})
}

func checkOutput(framer *http2.Framer) error {
	hasEnded := map[uint32]bool{}
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		header := frame.Header()
		switch header.Type {
		case http2.FrameRSTStream:
			hasEnded[header.StreamID] = true
		case http2.FrameData, http2.FrameHeaders:
			if hasEnded[header.StreamID] {
				return errors.New("frame after the end of its stream: " + header.String())
			}
			hasEnded[header.StreamID] = header.Flags.Has(http2.FlagDataEndStream)
		}
	}
}

package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// FuzzDecodeManifest computes the checksum itself, so that the mutations reach the fields.
func FuzzDecodeManifest(f *testing.F) {
	seed, err := json.Marshal(Manifest{
		FormatVersion: formatVersion, Sequence: 2, BaseSequence: 2, OldestSequence: 1,
		Changes: []File{{Key: newDataKey(2)}}, Base: &Base{FirstSequence: 1, Keys: []Table{{ListOffset: 1}}},
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		manifest, err := decodeManifest(fmt.Appendf(nil, "%s\n%s\n", payload, computeChecksum(payload)), 2)
		if err != nil {
			require.NotEqual(t, seed, payload)
			return
		}
		require.NotEmpty(t, manifest.Changes)
		require.LessOrEqual(t, manifest.Deletion.Sequence, manifest.BaseSequence)
		if manifest.Base != nil {
			require.Less(t, manifest.Base.PreviousSequence, manifest.Sequence)
		}
	})
}

// FuzzParseKey requires that a key has one meaning, since retention deletes the objects whose keys it recognizes.
func FuzzParseKey(f *testing.F) {
	f.Add(formatManifestKey(7))
	f.Add(newDataKey(7))
	f.Add(newDataKey(7) + "/../../../other")
	f.Add(span{1, 2, 3, 4}.formatKey())
	f.Fuzz(func(t *testing.T, key string) {
		if sequence, isValid := parseManifestKey(key); isValid {
			require.Equal(t, formatManifestKey(sequence), key)
		}
		if _, isValid := parseDataKey(key); isValid {
			require.Regexp(t, `^data/\d+/\d+-[^/]*$`, key)
		}
		if parsed, isValid := parseSpanKey(key); isValid {
			require.Equal(t, parsed.formatKey(), key)
			require.Positive(t, parsed.firstSequence)
		}
	})
}

// FuzzReplayPage requires that a page is either refused or leaves consecutive revisions.
func FuzzReplayPage(f *testing.F) {
	var seed changepage.Writer
	value := bytes.Repeat([]byte("0123456789abcdef"), 8)
	edit := newPut(3, "key", 2, new(delta.Encoder).Encode(nil, value, append(value, '!')))
	edit.IsDelta = true
	for _, event := range []changepage.Event{newPut(2, "key", 1, value), edit, newPut(4, "key", 0, nil)} {
		seed.AppendEvent(&event)
	}
	f.Add(seed.Page)
	f.Fuzz(func(t *testing.T, page []byte) {
		events, err := changepage.DecodePage(nil, page)
		if err != nil {
			return
		}
		replay := startReplayer(openEngine(t, t.TempDir()))
		defer replay.StopLoad()
		if err = replay.addEvents("file", events); err == nil {
			err = replay.FinishLoad()
		}
		if bytes.Equal(page, seed.Page) {
			require.NoError(t, err)
		}
		if err == nil {
			require.LessOrEqual(t, replay.revision, kv.InitialRevision+kv.Revision(len(events)))
		}
	})
}

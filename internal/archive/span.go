package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
)

// span is a sequence of consecutive points. Their events are those after previousRevision, up to lastRevision.
type span struct {
	firstSequence, lastSequence    int64
	previousRevision, lastRevision int64
}

// spanIndex lists the tables that repeat the events of a span, in the order of those events.
type spanIndex struct {
	Key string `json:"key"`
	// ManifestChecksum is that of the span's last point.
	ManifestChecksum string  `json:"manifest_sha256"`
	Tables           []Table `json:"tables"`
}

// formatKey returns the key of the span's index. It has all fields, so that one list locates every revision.
func (s span) formatKey() string {
	return fmt.Sprintf("%s-%d-%d-%d",
		formatNumberedKey(indexDirectory, s.firstSequence), s.lastSequence, s.previousRevision, s.lastRevision)
}

func parseSpanKey(key string) (s span, isValid bool) {
	_, err := fmt.Sscanf(path.Base(key), "%d-%d-%d-%d",
		&s.firstSequence, &s.lastSequence, &s.previousRevision, &s.lastRevision)
	return s, err == nil && key == s.formatKey() && 1 <= s.firstSequence && s.firstSequence <= s.lastSequence
}

func parseIndexKey(key string) (firstSequence int64, isValid bool) {
	parsed, isValid := parseSpanKey(key)
	return parsed.firstSequence, isValid
}

// listSpans returns the indexed spans within the points from firstSequence to lastSequence, in order.
func (a Archive) listSpans(ctx context.Context, firstSequence, lastSequence int64) (spans []span, _ error) {
	for key, err := range a.Store.ListKeys(ctx, indexDirectory, formatNumberedKey(indexDirectory, firstSequence)) {
		if err != nil {
			return nil, err
		}
		listed, isValid := parseSpanKey(key)
		if isValid && listed.firstSequence >= firstSequence && listed.lastSequence <= lastSequence {
			spans, firstSequence = append(spans, listed), listed.lastSequence+1
		}
	}
	return spans, nil
}

// readIndex fails unless the index belongs to the archive's points.
func (a Archive) readIndex(ctx context.Context, indexed span) ([]Table, error) {
	key := indexed.formatKey()
	last, err := a.readManifest(ctx, indexed.lastSequence)
	if err != nil {
		return nil, err
	}
	content, err := a.Store.ReadObject(ctx, key)
	if err != nil {
		return nil, err
	}
	var index spanIndex
	payload, _, err := decodeChecksummed(content)
	if err == nil && (json.Unmarshal(payload, &index) != nil || index.Key != key ||
		index.ManifestChecksum != last.Checksum) {
		err = fmt.Errorf("%w: it does not describe point %d", ErrDamaged, indexed.lastSequence)
	}
	if err != nil {
		return nil, a.wrapError(key, fmt.Errorf("%w; deleting it loses no history", err))
	}
	return index.Tables, nil
}

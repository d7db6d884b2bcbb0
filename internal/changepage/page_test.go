package changepage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

var sampleEvents = []Event{
	{
		RevisionHeader: kv.RevisionHeader{Revision: 9, CommitUnixNanos: 900, RestoredFrom: 3},
		Key:            []byte("a"), Payload: []byte("value"), Version: 2, CreateRevision: 4, Lease: -7,
		IndexInRevision: 1,
	},
	{
		RevisionHeader: kv.RevisionHeader{Revision: 6, CommitUnixNanos: 600},
		Key:            []byte("b"), Payload: []byte("delta"), IsDelta: true, Version: 3, CreateRevision: 2,
	},
	{RevisionHeader: kv.RevisionHeader{Revision: 6, CommitUnixNanos: 600}, Key: []byte("c"), Payload: []byte{}},
}

func encodeEvents(events []Event) []byte {
	var writer Writer
	for index := range events {
		writer.AppendEvent(&events[index])
	}
	return writer.Page
}

func TestPageEqualsGeneratedMessage(t *testing.T) {
	var page archivepb.Page
	require.NoError(t, proto.Unmarshal(encodeEvents(sampleEvents), &page))
	expected := &archivepb.Page{Events: []*archivepb.Event{
		{
			RevisionStep: 9, CommitNanosStep: 900, RestoredFrom: 3, Key: []byte("a"), Value: []byte("value"),
			Version: 2, CreateRevisionDistance: 5, Lease: -7, IndexInRevision: 1,
		},
		{
			RevisionStep: -3, CommitNanosStep: -300, Key: []byte("b"), ValueDelta: []byte("delta"),
			Version: 3, CreateRevisionDistance: 4,
		},
		{Key: []byte("c")},
	}}
	require.True(t, proto.Equal(expected, &page), "%v", &page)
	decoded, err := DecodePage(nil, encodeEvents(sampleEvents))
	require.NoError(t, err)
	require.Equal(t, sampleEvents, decoded)
}

func FuzzDecodePage(f *testing.F) {
	f.Add(encodeEvents(sampleEvents))
	f.Add(encodeEvents(sampleEvents)[:20])
	f.Fuzz(func(t *testing.T, page []byte) {
		events, err := DecodePage(nil, page)
		if err != nil {
			return
		}
		canonical := encodeEvents(events)
		events, err = DecodePage(nil, canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, encodeEvents(events))
	})
}

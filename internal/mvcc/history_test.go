package mvcc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// listVersions reads all pages and returns each version as "key@revision operation".
func (f *fixture) listVersions(request *historypb.ListVersionsRequest, betweenPages func()) []string {
	f.t.Helper()
	var versions []string
	for {
		response, err := f.ListVersions(request)
		require.NoError(f.t, err)
		for _, version := range response.Versions {
			versions = append(versions, fmt.Sprintf("%s@%d %s", version.Key, version.Revision, version.Operation))
		}
		if request.PageToken = response.NextPageToken; len(request.PageToken) == 0 {
			return versions
		}
		betweenPages()
	}
}

func TestListVersionsIsIndependentOfPageSize(t *testing.T) {
	for limit := range int64(8) {
		f := newFixture(t)
		f.write(newPut("a", "1"), newPut("b", "1"))
		f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		f.write(newPut("c", "1"), newPut("a", "2"), newPut("other", ""))
		f.write(newDelete("a", "d"))

		request := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte("d"), Limit: limit}
		require.Equal(t, []string{
			"c@4 OPERATION_DELETE", "b@4 OPERATION_DELETE", "a@4 OPERATION_DELETE",
			"a@3 OPERATION_UPDATE", "c@3 OPERATION_CREATE",
			"a@2 OPERATION_CREATE", "b@2 OPERATION_CREATE",
		}, f.listVersions(request, func() { f.write(newPut("b", "new")) }), "limit %d", limit)
	}
}

func TestListVersionsRepeatsNothingWhenWindowPassesIt(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b", "c"} {
		f.write(newPut(key, ""))
	}
	request := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte{0}, Limit: 1}
	versions := f.listVersions(request, func() { f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{})) })
	require.Equal(t, []string{"c@4 OPERATION_CREATE", "a@2 OPERATION_CREATE", "b@3 OPERATION_CREATE"}, versions)
}

func TestListVersionsAppliesFilters(t *testing.T) {
	f := newFixture(t)
	for _, value := range []string{"1", "22", "333", "4444"} {
		f.write(newPut("shop/a", value), newPut("test/a", value))
	}
	response, err := f.ListVersions(&historypb.ListVersionsRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, KeyContains: []byte("shop"), MinRevision: 3, MaxRevision: 4, WithPrevious: true,
	})
	require.NoError(t, err)
	require.Len(t, response.Versions, 2)
	require.EqualValues(t, 3, response.Versions[0].ValueSize)
	require.Empty(t, response.Versions[0].Value)
	require.Equal(t, "22", string(response.Versions[0].PreviousValue))
}

func TestFilteredListVersionsContinuesAcrossRevisionSpans(t *testing.T) {
	const jumpRevision = 1 << 50
	f := newFixture(t)
	f.write(newPut("shop/a", ""), newPut("test/a", ""))
	require.NoError(t, f.JumpRevision(jumpRevision))
	f.write(newPut("test/b", ""), newPut("shop/b", ""))
	request := &historypb.ListVersionsRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeyContains: []byte("shop")}
	pageCount := 1
	require.Equal(t, []string{fmt.Sprintf("shop/b@%d OPERATION_CREATE", jumpRevision+1), "shop/a@2 OPERATION_CREATE"},
		f.listVersions(request, func() { pageCount++ }))
	require.Equal(t, 2, pageCount)
}

func (f *fixture) resolveTime(offset time.Duration) (int64, error) {
	query := &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: startTime.Add(offset).UnixNano()}
	response, err := f.ResolveTime(&historypb.ResolveTimeRequest{Query: query})
	return response.GetRevision(), err
}

func TestResolveTimeSelectsLastRevisionAtOrBefore(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.elapsed += time.Minute
		f.write(newPut("a", ""))
		f.write(newPut("a", ""))
	}
	for offset, expected := range map[time.Duration]int64{0: 1, 2*time.Minute - 1: 3, 2 * time.Minute: 5, time.Hour: 7} {
		revision, err := f.resolveTime(offset)
		require.NoError(t, err)
		require.Equal(t, expected, revision, "offset %s", offset)
	}

	f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{Revision: 4}))
	_, err := f.resolveTime(2*time.Minute - 1)
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
	retention, err := f.GetRetention()
	require.NoError(t, err)
	require.Equal(t, startTime.Add(2*time.Minute).UnixNano(), retention.OldestCommitUnixNanos)
}

func TestHashKeysDependsOnContentOnly(t *testing.T) {
	getHash := func(value string, isPurged bool) uint32 {
		f := newFixture(t)
		f.write(newPut("a", "old"))
		f.write(newPut("a", value))
		if isPurged {
			f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		}
		response, err := f.HashKeys(t.Context(), 0)
		require.NoError(t, err)
		return response.Hash
	}
	require.Equal(t, getHash("1", false), getHash("1", true))
	require.NotEqual(t, getHash("1", false), getHash("2", false))
}

func FuzzPageToken(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x01b"))
	f.Add([]byte("\x01"))
	f.Fuzz(func(t *testing.T, token []byte) {
		store := newFixture(t)
		store.write(newPut("a", ""), newPut("b", ""))
		_, err := store.ListVersions(&historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte("c"), PageToken: token})
		require.Contains(t, []codes.Code{codes.OK, codes.InvalidArgument, codes.OutOfRange}, status.Code(err))
	})
}

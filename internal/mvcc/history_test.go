package mvcc_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// listVersions reads all pages and returns each version as "key@revision operation".
func (f *fixture) listVersions(request *historypb.ListVersionsRequest, betweenPages func()) []string {
	f.t.Helper()
	var versions []string
	for {
		response, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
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

func TestListVersionsFailsInsteadOfOmittingLiveKeys(t *testing.T) {
	for name, test := range map[string]struct {
		limit       int64
		overwrites  bool
		expectedErr error
	}{
		"inside a revision":       {limit: 1, expectedErr: rpctypes.ErrGRPCCompacted},
		"at the end of revision":  {limit: 2},
		"among predating":         {limit: 3},
		"beyond the first page's": {limit: 3, overwrites: true, expectedErr: rpctypes.ErrGRPCCompacted},
	} {
		f := newFixture(t)
		f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
		f.write(newPut("a", ""), newPut("b", ""))
		f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		f.write(newPut("d", ""), newPut("c", ""))
		request := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte{0}, Limit: test.limit}
		first, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		if test.overwrites {
			f.write(newPut("b", "later"))
		}
		f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		request.PageToken, request.Limit = first.NextPageToken, 0
		second, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
		if assert.ErrorIs(t, err, test.expectedErr, name) && err == nil {
			assert.Len(t, append(first.Versions, second.Versions...), 4, name)
		}
	}
}

func TestListVersionsFailsIfWindowPassesPartlyListedRevision(t *testing.T) {
	for name, request := range map[string]*historypb.ListVersionsRequest{"all": {}, "deletions only": {DeletionsOnly: true}, "minimum revision": {MinRevision: 2}} {
		f := newFixture(t)
		f.write(newPut("a", ""), newPut("b", ""))
		f.write(newDelete("a", "c"))
		request.Key, request.RangeEnd, request.Limit = []byte("a"), []byte{0}, 1
		first, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		request.PageToken = first.NextPageToken
		_, err = f.ListVersions(request, mvcc.NewUnsharedBudget())
		assert.ErrorIs(t, err, rpctypes.ErrGRPCCompacted, name)
	}
}

func TestListVersionsCompletesRevisionThatHasBecomeTheOldest(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("b", ""), newPut("c", ""), newPut("a", ""))
	request := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte{0}, Limit: 1}
	versions := f.listVersions(request, func() { f.advanceTime(mvcc.DefaultRetention) })
	require.EqualValues(t, 2, f.GetOldestRevision())
	require.Equal(t, []string{"a@2 OPERATION_CREATE", "c@2 OPERATION_CREATE", "b@2 OPERATION_CREATE"}, versions)
}

func TestListVersionsAppliesFilters(t *testing.T) {
	f := newFixture(t)
	for _, value := range []string{"1", "22", "333", "4444"} {
		f.write(newPut("shop/a", value), newPut("test/a", value))
	}
	response, err := f.ListVersions(&historypb.ListVersionsRequest{
		Key: []byte{0}, RangeEnd: []byte{0}, KeyContains: []byte("shop"), MinRevision: 3, MaxRevision: 4, WithPrevious: true,
	}, mvcc.NewUnsharedBudget())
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
	require.Equal(t, 1, pageCount)
}

func TestListVersionsPagesThroughDeletionsOnly(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", ""), newPut("c", ""))
	f.write(newDelete("a", ""), newPut("b", ""), newDelete("c", ""))
	f.write(newPut("a", ""))
	request := &historypb.ListVersionsRequest{Key: []byte{0}, RangeEnd: []byte{0}, DeletionsOnly: true, Limit: 1}
	require.Equal(t, []string{"c@3 OPERATION_DELETE", "a@3 OPERATION_DELETE"}, f.listVersions(request, func() {}))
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
		response, err := f.HashKeys(0, mvcc.NewUnsharedBudget())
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
		_, err := store.ListVersions(&historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte("c"), PageToken: token}, mvcc.NewUnsharedBudget())
		require.Contains(t, []codes.Code{codes.OK, codes.InvalidArgument, codes.OutOfRange}, status.Code(err))
	})
}

// requireGap checks the refusal of the time at offset. A bound of zero is unknown.
func (f *fixture) requireGap(offset time.Duration, revision int64, start, end time.Duration) {
	f.t.Helper()
	expected := &historypb.HistoryGap{Revision: revision}
	if start != 0 {
		expected.StartUnixNanos = startTime.Add(start).UnixNano()
	}
	if end != 0 {
		expected.EndUnixNanos = startTime.Add(end).UnixNano()
	}
	_, err := f.resolveTime(offset)
	require.Equal(f.t, codes.OutOfRange, status.Code(err))
	require.Equal(f.t, start == 0, errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted))
	require.EqualExportedValues(f.t, expected, status.Convert(err).Details()[0])
}

func TestResolveTimeRefusesTimesWithUnknownState(t *testing.T) {
	f := newFixture(t)
	// applyAt applies commands in a cluster that has been running for elapsed.
	applyAt := func(offset, elapsed time.Duration, commands ...[]byte) {
		_, err := f.Apply([]mvcc.Batch{{UnixNanos: startTime.Add(offset).UnixNano(), Elapsed: elapsed, Commands: commands}})
		require.NoError(t, err)
	}
	reopenStore := func() { require.NoError(t, f.Reset(f.engine, f.MarshalState())) }
	put := encodeOperations(t, newPut("a", ""))
	require.NoError(t, f.engine.BeginRevision(kv.RevisionHeader{Revision: 50}))
	require.NoError(t, f.engine.Publish())
	require.NoError(t, f.Reset(f.engine, mvcc.BuildImportState(50, 0, nil)))
	_, err := f.Apply([]mvcc.Batch{{Elapsed: time.Second}}) // A leader that cannot verify its clock records no time.
	require.NoError(t, err)
	f.requireGap(time.Hour, 50, 0, 0)
	applyAt(3*time.Minute, time.Minute, put)
	f.requireGap(2*time.Minute-1, 50, 0, 2*time.Minute)
	reopenStore()
	f.requireGap(2*time.Minute-1, 50, 0, 3*time.Minute)

	require.NoError(t, f.JumpRevision(1000))
	reopenStore()
	applyAt(10*time.Minute-1, time.Minute, put)
	require.NoError(t, f.JumpRevision(2000))
	reopenStore()
	applyAt(20*time.Minute, time.Minute)
	f.requireGap(5*time.Minute, 1000, 3*time.Minute, 10*time.Minute-1)
	f.requireGap(15*time.Minute, 2000, 10*time.Minute, 19*time.Minute)
	for offset, expected := range map[time.Duration]int64{3 * time.Minute: 1000, 10 * time.Minute: 2000, 19 * time.Minute: 2000} {
		revision, err := f.resolveTime(offset)
		require.NoError(t, err)
		require.Equal(t, expected, revision)
	}
	applyAt(21*time.Minute, 2*time.Minute, mvcc.EncodePurge(&historypb.PurgeRequest{}))
	f.requireGap(15*time.Minute, 2000, 10*time.Minute, 19*time.Minute)
}

func TestResolveTimeRefusesTimesOfLostWrites(t *testing.T) {
	f := newFixture(t)
	applyAt := func(offset time.Duration, followsLoss bool, commands ...[]byte) int64 {
		batch := mvcc.Batch{UnixNanos: startTime.Add(offset).UnixNano(), FollowsLoss: followsLoss, Commands: commands}
		_, err := f.Apply([]mvcc.Batch{batch})
		require.NoError(t, err)
		f.elapsed = offset
		f.confirmRevisions()
		return int64(f.GetRevision())
	}
	put := encodeOperations(t, newPut("a", ""))
	expectedRevisions := map[time.Duration]int64{
		90 * time.Second: applyAt(time.Minute, false, mvcc.EncodeClusterVersion(clusterversion.V5), put),
		2 * time.Minute:  applyAt(2*time.Minute, false, put),
		4 * time.Minute:  applyAt(4*time.Minute, true),
		5 * time.Minute:  applyAt(5*time.Minute, false, put),
		8 * time.Minute:  applyAt(7*time.Minute, true),
	}
	f.requireGap(3*time.Minute, expectedRevisions[4*time.Minute], 2*time.Minute, 4*time.Minute)
	f.requireGap(7*time.Minute-1, expectedRevisions[8*time.Minute], 5*time.Minute, 7*time.Minute)
	for offset, expected := range expectedRevisions {
		revision, err := f.resolveTime(offset)
		require.NoError(t, err)
		require.Equal(t, expected, revision)
	}
}

func TestStartOfRestoredClusterSurvivesRestartAfterOutage(t *testing.T) {
	f := newFixture(t)
	applyAt := func(offset, elapsed time.Duration, commands ...[]byte) {
		_, err := f.Apply([]mvcc.Batch{{UnixNanos: startTime.Add(offset).UnixNano(), Elapsed: elapsed, Commands: commands}})
		require.NoError(t, err)
	}
	applyAt(time.Minute, 0, mvcc.EncodeClusterVersion(clusterversion.V3), encodeOperations(t, newPut("a", "")))
	require.NoError(t, f.JumpRevision(1000))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	applyAt(11*time.Minute, time.Minute)
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	applyAt(30*time.Minute, 2*time.Minute)
	f.requireGap(5*time.Minute, 1000, time.Minute, 10*time.Minute)
}

func TestVersion3StateDoesNotDependOnEarlierRestarts(t *testing.T) {
	var states [][]byte
	for _, restarts := range []bool{false, true} {
		f := newFixture(t)
		_, err := f.Apply([]mvcc.Batch{{UnixNanos: startTime.Add(-time.Hour).UnixNano()}})
		require.NoError(t, err)
		if restarts {
			require.NoError(t, f.Reset(f.engine, f.MarshalState()))
		}
		f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
		states = append(states, f.MarshalState())
	}
	require.Equal(t, states[0], states[1])
}

func TestPageOfListVersionsFitsDefaultReceiveLimit(t *testing.T) {
	const keyCount = 20
	for _, predatesWindow := range []bool{false, true} {
		f := newFixture(t)
		for index := range keyCount {
			f.write(newPut(fmt.Sprint("a", index), strings.Repeat("v", 500_000)))
		}
		if predatesWindow {
			f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
		}
		request, versionCount := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte("b"), WithValues: true}, 0
		for hasMore := true; hasMore; hasMore = len(request.PageToken) > 0 {
			response, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
			require.NoError(t, err)
			require.LessOrEqual(t, proto.Size(response), 4<<20)
			request.PageToken, versionCount = response.NextPageToken, versionCount+len(response.Versions)
		}
		require.Equal(t, keyCount, versionCount)
	}
}

func TestResolveTimeRefusesTimeBeforeRevisionDatedInFuture(t *testing.T) {
	f := newFixture(t)
	// Revision 4 is written while the clock is a day ahead, and revision 5 inherits its time.
	for _, offset := range []time.Duration{time.Minute, 2 * time.Minute, 24 * time.Hour, 4 * time.Minute} {
		_, err := f.Apply([]mvcc.Batch{{UnixNanos: startTime.Add(offset).UnixNano(), Commands: [][]byte{encodeOperations(t, newPut("a", ""))}}})
		require.NoError(t, err)
	}
	revision, err := f.resolveTime(90 * time.Second)
	require.NoError(t, err)
	require.EqualValues(t, 2, revision)
	_, err = f.resolveTime(4 * time.Minute)
	require.ErrorContains(t, err, "the revisions after 3 are dated")
}

func TestPageTokenOfLargeKeyFitsDefaultReceiveLimit(t *testing.T) {
	for _, predatingCount := range []int{1, 5} {
		f := newFixture(t)
		keys := []string{"a1", "a2", "a3", "a4", "a5" + strings.Repeat("k", 500_000)}
		for index, key := range slices.Backward(keys) {
			f.write(newPut(key, strings.Repeat("v", 1_000_000)))
			if index == len(keys)-predatingCount {
				f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
			}
		}
		request := &historypb.ListVersionsRequest{Key: []byte("a"), RangeEnd: []byte("b"), WithValues: true}
		var listedKeys []string
		for hasMore := true; hasMore; hasMore = len(request.PageToken) > 0 {
			response, err := f.ListVersions(request, mvcc.NewUnsharedBudget())
			require.NoError(t, err)
			require.LessOrEqual(t, proto.Size(response), 4<<20)
			for _, version := range response.Versions {
				listedKeys = append(listedKeys, string(version.Key))
			}
			request.PageToken = response.NextPageToken
		}
		require.True(t, slices.Equal(keys, listedKeys))
	}
}

func TestFilteredListVersionsEndsPageAtWorkLimit(t *testing.T) {
	const spanCount = 2500
	f := newFixture(t)
	var expected []string
	for span := range spanCount {
		require.NoError(t, f.JumpRevision(f.GetRevision()+1_000_000))
		if key := "test/a"; span%500 != 0 {
			f.write(newPut(key, ""))
		} else {
			key = fmt.Sprint("shop/", span)
			revision := f.write(newPut(key, ""))
			expected = append([]string{fmt.Sprintf("%s@%d OPERATION_CREATE", key, revision)}, expected...)
		}
	}
	request := &historypb.ListVersionsRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeyContains: []byte("shop")}
	pageCount := 1
	require.Equal(t, expected, f.listVersions(request, func() { pageCount++ }))
	require.Greater(t, pageCount, 1)
	require.Less(t, pageCount, 10)
}

package conformance

import (
	"context"
	"path"
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/util/feature"
)

// requirement is a set of conditions under which a function can run.
type requirement int

const (
	// needsDiscard marks functions that expect Compact to discard history, as with --history-retention=0.
	needsDiscard requirement = 1 << iota
	// needsCache and needsNoCache mark functions that Kubernetes itself runs in only one of the two arrangements, or
	// that reach into the watch cache.
	needsCache
	needsNoCache
	needsFastProgress
	needsClusterScope
	needsUnsafeDeletion
	// needsSerialRun marks functions that set a feature gate themselves, or whose parallel subtests must start before
	// a lease expires.
	needsSerialRun
)

type testCase struct {
	name         string
	requirements requirement
	run          func(context.Context, *testing.T, *fixture)
}

func (c testCase) hasRequirement(r requirement) bool { return c.requirements&r != 0 }

// getFunctionName returns the name of a function of the suite.
func getFunctionName(function any) string {
	return path.Ext(runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())[1:]
}

// newCase adapts a function that takes only a store, of any interface that fixture implements.
func newCase[Store any](function func(context.Context, *testing.T, Store), requirements requirement) testCase {
	return testCase{getFunctionName(function), requirements, func(ctx context.Context, t *testing.T, f *fixture) {
		function(ctx, t, any(f).(Store))
	}}
}

// newCaseWith adapts a function that takes a store and one more argument.
func newCaseWith[T testing.TB, Store, Argument any](
	function func(context.Context, T, Store, Argument), getArgument func(*fixture) Argument, requirements requirement,
) testCase {
	return testCase{getFunctionName(function), requirements, func(ctx context.Context, t *testing.T, f *fixture) {
		function(ctx, any(t).(T), any(f).(Store), getArgument(f))
	}}
}

// newWatchListCase adapts a function that watches from the state of the cache.
func newWatchListCase(function func(context.Context, *testing.T, storage.Interface)) testCase {
	return testCase{getFunctionName(function), needsSerialRun, func(ctx context.Context, t *testing.T, f *fixture) {
		function(ctx, t, synchronousStore{f})
	}}
}

func getKeyValidation(f *fixture) suite.KeyValidation     { return f.checkStoredObject }
func getCallsValidation(f *fixture) suite.CallsValidation { return f.checkReadCounts }
func getCompaction(f *fixture) suite.Compaction           { return f.compactStore }
func getRevisionIncrease(f *fixture) suite.IncreaseRVFunc { return f.increaseRevision }
func getFailureSwitch(f *fixture) func(bool)              { return f.transformer.isFailing.Store }
func getCorruptError(*fixture) error                      { return newCorruptObjectError(context.Background()) }
func hasCache(f *fixture) bool                            { return f.cache != nil }

var testCases = []testCase{
	newCase(suite.RunTestCreateWithTTL, 0),
	newCase(suite.RunTestCreateWithKeyExist, 0),
	newCase(suite.RunTestGet, needsSerialRun),
	newCase(suite.RunTestUnconditionalDelete, 0),
	newCase(suite.RunTestConditionalDelete, 0),
	newCase(suite.RunTestDeleteWithSuggestion, 0),
	newCase(suite.RunTestDeleteWithSuggestionAndConflict, 0),
	newCase(suite.RunTestDeleteWithConflict, 0),
	newCase(suite.RunTestDeleteWithSuggestionOfDeletedObject, 0),
	newCase(suite.RunTestValidateDeletionWithSuggestion, 0),
	newCase(suite.RunTestValidateDeletionWithOnlySuggestionValid, 0),
	newCase(suite.RunTestPreconditionalDeleteWithSuggestion, 0),
	newCase(suite.RunTestPreconditionalDeleteWithOnlySuggestionPass, 0),
	newCase(suite.RunTestGetListRecursivePrefix, 0),
	newCase(suite.RunTestGuaranteedUpdateWithTTL, 0),
	newCase(suite.RunTestGuaranteedUpdateWithConflict, 0),
	newCase(suite.RunTestGuaranteedUpdateWithSuggestionAndConflict, 0),
	newCase(suite.RunTestListPaging, 0),
	newCase(suite.RunTestNamespaceScopedList, 0),
	newCase(suite.RunTestKeySchema, 0),
	newCase(suite.RunTestWatch, 0),
	newCase(suite.RunTestDeleteTriggerWatch, 0),
	newCase(suite.RunTestWatchFromNonZero, 0),
	newCase(suite.RunTestDelayedWatchDelivery, 0),
	newCase(suite.RunTestWatcherTimeout, 0),
	newCase(suite.RunTestWatchDeleteEventObjectHaveLatestRV, 0),
	newCase(suite.RunTestWatchInitializationSignal, 0),
	newCase(suite.RunTestNamespaceScopedWatch, 0),
	newCase(suite.RunSendInitialEventsBackwardCompatibility, 0),
	newCase(suite.RunTestClusterScopedWatch, needsClusterScope),
	newCase(suite.RunTestOptionalWatchBookmarksWithCorrectResourceVersion, needsCache),
	newCase(suite.RunTestListResourceVersionMatch, needsNoCache),
	newCase(suite.RunTestGuaranteedUpdateChecksStoredData, needsNoCache),
	newCase(suite.RunTestTransformationFailure, needsNoCache),
	newCase(suite.RunTestWatchError, needsNoCache),
	newCase(suite.RunTestWatchContextCancel, needsNoCache),
	newCase(suite.RunWatchErrorIsBlockingFurtherEvents, needsNoCache),

	newWatchListCase(suite.RunWatchSemantics),
	newWatchListCase(suite.RunWatchSemanticInitialEventsExtended),
	newWatchListCase(suite.RunWatchListMatchSingle),

	newCaseWith(suite.RunTestCreate, getKeyValidation, 0),
	newCaseWith(suite.RunTestGuaranteedUpdate, getKeyValidation, needsNoCache),
	newCaseWith(suite.RunTestListContinuation, getCallsValidation, 0),
	newCaseWith(suite.RunTestListPaginationRareObject, getCallsValidation, 0),
	newCaseWith(suite.RunTestListContinuationWithFilter, getCallsValidation, 0),
	newCaseWith(suite.RunTestListInconsistentContinuation, getCompaction, needsDiscard|needsNoCache),
	newCaseWith(suite.RunTestWatchFromZero, getCompaction, needsDiscard|needsNoCache),
	newCaseWith(suite.RunOptionalTestProgressNotify, getRevisionIncrease, needsFastProgress|needsNoCache),
	newCaseWith(suite.RunTestWatchDispatchBookmarkEvents, hasCache, needsFastProgress),
	newCaseWith(suite.RunTestDeleteExpectedTransformOrDecodeError, getFailureSwitch, needsUnsafeDeletion),
	newCaseWith(suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError, getFailureSwitch, needsUnsafeDeletion),
	newCaseWith(suite.RunTestGetListWithoutErrorAggregation, getCorruptError, needsNoCache),
	newCaseWith(suite.RunTestWatchWithUnsafeDelete, getCorruptError, needsUnsafeDeletion|needsNoCache),

	{"RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError", needsUnsafeDeletion, func(ctx context.Context, t *testing.T, f *fixture) {
		suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError(ctx, t, f)
	}},
	{"RunTestGetListWithErrorAggregation", needsUnsafeDeletion | needsNoCache, func(ctx context.Context, t *testing.T, f *fixture) {
		f.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(f.Interface, podResource)
		suite.RunTestGetListWithErrorAggregation(ctx, t, f, getCorruptError(f))
	}},
	{"RunTestList", needsDiscard, func(ctx context.Context, t *testing.T, f *fixture) {
		suite.RunTestList(ctx, t, f, f.compactStore, hasCache(f), f.listRecorder)
		// A server that refused RangeStream would pass through the fallback to Range.
		usesRangeStream := feature.DefaultFeatureGate.Enabled(features.EtcdRangeStream)
		require.Equal(t, usesRangeStream, f.readRecorder.GetStreamReadsAndReset() > 0)
	}},
	{"RunTestConsistentList", 0, func(ctx context.Context, t *testing.T, f *fixture) {
		suite.RunTestConsistentList(ctx, t, f, f.increaseRevision, hasCache(f), true, hasCache(f))
	}},
	{"RunTestGetListNonRecursive", 0, func(ctx context.Context, t *testing.T, f *fixture) {
		suite.RunTestGetListNonRecursive(ctx, t, f.increaseRevision, f)
	}},
	{"RunTestCompactRevision", needsDiscard, func(ctx context.Context, t *testing.T, f *fixture) {
		suite.RunTestCompactRevision(ctx, t, f, f.increaseRevision, f.compactStore)
	}},
	{"RunTestStats", 0, func(ctx context.Context, t *testing.T, f *fixture) {
		// The watch cache enables the estimation itself.
		if !hasCache(f) {
			require.NoError(t, f.EnableResourceSizeEstimation(f.listKeys))
		}
		suite.RunTestStats(ctx, t, f, f.codec, f.transformer, true)
	}},
}

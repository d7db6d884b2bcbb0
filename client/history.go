package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clock"
)

// Keys selects one key or a key range, in the manner of etcd's key and range_end fields.
type Keys struct {
	Key      string
	RangeEnd string
}

// SelectKey selects one key.
func SelectKey(key string) Keys { return Keys{Key: key} }

// SelectPrefix selects every key that starts with prefix. An empty prefix selects all keys.
func SelectPrefix(prefix string) Keys {
	if prefix == "" {
		return Keys{Key: "\x00", RangeEnd: "\x00"}
	}
	return Keys{Key: prefix, RangeEnd: clientv3.GetPrefixRangeEnd(prefix)}
}

// ListOptions narrows ListVersions. The zero value lists every retained version, without values.
type ListOptions struct {
	// MinRevision and MaxRevision are inclusive, and zero means no bound. Only without a MinRevision does the list
	// end with the versions that predate the window.
	MinRevision int64
	MaxRevision int64
	// KeyContains, if not empty, omits the keys that do not contain it. The server applies it.
	KeyContains string
	// DeletionsOnly omits all other versions.
	DeletionsOnly bool
	// WithValues loads each version's value, and WithPrevious the value that it replaced.
	WithValues   bool
	WithPrevious bool
	// PageSize is the maximum number of versions per request. Zero means the server's default.
	PageSize int64
}

// ListVersions iterates over the changes to keys, newest first, and requests pages as needed. An error is the last
// element.
func (c *Client) ListVersions(ctx context.Context, keys Keys, options ListOptions) iter.Seq2[*historypb.Version, error] {
	return func(yield func(*historypb.Version, error) bool) {
		request := &historypb.ListVersionsRequest{
			Key:           []byte(keys.Key),
			RangeEnd:      []byte(keys.RangeEnd),
			MinRevision:   options.MinRevision,
			MaxRevision:   options.MaxRevision,
			KeyContains:   []byte(options.KeyContains),
			DeletionsOnly: options.DeletionsOnly,
			WithValues:    options.WithValues,
			WithPrevious:  options.WithPrevious,
			Limit:         options.PageSize,
		}
		for {
			page, err := sendRequest(ctx, c, c.history.ListVersions, request, maxReadAttempts)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, version := range page.GetVersions() {
				if !yield(version, nil) {
					return
				}
			}
			if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 {
				return
			}
		}
	}
}

// HistoryGapError reports a time for which the store's state is unknown: one before an import, between a backup
// and its restore, or among the writes that lost members held.
type HistoryGapError struct {
	Gap *historypb.HistoryGap
}

func (e *HistoryGapError) Error() string { return e.Gap.DescribeBounds(historypb.FormatTime) }

// Is makes a gap at the start of the window match rpctypes.ErrCompacted, like any other time before the window.
func (e *HistoryGapError) Is(target error) bool {
	return e.Gap.GetStartUnixNanos() == 0 && target == rpctypes.ErrCompacted
}

// GetRevisionAt returns the last revision that was committed at or before the given time. It can fail with a
// *HistoryGapError.
func (c *Client) GetRevisionAt(ctx context.Context, at time.Time) (int64, error) {
	// Sub saturates, whereas UnixNano is undefined outside the years 1678 to 2262.
	query := &historypb.ResolveTimeRequest_UnixNanos{UnixNanos: int64(at.Sub(time.Unix(0, 0)))}
	response, err := sendRequest(ctx, c, c.history.ResolveTime, &historypb.ResolveTimeRequest{Query: query}, maxReadAttempts)
	return response.GetRevision(), err
}

// GetCommitTime returns the time at which revision was committed, or the zero time for an empty store's revision.
func (c *Client) GetCommitTime(ctx context.Context, revision int64) (time.Time, error) {
	query := &historypb.ResolveTimeRequest_Revision{Revision: revision}
	response, err := sendRequest(ctx, c, c.history.ResolveTime, &historypb.ResolveTimeRequest{Query: query}, maxReadAttempts)
	return ConvertUnixNanos(response.GetCommitUnixNanos()), err
}

// ConvertUnixNanos converts a time field of package historypb. An unknown time becomes the zero time.
func ConvertUnixNanos(unixNanos int64) time.Time {
	if unixNanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanos)
}

// GetTimeUncertainty returns by how much a revision may have been committed after commitTime, which must have its full
// precision. It is zero unless the clocks of the running voters differed.
func GetTimeUncertainty(commitTime time.Time) time.Duration {
	if commitTime.IsZero() {
		return 0
	}
	return clock.DecodeUncertainty(commitTime.UnixNano())
}

// GetRetention describes the window of retained history.
func (c *Client) GetRetention(ctx context.Context) (*historypb.GetRetentionResponse, error) {
	return sendRequest(ctx, c, c.history.GetRetention, &historypb.GetRetentionRequest{}, maxReadAttempts)
}

// RestoreOptions modifies Restore and Undelete.
type RestoreOptions struct {
	// DryRun returns the plan and writes nothing.
	DryRun bool
	// GuardRevision, if not zero, makes the call fail with ErrConflict if a key that it would change was modified
	// after that revision. Pass the revision that a dry run returned.
	GuardRevision int64
}

// Restore atomically makes keys equal to their state at revision: it also deletes the keys created since. Each changed
// key gets its own revision, from the response's FirstRevision to its Revision.
// It copies bytes, and so applies none of the safety rules that revctl has for Kubernetes objects.
func (c *Client) Restore(ctx context.Context, keys Keys, revision int64, options RestoreOptions) (*historypb.RestoreResponse, error) {
	request := newRestoreRequest(keys, options)
	request.Source = &historypb.RestoreRequest_Revision{Revision: revision}
	return sendRequest(ctx, c, c.history.Restore, request, 1)
}

// Undelete atomically recreates each absent key whose last deletion is retained and is at or after
// minRevision.
func (c *Client) Undelete(ctx context.Context, keys Keys, minRevision int64, options RestoreOptions) (*historypb.RestoreResponse, error) {
	request := newRestoreRequest(keys, options)
	request.Source = &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{MinRevision: minRevision}}
	return sendRequest(ctx, c, c.history.Restore, request, 1)
}

func newRestoreRequest(keys Keys, options RestoreOptions) *historypb.RestoreRequest {
	return &historypb.RestoreRequest{
		Key:           []byte(keys.Key),
		RangeEnd:      []byte(keys.RangeEnd),
		GuardRevision: options.GuardRevision,
		DryRun:        options.DryRun,
	}
}

// maxRestoreMessageBytes is below the default --max-request-bytes of 1.5 MiB.
const maxRestoreMessageBytes = 1 << 20

// ApplyRestore atomically makes writes that the caller planned, in their order and in consecutive revisions that are
// recorded as a restore of sourceRevision. It fails with ErrConflict unless every write's guard holds.
func (c *Client) ApplyRestore(ctx context.Context, sourceRevision int64, writes []*historypb.RestoreWrite) (*historypb.RestoreResponse, error) {
	last, lastBytes := &historypb.RestoreWrites{SourceRevision: sourceRevision}, 0
	messages := []*historypb.RestoreWrites{last}
	for _, write := range writes {
		writeBytes := proto.Size(write)
		if lastBytes > 0 && lastBytes+writeBytes > maxRestoreMessageBytes {
			last, lastBytes = &historypb.RestoreWrites{}, 0
			messages = append(messages, last)
		}
		last.Writes, lastBytes = append(last.Writes, write), lastBytes+writeBytes
	}
	if len(messages) > 1 {
		return sendRequest(ctx, c, c.streamRestore, messages, 1)
	}
	return sendRequest(ctx, c, c.history.Restore, &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: last}}, 1)
}

// CheckRestore is a dry run of ApplyRestore, for writes that fit one request.
func (c *Client) CheckRestore(ctx context.Context, sourceRevision int64, writes []*historypb.RestoreWrite) (*historypb.RestoreResponse, error) {
	source := &historypb.RestoreRequest_Writes{Writes: &historypb.RestoreWrites{SourceRevision: sourceRevision, Writes: writes}}
	return sendRequest(ctx, c, c.history.Restore, &historypb.RestoreRequest{Source: source, DryRun: true}, maxReadAttempts)
}

func (c *Client) streamRestore(ctx context.Context, messages []*historypb.RestoreWrites, options ...grpc.CallOption) (*historypb.RestoreResponse, error) {
	stream, err := c.history.RestoreStream(ctx, options...)
	for index := 0; index < len(messages) && err == nil; index++ {
		err = stream.Send(messages[index])
	}
	// With io.EOF the call has already ended, and the receive returns its status.
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return stream.CloseAndRecv()
}

// Purge irreversibly discards the history before revision, or before the current revision if it is zero. It returns
// the new oldest readable revision. Members erase their files afterwards: see ErasedRevision in GetRetention.
func (c *Client) Purge(ctx context.Context, revision int64) (oldestRevision int64, err error) {
	response, err := sendRequest(ctx, c, c.history.Purge, &historypb.PurgeRequest{Revision: revision}, 1)
	return response.GetOldestRevision(), err
}

// Attest passes an operator's statement to a member that waits to vote, and returns that member's id. The Client
// must have that member as its only endpoint. A false statement can lose acknowledged writes.
func (c *Client) Attest(ctx context.Context, statement *historypb.AttestRequest) (memberID uint64, err error) {
	response, err := sendRequest(ctx, c, c.history.Attest, statement, 1)
	return response.GetMemberId(), err
}

package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
)

// Store holds objects whose keys are relative paths with slashes. It is safe for concurrent use.
type Store interface {
	// String returns the location, without credentials.
	fmt.Stringer
	// CreateObject durably and atomically creates an object, which must not be empty. Its error matches fs.ErrExist if the key has one, which
	// can be from an earlier attempt of this call. After any other error, the object may exist.
	CreateObject(ctx context.Context, key string, content []byte) error
	// ReadObject fails with fs.ErrNotExist if the key has no object.
	ReadObject(ctx context.Context, key string) ([]byte, error)
	// ReadRange is ReadObject for sizeBytes bytes from offset on. It fails if the object ends earlier.
	ReadRange(ctx context.Context, key string, offset, sizeBytes int64) ([]byte, error)
	// ListKeys yields the keys below directory that are above afterKey, in ascending order.
	ListKeys(ctx context.Context, directory, afterKey string) iter.Seq2[string, error]
	// DeleteObject also succeeds if the key has no object.
	DeleteObject(ctx context.Context, key string) error
}

// Open returns the store at location, which is a directory, file://DIRECTORY or s3://BUCKET/PREFIX. It does not access
// it. reportRetry, unless it is nil, gets each failure after which a request is repeated, from any goroutine.
func Open(location string, reportRetry func(error)) (Store, error) {
	scheme, rest, hasScheme := strings.Cut(strings.TrimSpace(location), "://")
	switch scheme = strings.ToLower(scheme); {
	case !hasScheme && (scheme == "" || strings.HasPrefix(scheme, "s3:")), hasScheme && rest == "":
		return nil, errors.New("the location is incomplete, expected a directory or s3://BUCKET/PREFIX")
	case !hasScheme:
		return Directory(location), nil
	case scheme == "file":
		return Directory(rest), nil
	case scheme == "s3":
		return openBucket(rest, defaultTimeouts, reportRetry)
	default:
		return nil, fmt.Errorf("the location has the scheme %q, expected a directory or s3://BUCKET/PREFIX; "+
			"AWS_ENDPOINT_URL selects another server than Amazon's", scheme)
	}
}

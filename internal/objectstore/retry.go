package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// timeouts bound the requests to a bucket.
type timeouts struct {
	// stall is the time without progress after which an attempt fails.
	stall time.Duration
	// retry is the time after its first failure for which a request is repeated.
	retry time.Duration
	// The delay between two attempts doubles from minDelay to maxDelay.
	minDelay, maxDelay time.Duration
}

var defaultTimeouts = timeouts{
	stall: 15 * time.Second, retry: time.Minute, minDelay: 100 * time.Millisecond, maxDelay: 5 * time.Second,
}

// runRequest repeats attempt after a transient failure. Its error names operation and key.
func (b *bucket) runRequest(ctx context.Context, operation, key string, attempt func() error) error {
	var deadline time.Time
	for delay := b.timeouts.minDelay; ; delay = min(2*delay, b.timeouts.maxDelay) {
		attemptErr := attempt()
		if attemptErr == nil {
			return nil
		}
		err := &fs.PathError{Op: operation, Path: b.String() + "/" + key, Err: convertError(attemptErr)}
		if deadline.IsZero() {
			if deadline = time.Now().Add(b.timeouts.retry); namesRegion(attemptErr) {
				continue
			}
		}
		if ctx.Err() != nil || !isTransient(attemptErr) || time.Now().After(deadline) {
			return err
		}
		if b.reportRetry != nil {
			b.reportRetry(err)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			return err
		}
	}
}

// namesRegion reports an error from which minio-go can have learned the bucket's region for the next attempt.
func namesRegion(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.Region != "" &&
		slices.Contains([]string{minio.AuthorizationHeaderMalformed, minio.InvalidRegion, minio.AccessDenied}, response.Code)
}

func convertError(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case response.StatusCode == http.StatusForbidden:
		return denialError{err}
	default:
		return err
	}
}

// denialError keeps the server's message.
type denialError struct{ error }

func (denialError) Is(target error) bool { return target == fs.ErrPermission }

// transientCodes have status 400.
var transientCodes = []string{"RequestTimeout", "BadDigest", "IncompleteBody", "ExpiredToken"}

// isTransient is true unless the server has refused the request for good, or cannot be used.
func isTransient(err error) bool {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted ||
		errors.Is(err, ErrUnsafeServer) || errors.Is(err, errCredentials) || errors.Is(err, errShortObject) {
		return false
	}
	switch response := minio.ToErrorResponse(err); response.StatusCode {
	case 0, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotImplemented:
		return false
	default:
		return response.StatusCode >= http.StatusInternalServerError || slices.Contains(transientCodes, response.Code)
	}
}

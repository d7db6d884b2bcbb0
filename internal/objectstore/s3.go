package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// The first page of a list is short, because many callers need only one key. It is still checked for its order.
	firstPageKeyCount = 100
	pageKeyCount      = 1000
	// confirmedSuffixBytes covers the checksum or the authentication tag at the end of an object.
	confirmedSuffixBytes = 128
)

var errShortObject = errors.New("the object ends before the requested range")

// bucket is a Store in S3.
type bucket struct {
	client *minio.Client
	// prefix is empty or ends with a slash.
	name, prefix string
	timeouts     timeouts
	reportRetry  func(error)
}

// openBucket takes BUCKET/PREFIX, and its other settings from the variables of Amazon's tools.
func openBucket(location string, timeouts timeouts, reportRetry func(error)) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://BUCKET/PREFIX: %w", err)
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL is invalid, expected http://HOST:PORT or https://HOST:PORT")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // Concurrent small reads would otherwise reconnect.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: checkedTransport{transport, timeouts.stall},
		Creds:     credentials.New(&credentialSource{&credentials.EnvAWS{}, &http.Client{Transport: transport}}),
		Secure:    endpoint.Scheme == "https",
		Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		// minio-go would rewind the body of a PUT while the failed attempt still reads it, so runRequest repeats.
		MaxRetries: 1,
	})
	if prefix = strings.Trim(path.Clean("/"+prefix), "/"); prefix != "" {
		prefix += "/"
	}
	return &bucket{client, name, prefix, timeouts, reportRetry}, err
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b *bucket) CreateObject(ctx context.Context, key string, content []byte) error {
	// minio-go omits the condition from a multipart upload.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	expectedETag, sizeBytes := fmt.Sprintf("%x", md5.Sum(content)), int64(len(content))
	return b.runRequest(ctx, "create", key, func() error {
		created, err := b.client.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(content), sizeBytes, options)
		if err != nil || created.ETag == expectedETag {
			return err
		}
		// A server that encrypts with a managed key has other ETags, so only a read shows that it has the object.
		offset := max(0, sizeBytes-confirmedSuffixBytes)
		if suffix, err := b.fetchRange(ctx, key, offset, sizeBytes-offset); err != nil {
			return fmt.Errorf("the server has accepted the object, but does not return it: %s", err.Error())
		} else if !bytes.Equal(suffix, content[offset:]) {
			return errors.New("the server has accepted the object, but returns other content")
		}
		return nil
	})
}

func (b *bucket) ReadObject(ctx context.Context, key string) (content []byte, err error) {
	err = b.runRequest(ctx, "read", key, func() (err error) {
		content, _, err = b.fetchObject(ctx, key, minio.GetObjectOptions{})
		return err
	})
	return content, err
}

func (b *bucket) fetchObject(ctx context.Context, key string, options minio.GetObjectOptions) ([]byte, http.Header, error) {
	body, _, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+key, options)
	if err != nil {
		return nil, nil, err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return content, header, err
}

func (b *bucket) ReadRange(ctx context.Context, key string, offset, sizeBytes int64) (content []byte, err error) {
	err = b.runRequest(ctx, "read", key, func() (err error) {
		content, err = b.fetchRange(ctx, key, offset, sizeBytes)
		return err
	})
	return content, err
}

func (b *bucket) fetchRange(ctx context.Context, key string, offset, sizeBytes int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+sizeBytes-1); err != nil {
		return nil, err
	}
	content, header, err := b.fetchObject(ctx, key, options)
	expectedRange := fmt.Sprintf("bytes %d-%d/", offset, offset+int64(len(content))-1)
	switch actualRange := header.Get("Content-Range"); {
	case err != nil:
		return nil, err
	case !strings.HasPrefix(actualRange, expectedRange) || int64(len(content)) > sizeBytes:
		return nil, fmt.Errorf("the response has the range %q, expected %d bytes from offset %d", actualRange, sizeBytes, offset)
	case int64(len(content)) < sizeBytes:
		return nil, errShortObject
	}
	return content, nil
}

// ListKeys ends only at an empty page, because a server or a proxy can cut a page without marking it as truncated.
func (b *bucket) ListKeys(ctx context.Context, directory, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for lastKey, maxCount := afterKey, firstPageKeyCount; ; maxCount = pageKeyCount {
			var keys []string
			err := b.runRequest(ctx, "list", directory, func() (err error) {
				keys, err = b.fetchKeys(ctx, directory, lastKey, maxCount)
				return err
			})
			if err != nil {
				yield("", err)
			}
			if err != nil || len(keys) == 0 {
				return
			}
			for _, lastKey = range keys {
				if !yield(lastKey, nil) {
					return
				}
			}
		}
	}
}

// fetchKeys returns up to maxCount keys, and fails unless they ascend from afterKey.
func (b *bucket) fetchKeys(ctx context.Context, directory, afterKey string, maxCount int) (keys []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true, MaxKeys: maxCount}
	if afterKey != "" {
		options.StartAfter = b.prefix + afterKey
	}
	previousKey := options.StartAfter
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if object.Key <= previousKey || !strings.HasPrefix(object.Key, options.Prefix) {
			return nil, fmt.Errorf("the key %q follows %q, expected the keys of %q in ascending order: %w",
				object.Key, previousKey, options.Prefix, ErrUnsafeServer)
		}
		if previousKey, keys = object.Key, append(keys, object.Key[len(b.prefix):]); len(keys) == maxCount {
			break
		}
	}
	return keys, ctx.Err() // The iterator can end without an error when ctx does.
}

func (b *bucket) DeleteObject(ctx context.Context, key string) error {
	err := b.runRequest(ctx, "delete", key, func() error {
		return b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

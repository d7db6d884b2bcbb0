package objectstore

import (
	"bytes"
	"cmp"
	"context"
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
	maxAttemptCount = 3
)

// bucket is a Store in S3.
type bucket struct {
	client *minio.Client
	// prefix is empty or ends with a slash.
	name, prefix string
}

// openBucket takes BUCKET/PREFIX, and its other settings from the variables of Amazon's tools.
func openBucket(location string) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://BUCKET/PREFIX: %w", err)
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL is invalid, expected http://HOST:PORT or https://HOST:PORT")
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // Concurrent small reads would otherwise reconnect.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport,
		Creds:     credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount,
	})
	if prefix = strings.Trim(path.Clean("/"+prefix), "/"); prefix != "" {
		prefix += "/"
	}
	return &bucket{client, name, prefix}, err
}

func (b *bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b *bucket) wrapError(operation, key string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: b.String() + "/" + key, Err: err}
}

func (b *bucket) CreateObject(ctx context.Context, key string, content []byte) error {
	// minio-go omits the condition from a multipart upload.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(content), int64(len(content)), options)
	return b.wrapError("create", key, err)
}

func (b *bucket) ReadObject(ctx context.Context, key string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+key, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.wrapError("read", key, err)
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return content, b.wrapError("read", key, err)
}

func (b *bucket) ReadRange(ctx context.Context, key string, offset, sizeBytes int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+sizeBytes-1); err != nil {
		return nil, b.wrapError("read", key, err)
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+key, options)
	if err != nil {
		return nil, b.wrapError("read", key, err)
	}
	defer body.Close()
	content := make([]byte, sizeBytes)
	_, err = io.ReadFull(body, content)
	return content, b.wrapError("read", key, err)
}

func (b *bucket) ListKeys(ctx context.Context, directory, afterKey string) iter.Seq2[string, error] {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}
	if afterKey != "" {
		options.StartAfter = b.prefix + afterKey
	}
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), b.wrapError("list", directory, object.Err)) ||
				object.Err != nil {
				return
			}
		}
		// The iterator can end without an error when ctx does.
		if ctx.Err() != nil {
			yield("", b.wrapError("list", directory, ctx.Err()))
		}
	}
}

func (b *bucket) DeleteObject(ctx context.Context, key string) error {
	return b.wrapError("delete", key, b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{}))
}

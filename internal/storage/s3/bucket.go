package s3

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

const (
	// The timeout of a request other than an upload is baseTimeout plus its size at minBytesPerSecond.
	baseTimeout       = 8 * time.Second
	minBytesPerSecond = 1 << 20
	listPageTimeout   = time.Minute
)

// Bucket is the keys under one prefix of a bucket.
type Bucket struct {
	client *minio.Core
	name   string
	prefix string // Empty, or ends with a slash.
	// encryption is nil for the default of the bucket.
	encryption encrypt.ServerSide
	// listPageTimeout applies to each page, because the number of pages grows with the retention.
	listPageTimeout time.Duration
}

func newRequestContext(sizeBytes int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), baseTimeout+time.Duration(sizeBytes/minBytesPerSecond)*time.Second)
}

// Read implements object.Bucket.
func (bucket *Bucket) Read(key string, offset, size int64) ([]byte, error) {
	ctx, cancel := newRequestContext(size)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	body, _, _, err := bucket.client.GetObject(ctx, bucket.name, bucket.prefix+key, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(body, data)
	return data, err
}

// ReadWriteTime implements object.Bucket.
func (bucket *Bucket) ReadWriteTime(key string) (int64, error) {
	ctx, cancel := newRequestContext(0)
	defer cancel()
	info, err := bucket.client.StatObject(ctx, bucket.name, bucket.prefix+key, minio.StatObjectOptions{})
	return info.LastModified.Unix(), err
}

// ReadSize implements object.Bucket.
func (bucket *Bucket) ReadSize(key string) (int64, error) {
	ctx, cancel := newRequestContext(0)
	defer cancel()
	info, err := bucket.client.StatObject(ctx, bucket.name, bucket.prefix+key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return 0, nil
	}
	return info.Size, err
}

// List implements object.Bucket.
func (bucket *Bucket) List(prefix string) ([]string, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timer := time.AfterFunc(bucket.listPageTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var keys []string
	for entry := range bucket.client.ListObjectsIter(ctx, bucket.name, minio.ListObjectsOptions{Prefix: bucket.prefix + prefix, Recursive: true}) {
		if entry.Err != nil {
			return nil, cmp.Or(context.Cause(ctx), entry.Err)
		}
		timer.Reset(bucket.listPageTimeout)
		keys = append(keys, strings.TrimPrefix(entry.Key, bucket.prefix))
	}
	return keys, context.Cause(ctx) // The iterator ends without an error if ctx ends between two pages.
}

// Delete implements object.Bucket.
func (bucket *Bucket) Delete(key string) error {
	ctx, cancel := newRequestContext(0)
	defer cancel()
	return bucket.client.RemoveObject(ctx, bucket.name, bucket.prefix+key, minio.RemoveObjectOptions{})
}

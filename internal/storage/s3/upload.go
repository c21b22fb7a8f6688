package s3

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// partBytes is the smallest size that S3 allows. A failed request repeats only its part.
	partBytes = 5 << 20
	// minUploadBytesPerSecond bounds the time in which the socket buffers, which can hold a whole part, are sent.
	minUploadBytesPerSecond = 128 << 10
)

// progressTimer restarts its timeout whenever the library reports sent bytes through Read.
type progressTimer struct {
	*time.Timer
	timeout time.Duration
}

func (timer progressTimer) Read(sent []byte) (int, error) {
	timer.Reset(timer.timeout)
	return len(sent), nil
}

// Put implements object.Bucket. Its timeout applies to the time without progress, so it does not limit the size.
func (bucket *Bucket) Put(key string, data []byte) error {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timeout := baseTimeout + time.Duration(min(len(data), partBytes)/minUploadBytesPerSecond)*time.Second
	timer := progressTimer{time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }), timeout}
	defer timer.Stop()
	_, err := bucket.client.Client.PutObject(ctx, bucket.name, bucket.prefix+key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{
		PartSize: partBytes, NumThreads: 1, SendContentMd5: true, ServerSideEncryption: bucket.encryption, Progress: timer,
	})
	if len(data) > partBytes {
		bucket.abortUploads(key)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// abortUploads deletes the parts that a timeout or a crash has left of key, which List does not show. It ignores
// errors, because the credentials need not allow this.
func (bucket *Bucket) abortUploads(key string) {
	ctx, cancel := newRequestContext(0)
	defer cancel()
	_ = bucket.client.RemoveIncompleteUpload(ctx, bucket.name, bucket.prefix+key)
}

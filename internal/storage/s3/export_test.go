package s3

import (
	"context"
	"net"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// OpenWithDialer is Open, except that dial replaces the network for the bucket and for all credential providers.
func (config Config) OpenWithDialer(dial func() (net.Conn, error)) (*Bucket, error) {
	return config.openWithTransport(func(bool) (*http.Transport, error) {
		return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return dial() }}, nil
	})
}

func (bucket *Bucket) GetClient() *minio.Core { return bucket.client }

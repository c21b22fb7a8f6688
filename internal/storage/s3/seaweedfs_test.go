package s3_test

import (
	"bytes"
	"crypto/rand"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

func TestEncryptedMultipartUploadWithEachAddressing(t *testing.T) {
	_, config := clustertest.StartSeaweedFS(t)
	serverURL, err := url.Parse(config.URL)
	clustertest.RequireNoError(t, err)
	data := make([]byte, 11<<20)
	_, _ = rand.Read(data)
	for addressing, host := range map[string]string{"path": serverURL.Host, "virtual": "s3.test"} {
		config.URL, config.Addressing, config.Encryption = "http://"+host+"/traces/"+addressing, addressing, "AES256"
		bucket, err := config.OpenWithDialer(func() (net.Conn, error) { return net.Dial("tcp", serverURL.Host) })
		clustertest.RequireNoError(t, err)
		client, key := bucket.GetClient(), addressing+"/block"
		if signed, err := client.PresignedGetObject(t.Context(), "traces", key, 1e9, nil); err != nil || strings.HasPrefix(signed.Host, "traces.") != (addressing == "virtual") {
			t.Errorf("addressing=%s: the object's URL is %v with error %v", addressing, signed, err)
		}
		_, err = client.NewMultipartUpload(t.Context(), "traces", key, minio.PutObjectOptions{}) // As a crash leaves it.
		clustertest.RequireNoError(t, err)
		clustertest.RequireNoError(t, bucket.Put("block", data))
		for upload := range client.ListIncompleteUploads(t.Context(), "traces", "", true) {
			t.Errorf("addressing=%s: found the incomplete upload %+v, expected none", addressing, upload)
		}
		const offset, size = 4<<20 + 1, 2 << 20 // Across two parts.
		if actual, err := bucket.Read("block", offset, size); err != nil || !bytes.Equal(actual, data[offset:][:size]) {
			t.Errorf("addressing=%s: read other bytes with error %v", addressing, err)
		}
		info, err := client.StatObject(t.Context(), "traces", key, minio.StatObjectOptions{})
		if actual := info.Metadata.Get("X-Amz-Server-Side-Encryption"); err != nil || actual != "AES256" || info.Size != int64(len(data)) {
			t.Errorf("addressing=%s: %d bytes have the encryption %q with error %v, expected %d and AES256", addressing, info.Size, actual, err, len(data))
		}
		if keys, err := bucket.List(""); err != nil || !slices.Equal(keys, []string{"block"}) {
			t.Errorf("addressing=%s: listed %q with error %v, expected only block", addressing, keys, err)
		}
		clustertest.RequireNoError(t, bucket.Delete("block"))
	}
}

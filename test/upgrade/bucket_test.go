package upgrade

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/spanfold/spanfold/internal/storage/s3"
)

// bucketDirectoryName is the directory of bucketArchive that has one file per key, beside the data directories.
const bucketDirectoryName = "bucket"

func listBucketArguments(config s3.Config) []string {
	return []string{"--s3-url=" + config.URL, "--s3-credentials-file=" + config.CredentialsFile, "--s3-upload-age=2s"}
}

func downloadBucket(t *testing.T, config s3.Config, outputDirectory string) {
	parsed, err := url.Parse(config.URL)
	requireNoError(t, err)
	name, prefix, _ := strings.Cut(parsed.Path[1:], "/")
	keys := credentials.NewFileAWSCredentials(config.CredentialsFile, "default")
	client, err := minio.New(parsed.Host, &minio.Options{Creds: keys})
	requireNoError(t, err)
	for entry := range client.ListObjectsIter(t.Context(), name, minio.ListObjectsOptions{Recursive: true}) {
		requireNoError(t, entry.Err)
		path := filepath.Join(outputDirectory, strings.TrimPrefix(entry.Key, prefix))
		requireNoError(t, client.FGetObject(t.Context(), name, entry.Key, path, minio.GetObjectOptions{}))
	}
}

func uploadBucket(t *testing.T, config s3.Config, inputDirectory string) {
	bucket, err := config.Open()
	requireNoError(t, err)
	files := os.DirFS(inputDirectory)
	waitUntil(t, func() error {
		return fs.WalkDir(files, ".", func(key string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			contents, err := fs.ReadFile(files, key)
			return errors.Join(err, bucket.Put(key, contents))
		})
	})
}

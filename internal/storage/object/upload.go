package object

import (
	"errors"
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/state"
)

// markerName is an object that holds the name of its directory. It is written before the directory
// is recorded, so a worker that cannot read it has another bucket than the rest of the cluster.
const markerName = "cluster"

// bucketRecord is the value of state.BucketKey.
type bucketRecord struct {
	state.Versioned
	// Directory is random, so only copies of one cluster share it.
	Directory string `json:"directory"`
	// ClusterIDs holds the ID of each cluster that has swept the directory with this metadata, oldest first.
	ClusterIDs []clusterid.ID `json:"cluster_ids,omitempty"`
}

// readBucketDirectory returns "" until a worker has created the directory.
func (client *Client) readBucketDirectory() (string, error) {
	records, err := state.ReadRecords[bucketRecord](client.environment.Meta, meta.SelectKey(state.BucketKey))
	if len(records) == 0 {
		return "", err
	}
	return records[0].Directory, nil
}

// HasBucketDirectory reports whether the metadata names the cluster's directory.
func (client *Client) HasBucketDirectory() (bool, error) {
	directory, err := client.readBucketDirectory()
	return directory != "", err
}

// recordBucketDirectory returns meta.ErrConflict if the metadata already names a directory.
func (client *Client) recordBucketDirectory(directory string) error {
	write := meta.Write{Key: state.BucketKey, Value: state.Encode(bucketRecord{Directory: directory})}
	_, err := client.environment.Meta.Commit([]meta.Condition{{Key: state.BucketKey}}, []meta.Write{write})
	return err
}

// CheckMarker fails unless this node's bucket answers, and has the marker of directory.
func (client *Client) CheckMarker(directory string) error {
	if client.bucket == nil {
		return client.newNoBucketError()
	}
	key := formatBucketKey(directory, markerName)
	if _, err := client.bucket.Read(key, 0, int64(len(directory))); err != nil {
		return fmt.Errorf("read the cluster's marker %s under --s3-url: %w", key, err)
	}
	return nil
}

// openBucketDirectory creates the cluster's directory, or checks that this node's bucket has it.
func (client *Client) openBucketDirectory() (string, error) {
	directory, err := client.readBucketDirectory()
	if err != nil {
		return "", err
	}
	if directory != "" {
		return directory, client.CheckMarker(directory)
	}
	directory = fmt.Sprintf("%016x", client.environment.Scheduler.GenerateRandom())
	key := formatBucketKey(directory, markerName)
	if err := client.bucket.Put(key, []byte(directory)); err != nil {
		return "", err
	}
	if err := client.recordBucketDirectory(directory); !errors.Is(err, meta.ErrConflict) {
		return directory, err
	}
	if err := client.bucket.Delete(key); err != nil {
		return "", err
	}
	return client.openBucketDirectory()
}

// Upload copies an object to the bucket, and removes the holders from its catalog entry unless that
// has changed. All attempts write the same bytes to the same key, so they need no other guard.
func (client *Client) Upload(object *state.Object) error {
	directory, err := client.openBucketDirectory()
	if err != nil {
		return err
	}
	data, err := client.Read(object, 0, object.Size)
	if err != nil {
		return err
	}
	uploaded := *object
	uploaded.Holders, uploaded.BucketDirectory = nil, directory
	if err := client.bucket.Put(FormatUploadedKey(&uploaded), encodeFrames(object.Name, data)); err != nil {
		return err
	}
	if err := client.checkUploadPresence(&uploaded, true); err != nil {
		return err
	}
	if err := client.RecordUpload(object, directory); !errors.Is(err, meta.ErrConflict) {
		return err
	}
	return nil
}

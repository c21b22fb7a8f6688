package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
)

// BackupRequest is the body of POST /spanfold/v1/backup/snapshot.
type BackupRequest struct {
	// ClusterID, unless empty, makes the request fail on any other cluster.
	ClusterID string `json:"cluster_id,omitempty"`
	// HistoryID, unless empty, makes the request fail on a cluster whose history lacks that backup.
	HistoryID string `json:"history_id,omitempty"`
	// Revision, unless 0, makes the request fail on a cluster that has discarded lost objects since that revision.
	Revision int64 `json:"revision,omitempty"`
	// PresentObjects names the objects that the response omits.
	PresentObjects []string `json:"present_objects,omitempty"`
	// PresentHashes does the same with 8 little-endian bytes per name: its XXH3 with the seed HashSeed.
	PresentHashes []byte `json:"present_hashes,omitempty"`
	HashSeed      uint32 `json:"hash_seed,omitempty"`
}

// RestoreTarget is the response of POST /spanfold/v1/backup/restores/target.
type RestoreTarget struct {
	ClusterID string `json:"cluster_id"`
}

// RestoreProgress is the response of POST /spanfold/v1/backup/restores.
type RestoreProgress struct {
	// RestoredCounts holds the number of restored objects of each partition.
	RestoredCounts []int `json:"restored_counts"`
	// ExpiredObjectCount counts the backup's objects that are older than the cluster's retention.
	ExpiredObjectCount int `json:"expired_object_count"`
}

// RestoreCompletion is the response of POST /spanfold/v1/backup/restores/{id}/finish.
type RestoreCompletion struct {
	// WaitingFor is empty once the restore has finished.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// StreamBackup calls read with a tar archive of the backup's files. It is complete only if it ends with the manifest.
func (client *Client) StreamBackup(ctx context.Context, request BackupRequest, read func(io.Reader) error) error {
	response, err := client.sendRequest(ctx, http.MethodPost, "/backup/snapshot", request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response.Body)
}

// GetRestoreTarget returns the cluster's ID, which the first call may create.
func (client *Client) GetRestoreTarget(ctx context.Context) (RestoreTarget, error) {
	return fetchDocument[RestoreTarget](ctx, client, http.MethodPost, "/backup/restores/target", nil)
}

// BeginRestore reserves the cluster for the backup with the given manifest file. It is idempotent.
func (client *Client) BeginRestore(ctx context.Context, manifest []byte) (progress RestoreProgress, err error) {
	err = client.postFile(ctx, "/backup/restores", manifest, &progress)
	return progress, err
}

// RestoreObject sends the file of the manifest entry that has the given index within its partition. It is idempotent.
func (client *Client) RestoreObject(ctx context.Context, backupID string, index int, entry json.RawMessage, file []byte) error {
	parameters := url.Values{"index": {strconv.Itoa(index)}, "entry": {string(entry)}}
	return client.postFile(ctx, "/backup/restores/"+url.PathEscape(backupID)+"/objects?"+parameters.Encode(), file, &struct{}{})
}

// FinishRestore completes a restore whose objects have all been sent. Repeat it until WaitingFor is empty.
func (client *Client) FinishRestore(ctx context.Context, backupID string) (RestoreCompletion, error) {
	return fetchDocument[RestoreCompletion](ctx, client, http.MethodPost, "/backup/restores/"+url.PathEscape(backupID)+"/finish", nil)
}

func (client *Client) postFile(ctx context.Context, path string, file []byte, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, client.baseURL+PathPrefix+path, bytes.NewReader(file))
	if err != nil {
		return fmt.Errorf("invalid API URL: %w", err)
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := client.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return decodeError(response)
	}
	return json.NewDecoder(response.Body).Decode(document)
}

package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	partitionConcurrency   = 3
	completionPollInterval = 500 * time.Millisecond
)

// Restore copies the backup in directory into a new cluster, or continues an interrupted restore.
// It calls reportWait whenever the cluster starts to wait for another condition.
// Unless discardFrom is zero, it omits the results of the windows that end after that time.
func Restore(
	ctx context.Context, client *api.Client, directory string, discardFrom time.Time, reportWait func(condition string),
) (Summary, error) {
	lock, err := lockDirectory(directory, unix.LOCK_SH)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	manifest, encoded, err := readManifest(directory)
	if err == nil && !discardFrom.IsZero() {
		manifest.discardWindows(discardFrom.Unix())
		encoded = encodeManifest(manifest)
		manifest, err = DecodeManifest(encoded) // The ID is the checksum of the contents.
	}
	// A cluster accepts only one backup, so all files are verified before it is reserved.
	for index := 0; err == nil && index < len(manifest.Entries); index++ {
		if _, err = readObjectFile(directory, manifest.Entries[index]); ctx.Err() != nil {
			return Summary{}, ctx.Err()
		}
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	}
	marker, err := fetchRestoreMarker(ctx, client, directory)
	if err != nil {
		return Summary{}, err
	}
	progress, err := marker.beginRestore(ctx, client, encoded)
	if err != nil {
		return Summary{}, err
	}
	summary, err := sendObjects(ctx, client, directory, manifest, progress)
	if err == nil {
		err = waitForCompletion(ctx, client, manifest.ID, reportWait)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("the restore has not finished, and repeating the command continues it: %w", err)
	}
	marker.removeFiles()
	return summary, nil
}

func sendObjects(ctx context.Context, client *api.Client, directory string, manifest *Manifest, progress api.RestoreProgress) (Summary, error) {
	partitions, err := manifest.groupEntries()
	if err != nil {
		return Summary{}, err
	}
	if len(progress.RestoredCounts) != len(partitions) {
		return Summary{}, fmt.Errorf("the response describes %d partitions, expected %d", len(progress.RestoredCounts), len(partitions))
	}
	summary := Summary{ExpiredObjectCount: progress.ExpiredObjectCount}
	summary.describeManifest(manifest)
	var summaryMutex sync.Mutex
	sendObject := func(ctx context.Context, index int, entry Entry) error {
		file, err := readObjectFile(directory, entry)
		if err != nil {
			return err
		}
		if err := client.RestoreObject(ctx, manifest.ID, index, state.Encode(entry), file); err != nil {
			return err
		}
		summaryMutex.Lock()
		defer summaryMutex.Unlock()
		summary.addTransfer(file)
		return nil
	}
	sendPrefixes := func(countEntries func([]Entry) int) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(partitionConcurrency)
		for partition, entries := range partitions {
			group.Go(func() error {
				for index, count := &progress.RestoredCounts[partition], countEntries(entries); *index < count; *index++ {
					if err := sendObject(ctx, *index, entries[*index]); err != nil {
						return err
					}
				}
				return nil
			})
		}
		return group.Wait()
	}
	// The cluster stores every new span raw until it has the archive of all partitions.
	if err = sendPrefixes(countArchiveEntries); err == nil {
		err = sendPrefixes(func(entries []Entry) int { return len(entries) })
	}
	return summary, err
}

func waitForCompletion(ctx context.Context, client *api.Client, backupID string, reportWait func(string)) error {
	for reported := ""; ; time.Sleep(completionPollInterval) {
		completion, err := client.FinishRestore(ctx, backupID)
		if err != nil || completion.WaitingFor == "" {
			return err
		}
		if completion.WaitingFor != reported {
			reported = completion.WaitingFor
			reportWait(reported)
		}
	}
}

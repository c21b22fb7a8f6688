package inspect

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/node/nodeid"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// createMetaDataDirectory returns the data directory of a stopped member. A single member would delay its start.
func createMetaDataDirectory(t *testing.T) (directory string) {
	port, err := localcluster.FindFreeBasePort()
	otlptest.CheckNoError(t, err)
	addresses := []string{fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+meta.MemberPortCount)}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var started *member.Member
	for index, address := range addresses {
		directory = t.TempDir()
		id := fmt.Sprint("n", index)
		_, err := nodeid.Open(nodeid.Options{DataDirectory: directory, ReadMemberID: func() (string, error) { return id, nil }})
		otlptest.CheckNoError(t, err)
		binding, err := clusterid.Open(directory, address)
		otlptest.CheckNoError(t, err)
		listening, err := member.Listen(ctx, member.Options{
			NodeID: id, Address: address, ListenAddress: address, Members: addresses, Cluster: binding,
			Directory: filepath.Join(directory, member.DirectoryName), Logger: slog.New(slog.DiscardHandler),
		})
		otlptest.CheckNoError(t, err)
		running.Go(func() { _ = listening.Run(ctx) })
		started = listening
	}
	started.WaitUntilVoter(ctx)
	otlptest.CheckNoError(t, ctx.Err())
	return directory
}

func listErrors(t *testing.T, directory string) (messages []string) {
	otlptest.CheckNoError(t, Run(t.Context(), directory, Visitor{VisitReport: func(report Report) {
		if report.Error != "" {
			messages = append(messages, report.Error)
		}
	}}))
	return messages
}

func TestTruncatedOrMissingMetadataIsReported(t *testing.T) {
	const deleted = -1
	directory, savedPath := createMetaDataDirectory(t), filepath.Join(t.TempDir(), "saved")
	for pattern, sizes := range map[string][]int{
		"meta/etcd-*": {deleted}, "meta/etcd-*/member": {deleted}, "meta/etcd-*/member/wal": {deleted},
		"meta/etcd-*/member/wal/*.wal": {deleted, 0, 200, 1 << 20}, "meta/etcd-*/member/snap/db": {deleted, 0, 4096},
		"meta/etcd-*/checkpoint-v1": {0, 9}, "meta/generation-v1": {0, 2}, "cluster-id-v1": {0, 9}, "node-id-v1": {0, 1},
	} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		for _, size := range sizes {
			for index, path := range paths { // A failed attempt to join leaves a second directory.
				contents, _ := os.ReadFile(path)
				otlptest.CheckNoError(t, os.Rename(path, fmt.Sprint(savedPath, index)))
				if size != deleted {
					otlptest.CheckNoError(t, os.WriteFile(path, contents[:size], 0o600))
				}
			}
			if len(listErrors(t, directory)) == 0 {
				t.Errorf("%s with size=%d: no report has an error", pattern, size)
			}
			for index, path := range paths {
				otlptest.CheckNoError(t, os.Rename(fmt.Sprint(savedPath, index), path))
			}
		}
	}
	if actual := listErrors(t, directory); len(actual) > 0 {
		t.Errorf("the intact directory has the errors %q, expected none", actual)
	}
}

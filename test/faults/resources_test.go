package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/state"
)

// maxConsumedStreamBytes bounds the last segment of an open stream's replica, which stays when it is consumed.
const maxConsumedStreamBytes = 9 << 20

// longLivedPattern matches the files and keys that grow with retention, and etcd's files, which its own settings bound.
var longLivedPattern = regexp.MustCompile(`/(objects/(blocks|results|log|archive)\.|meta/(etcd-|damaged/|reserve$))`)

// resourceUsage maps a resource's name to its level. A resource of a process has the highest level among
// the nodes with the same roles, because nodes are replaced and the coordinator moves.
type resourceUsage map[string]int64

func countGoroutines(ctx context.Context, target *node) (count int64, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+target.formatAddress(debugPortOffset)+"/debug/pprof/goroutine?debug=1", nil)
	if err != nil {
		return 0, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	_, scanErr := fmt.Sscanf(string(profile), "goroutine profile: total %d", &count)
	return count, errors.Join(err, scanErr, os.WriteFile(target.dataDirectory+".goroutines", profile, 0o600))
}

func (cluster *cluster) readMetadata() ([]meta.Entry, error) {
	store, err := etcdstore.Open(cluster.listMetaAddresses(), nil)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	entries, _, err := state.OpenCatalog(store).Read(meta.SelectPrefix("spanfold/"))
	return entries, err
}

// countKeys counts the rule history separately, because it is permanent. A rule set of this test adds
// at most its definition, its activation and one version.
func (cluster *cluster) countKeys() resourceUsage {
	var entries []meta.Entry
	cluster.requireNoError(cluster.waitUntil(operationTimeout, func() (err error) {
		entries, err = cluster.readMetadata()
		return err
	}))
	const ruleKeys, keysPerRuleSet = "rule keys beyond 3 per rule set", 3
	usage := resourceUsage{}
	for _, entry := range entries {
		switch {
		case strings.Contains(entry.Key, "/rule-sets/"):
			usage[ruleKeys] += 1 - keysPerRuleSet
		case strings.Contains(entry.Key, "/rule-history/"), strings.Contains(entry.Key, "/rule-versions/"):
			usage[ruleKeys]++
		case !longLivedPattern.MatchString(entry.Key):
			usage["live etcd keys"]++
		}
	}
	return usage
}

func (cluster *cluster) measureResources() resourceUsage {
	usage := cluster.countKeys()
	recordMaximum := func(name string, level int64) { usage[name] = max(usage[name], level) }
	for _, target := range cluster.listNodes(anyRole) {
		goroutineCount, goroutineErr := countGoroutines(cluster.ctx, target)
		openFiles, filesErr := os.ReadDir(fmt.Sprintf("/proc/%d/fd", target.process.Load().Pid))
		recordMaximum("goroutines of "+target.roles, goroutineCount)
		recordMaximum("open files of "+target.roles, int64(len(openFiles)))
		diskErr := filepath.Walk(target.dataDirectory, func(path string, info fs.FileInfo, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist): // The node has just deleted it.
			case err != nil:
				return err
			case info.IsDir() && strings.HasPrefix(info.Name(), "etcd-"):
				usage["etcd directories"]++
			case !info.IsDir() && !longLivedPattern.MatchString(strings.TrimPrefix(path, target.dataDirectory)):
				usage["transient files"]++
				if filepath.Base(filepath.Dir(path)) != "streams" || info.Size() > maxConsumedStreamBytes {
					usage["transient bytes"] += info.Size()
				} else {
					usage["stream segments"]++
				}
			}
			return nil
		})
		cluster.requireNoError(errors.Join(goroutineErr, filesErr, diskErr))
	}
	return usage
}

// checkResources expects each resource to return to at most 25% above its level before the faults.
func (cluster *cluster) checkResources(steady resourceUsage) {
	var actual resourceUsage
	err := cluster.waitUntil(operationTimeout, func() (err error) {
		actual = cluster.measureResources()
		for name, level := range actual {
			if limit := steady[name] + steady[name]/4; level > limit {
				err = errors.Join(err, fmt.Errorf("%s: actual %d, expected at most %d", name, level, limit))
			}
		}
		return err
	})
	cluster.logEvent("resources before the faults: %v\nand after them: %v", steady, actual)
	if err != nil {
		cluster.t.Error(err)
	}
}

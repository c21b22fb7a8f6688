package inspect

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/meta/member"
)

// reportDamagedEtcdDirectories reports each directory whose files are valid one by one, but incomplete together.
func (inspection *inspection) reportDamagedEtcdDirectories() {
	for _, directory := range inspection.etcdDirectories {
		isInDirectory := func(path string) bool { return strings.HasPrefix(path, directory+string(filepath.Separator)) }
		if slices.ContainsFunc(inspection.failedPaths, isInDirectory) {
			continue
		}
		if err := member.VerifyEtcdDirectory(directory); err != nil {
			inspection.VisitReport(Report{Path: directory, Format: "etcd directory", Error: err.Error()})
		}
	}
}

// reportMissingLogs reports each member, of those whose roster is in paths, that belongs to a cluster and has no log.
func (inspection *inspection) reportMissingLogs(paths []string) {
	for _, path := range paths {
		if filepath.Base(path) != member.RosterFileName {
			continue
		}
		directory := filepath.Dir(path)
		if clusterid.VerifyFile(filepath.Join(directory, "..", clusterid.FileName)) != nil {
			continue
		}
		if hasLog, err := member.HasLog(directory); !hasLog {
			err = cmp.Or(err, errors.New("the node has no copy of the metadata: it is deleted, or was not received yet"))
			inspection.VisitReport(Report{Path: directory, Format: "missing", Error: err.Error()})
		}
	}
}

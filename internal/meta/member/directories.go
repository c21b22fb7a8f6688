package member

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// directoryNameFormat names an etcd data directory by generation, a random number and the format version.
	directoryNameFormat = "etcd-%d-%x-v1"
	// damagedDirectoryName holds the last damaged directory, marked by supersededFileName. Without that
	// file it is from release 0.1.0, which also moved intact logs there, and is read like any other log.
	damagedDirectoryName, supersededFileName = "damaged", "superseded-v1"
	// archivedNameFormat names such a directory of release 0.1.0 once it is superseded. It is never deleted.
	archivedNameFormat = "damaged-0.1.0-%x"
)

func formatDirectoryName(generation int64) string {
	return fmt.Sprintf(directoryNameFormat, generation, rand.Uint64())
}

func parseDirectoryName(name string) (generation int64, isValid bool) {
	_, err := fmt.Sscanf(name, directoryNameFormat, &generation, new(uint64))
	return generation, err == nil
}

// logDirectory is the data directory of a stopped etcd server.
type logDirectory struct {
	path       string
	generation int64

	// The method inspect sets the other fields. report is zero unless a recovery can start from the directory.
	report       logReport
	log          *logSummary
	databasePath string
	// damage is proof of corruption, and readErr a failure of the system, which proves nothing.
	damage, readErr error
	isVerified      bool
}

// listDirectories returns the directories that may hold a log that is not superseded.
func listDirectories(memberDirectory string) ([]*logDirectory, error) {
	entries, err := os.ReadDir(memberDirectory)
	if err != nil {
		return nil, err
	}
	var directories []*logDirectory
	for _, entry := range entries {
		generation, isListed := parseDirectoryName(entry.Name())
		directory := &logDirectory{path: filepath.Join(memberDirectory, entry.Name()), generation: generation}
		if entry.Name() == damagedDirectoryName {
			_, err := os.Stat(filepath.Join(directory.path, supersededFileName))
			isListed = errors.Is(err, fs.ErrNotExist)
			if err != nil && !isListed {
				return nil, err
			}
		}
		if isListed {
			directories = append(directories, directory)
		}
	}
	return directories, nil
}

func (directory *logDirectory) isLegacyQuarantine() bool {
	return filepath.Base(directory.path) == damagedDirectoryName
}

// excludeIfDamaged keeps recoveries from starting from the directory if err proves that it is damaged.
func (directory *logDirectory) excludeIfDamaged(err error) {
	if errors.Is(err, errDamaged) {
		directory.report, directory.damage = logReport{}, err
	}
}

// inspect reads the log, and the header of the database. It writes nothing.
func (directory *logDirectory) inspect() {
	err := directory.readFiles()
	directory.excludeIfDamaged(err)
	directory.readErr = nil
	if !errors.Is(err, errDamaged) {
		directory.readErr = err
	}
}

func (directory *logDirectory) readFiles() error {
	if _, err := os.Stat(filepath.Join(directory.path, provisionalFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	log, err := summarizeLog(datadir.ToWALDir(directory.path))
	if err != nil {
		return err
	}
	directory.log, directory.damage = log, log.damage
	// etcd records a received snapshot in the log before the snapshot's file replaces the database.
	receivedName := fmt.Sprintf("%016x.snap.db", log.start.Index)
	directory.databasePath = filepath.Join(datadir.ToSnapDir(directory.path), receivedName)
	if _, err := os.Stat(directory.databasePath); errors.Is(err, fs.ErrNotExist) {
		directory.databasePath = datadir.ToBackendFileName(directory.path)
	}
	header, err := readDatabaseHeader(directory.databasePath)
	switch {
	case err != nil && !errors.Is(err, errDamaged):
		return err
	case log.end.Index == 0 && header.appliedIndex == 0: // The server stopped before it received an entry.
		return nil
	case err != nil:
		return err
	case len(log.snapshots) == 0 || log.end.Index == 0 || header.appliedIndex < log.start.Index:
		return fmt.Errorf("%w: the database in %s is at entry %d, and the log has %d snapshots and entries %d to %d",
			errDamaged, directory.path, header.appliedIndex, len(log.snapshots), log.start.Index, log.end.Index)
	case header.appliedIndex > log.end.Index && directory.damage == nil:
		directory.damage = fmt.Errorf("%w: the log in %s ends at entry %d, and the database has applied entry %d",
			errDamaged, directory.path, log.end.Index, header.appliedIndex)
	}
	if err := header.applyMembershipChanges(log.membershipChanges, log.state.GetCommit()); err != nil {
		return classifyReadError(err)
	}
	report := logReport{EtcdClusterID: log.identity.GetClusterID(), Revision: header.revision, IsLearner: true}
	report.logPosition = logPosition{Generation: directory.generation, Term: log.end.Term, Index: log.end.Index}
	for id, other := range header.members {
		if id == log.identity.GetNodeID() {
			report.IsLearner = other.IsLearner
		} else if address := parseAbsentAddress(other.Name); address != "" {
			report.AbsentAddress = address
		} else if !slices.Contains(report.Peers, other.Name) {
			report.Peers = append(report.Peers, other.Name)
			if other.IsLearner {
				report.JoiningAddress = other.Name
			}
		}
	}
	directory.report = report
	return nil
}

func (member *Member) inspectDirectories() ([]*logDirectory, error) {
	return inspectDirectories(member.options.Directory, member.inspected)
}

// readLoggedPeers returns the other members according to the highest usable log.
func readLoggedPeers(memberDirectory string) ([]string, error) {
	directories, err := inspectDirectories(memberDirectory, map[string]*logDirectory{})
	if len(directories) == 0 {
		return nil, err
	}
	return directories[0].report.Peers, nil
}

// inspectDirectories returns a member's directories, with the highest usable log first. It reads those
// that are not in cache, or were unreadable, and adds them. No server may be running.
func inspectDirectories(memberDirectory string, cache map[string]*logDirectory) ([]*logDirectory, error) {
	directories, err := listDirectories(memberDirectory)
	for index, directory := range directories {
		if cached := cache[directory.path]; cached != nil && cached.readErr == nil {
			directories[index] = cached
			continue
		}
		directory.inspect()
		cache[directory.path] = directory
	}
	slices.SortStableFunc(directories, func(left, right *logDirectory) int {
		return right.report.compare(left.report.logPosition)
	})
	return directories, err
}

// buildReport fails while any directory is unreadable, because that may hold the highest log.
func (member *Member) buildReport() (*logReport, error) {
	directories, err := member.inspectDirectories()
	if err != nil {
		return nil, err
	}
	var report logReport
	if len(directories) > 0 {
		report = directories[0].report
	}
	for _, directory := range directories {
		// Release 0.1.0 created another directory only after it had quarantined this one.
		if directory.isLegacyQuarantine() && report.Generation > 0 {
			continue
		}
		if directory.readErr != nil {
			return nil, fmt.Errorf("a recovery needs the log in %s: %w", directory.path, directory.readErr)
		}
		if directory.damage != nil {
			report.Damage = cmp.Or(report.Damage, directory.damage.Error())
		}
	}
	report.HasClusterID = member.options.Cluster.ID() != 0 || member.options.Cluster.PreviousID() != 0
	if report.ReservedGeneration, err = readReservedGeneration(member.options.Directory); err != nil {
		return nil, err
	}
	return &report, nil
}

// verifyDatabase reads the whole database, once.
func (directory *logDirectory) verifyDatabase() error {
	if directory.isVerified {
		return nil
	}
	err := verifyDatabase(directory.path, directory.databasePath, directory.log)
	directory.isVerified = err == nil
	directory.excludeIfDamaged(err)
	return err
}

// deleteLowerLogs keeps failed attempts from filling the disk. It takes the result of inspectDirectories, and
// deletes the directories without entries, and those whose committed entries are all in the verified first one.
func deleteLowerLogs(directories []*logDirectory) (err error) {
	for index, directory := range directories {
		if directory.damage != nil || directory.readErr != nil || directory.isLegacyQuarantine() {
			continue
		}
		highest := directories[0]
		isEmpty := directory.report.Index == 0
		if isEmpty || (index > 0 && highest.damage == nil && highest.verifyDatabase() == nil) {
			err = errors.Join(err, deleteDirectory(directory.path))
		}
	}
	return err
}

// deleteDirectory renames path first, because a partly deleted directory would look damaged.
func deleteDirectory(path string) error {
	temporaryPath := filepath.Join(filepath.Dir(path), temporaryDirectoryName)
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(path, temporaryPath); err != nil {
		return err
	}
	return os.RemoveAll(temporaryPath)
}

// removeSupersededDirectories deletes or quarantines every directory except that of running, which must be a voter
// among a majority of the roster: the cluster's state is then in its directory, and on another disk if there is one.
func (member *Member) removeSupersededDirectories(running *server) error {
	directories, err := listDirectories(member.options.Directory)
	if err != nil {
		return err
	}
	// The names are sorted, so a quarantine of release 0.1.0 is archived before another can replace it.
	for _, directory := range directories {
		inspected := member.inspected[directory.path]
		switch {
		case directory.path == running.Server.Cfg.DataDir:
			continue
		case directory.isLegacyQuarantine():
			target := filepath.Join(member.options.Directory, fmt.Sprintf(archivedNameFormat, rand.Uint32()))
			if err := os.Rename(directory.path, target); err != nil {
				return err
			}
			member.options.Logger.Warn("kept a metadata directory that release 0.1.0 quarantined", "moved_to", target)
		case inspected != nil && inspected.damage != nil:
			err = errors.Join(err, member.quarantineDirectory(inspected))
		default:
			err = errors.Join(err, deleteDirectory(directory.path))
		}
	}
	clear(member.inspected)
	return err
}

// quarantineDirectory keeps a superseded directory for diagnosis, in place of the previous one.
func (member *Member) quarantineDirectory(directory *logDirectory) error {
	target := filepath.Join(member.options.Directory, damagedDirectoryName)
	member.options.Logger.Error("a metadata directory is damaged", "moved_to", target, "error", directory.damage)
	if err := platform.ReplaceFile(filepath.Join(directory.path, supersededFileName), nil); err != nil {
		return err
	}
	if err := deleteDirectory(target); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(directory.path, target)
}

package state

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/meta"
)

// ClusterVersion names the formats of all stored data and of all calls between nodes. A cluster has one active version,
// which only rises, and which every registered node supports.
//
// To change a format, raise MaxClusterVersion once per release, and write the new form only if
// Environment.GetActiveVersion has reached it. Read the new form at any time, because another node may learn of the
// version first. A new member of a JSON record is a change too: an older node drops it when it rewrites the record.
type ClusterVersion int

const (
	// FirstClusterVersion has the formats of the first release after 0.4.0, and reads those of all earlier releases.
	FirstClusterVersion ClusterVersion = 1
	// MinClusterVersion is the oldest version that this executable can write.
	MinClusterVersion = FirstClusterVersion

	// KindVersion is the kind of VersionRecord.
	KindVersion Kind = "version"
	// VersionRecord holds the ActiveVersion. The first registration of a release after 0.4.0 creates it.
	VersionRecord = RecordName(KindVersion)
	// RegistrationKey is rewritten with each Node record. One condition on it so covers any number of nodes.
	RegistrationKey = RootPrefix + "registration"
)

// VersionRange is the inclusive range of the versions that a process supports. It is zero for releases up to 0.4.0.
type VersionRange struct {
	Min ClusterVersion `json:"min"`
	Max ClusterVersion `json:"max"`
}

// GetSupportedVersions returns the versions of this executable.
func GetSupportedVersions() VersionRange {
	return VersionRange{Min: MinClusterVersion, Max: MaxClusterVersion}
}

// String returns the range as in "1" or "1 to 2".
func (versions VersionRange) String() string {
	if versions.Min == versions.Max {
		return fmt.Sprint(versions.Min)
	}
	return fmt.Sprintf("%d to %d", versions.Min, versions.Max)
}

// IsLegacy reports whether a release up to 0.4.0 has registered the node.
func (node *Node) IsLegacy() bool { return node.Versions == VersionRange{} }

// ActiveVersion is the value of VersionRecord.
type ActiveVersion struct {
	Versioned
	Version ClusterVersion `json:"version"`
}

// BuildCondition returns the condition that the record is unchanged.
func (active ActiveVersion) BuildCondition() meta.Condition {
	return Guard{Record: VersionRecord, Revision: active.Revision}.Condition()
}

// BuildVersionWrite returns the write that makes version the active one.
func BuildVersionWrite(version ClusterVersion) meta.Write {
	return meta.Write{Key: VersionRecord.Key(), Value: Encode(ActiveVersion{Version: version})}
}

// GetActiveVersion returns a version that every node supports. It may be one behind the cluster's for about a tick.
func (environment *Environment) GetActiveVersion() ClusterVersion {
	return max(environment.RegisteredVersion, environment.View.Get().ActiveVersion)
}

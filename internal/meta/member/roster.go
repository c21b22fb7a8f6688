package member

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	// DirectoryName is the name of Options.Directory in a node's data directory.
	DirectoryName  = "meta"
	rosterFileName = "members-v1"
	// awaitedPrefix and a node ID form the key of an entry that has no address, and is therefore marked as removed.
	awaitedPrefix = "node/"
)

// rosterEntry describes one address. Of two copies the one with the higher Version wins, so no quorum is needed.
type rosterEntry struct {
	Version   int    `json:"version"`
	NodeID    string `json:"node_id,omitempty"`
	IsRemoved bool   `json:"is_removed,omitempty"`
	// IsAwaited marks a member whose address was discarded. A recovery needs another entry with its NodeID.
	IsAwaited bool `json:"is_awaited,omitempty"`
}

// isUnidentified is true for an address from --join or from a log at which no member is known. It may be mistyped, or
// another name of a member, so it stays in the roster of this process, and only until the member votes.
func (entry rosterEntry) isUnidentified() bool { return entry.NodeID == "" }

func (entry rosterEntry) isMember() bool { return !entry.isUnidentified() && !entry.IsRemoved }

// supersedes reports whether entry wins over known. One node can give up an address while another is admitted there,
// and both changes then have the same Version.
func (entry rosterEntry) supersedes(known rosterEntry) bool {
	isSuccessor := entry.isMember() && known.IsRemoved && entry.NodeID != known.NodeID
	return entry.Version > known.Version || (entry.Version == known.Version && isSuccessor)
}

// rosterEntries is keyed by member address. It is replaced, never modified.
type rosterEntries map[string]rosterEntry

// roster lists the members that a recovery must wait for.
type roster struct {
	path    string
	mutex   sync.Mutex
	entries rosterEntries
}

// readRosterEntries returns no entries if the file in directory is absent or fails its checksum.
func readRosterEntries(directory string) (rosterEntries, error) {
	encoded, err := readChecksummedFile(filepath.Join(directory, rosterFileName))
	entries := rosterEntries{}
	if encoded != nil {
		err = json.Unmarshal(encoded, &entries)
	}
	return entries, err
}

// ReadNodeID returns the node ID that the member in a node's dataDirectory last ran with, or "" if that is
// not recorded. It writes nothing. Call it before the node starts, which may replace the saved address.
func ReadNodeID(dataDirectory string) (string, error) {
	address, err := clusterid.ReadAddresses(dataDirectory)
	if err != nil {
		return "", err
	}
	entries, err := readRosterEntries(filepath.Join(dataDirectory, DirectoryName))
	return entries[address].NodeID, err
}

func openRoster(options Options) (*roster, error) {
	if _, err := platform.OpenDirectory(options.Directory); err != nil {
		return nil, err
	}
	entries, err := readRosterEntries(options.Directory)
	if err != nil {
		return nil, err
	}
	// A roster that has discarded its addresses must never be used with the previous cluster ID.
	if err := options.Cluster.SaveAddresses(); err != nil {
		return nil, err
	}
	opened := &roster{path: filepath.Join(options.Directory, rosterFileName), entries: entries}
	if options.Cluster.ID() == 0 {
		opened.entries = opened.entries.discardAddresses(options.Address)
	}
	addresses := options.Members
	// --join may omit members, so a member that has lost its roster could otherwise recover without them.
	// After a change of address the log lists the original cluster, and decideRecovery only counts its members.
	hasMoved := options.Cluster.ID() == 0 && options.Cluster.PreviousID() != 0
	previous := opened.entries
	opened.entries = previous.selectIdentified()
	if !hasMoved && (len(entries) == 0 || len(opened.entries) < len(previous)) {
		peers, err := readLoggedPeers(options.Directory)
		if err != nil {
			return nil, err
		}
		for _, peer := range peers {
			if _, wasListed := previous[peer]; wasListed || len(entries) == 0 {
				addresses = append(slices.Clip(addresses), peer)
			}
		}
	}
	configured := rosterEntries{}
	for _, address := range addresses {
		configured[address] = rosterEntry{}
	}
	configured[options.Address] = rosterEntry{Version: 1, NodeID: options.NodeID}
	// A removed member lists itself again, unless another address has taken over its node ID.
	if own := opened.entries[options.Address]; own.IsRemoved && opened.entries.findAddress(options.NodeID) == "" {
		configured[options.Address] = rosterEntry{Version: own.Version + 1, NodeID: options.NodeID}
	}
	return opened, opened.mergeEntries(configured)
}

func (entries rosterEntries) selectIdentified() rosterEntries {
	identified := maps.Clone(entries)
	maps.DeleteFunc(identified, func(_ string, entry rosterEntry) bool { return entry.isUnidentified() })
	return identified
}

// discardAddresses keeps only the members' node IDs. In a copied directory, the addresses are the original cluster's.
// It omits an ID that an unsuccessful start recorded at ownAddress.
func (entries rosterEntries) discardAddresses(ownAddress string) rosterEntries {
	awaited := rosterEntries{}
	isRepeated := slices.ContainsFunc(slices.Collect(maps.Values(entries)), func(entry rosterEntry) bool { return entry.IsAwaited })
	for address, entry := range entries {
		if entry.IsAwaited || (entry.NodeID != "" && !entry.IsRemoved && (!isRepeated || address != ownAddress)) {
			awaited[awaitedPrefix+entry.NodeID] = rosterEntry{NodeID: entry.NodeID, IsRemoved: true, IsAwaited: true}
		}
	}
	return awaited
}

// listAwaitedNodes returns the IDs of the members that have no known address.
func (roster *roster) listAwaitedNodes() (nodeIDs []string) {
	entries := slices.Collect(maps.Values(roster.getEntries()))
	for _, entry := range entries {
		// Only recordMove awaits a node with a Version above 0, and then its removed addresses are from earlier moves.
		isFound := func(other rosterEntry) bool {
			return other.NodeID == entry.NodeID && !other.IsAwaited && (!other.IsRemoved || entry.Version == 0)
		}
		if entry.IsAwaited && !slices.ContainsFunc(entries, isFound) {
			nodeIDs = append(nodeIDs, entry.NodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// clearAwaitedNodes is for a voter, whose roster identifies every member. It also drops the unidentified addresses.
func (roster *roster) clearAwaitedNodes() error {
	cleared := rosterEntries{}
	for key, entry := range roster.getEntries() {
		if entry.IsAwaited {
			cleared[key] = rosterEntry{Version: entry.Version + 1, NodeID: entry.NodeID, IsRemoved: true}
		}
	}
	return roster.updateEntries(func(entries rosterEntries) rosterEntries {
		return entries.mergeEntries(cleared).selectIdentified()
	})
}

// replaceAlias replaces the unidentified address alias with the address that the member there advertises.
func (roster *roster) replaceAlias(alias, address string) error {
	return roster.updateEntries(func(entries rosterEntries) rosterEntries {
		replaced := entries.mergeEntries(rosterEntries{address: {}})
		if replaced[alias].isUnidentified() {
			delete(replaced, alias)
		}
		return replaced
	})
}

func (roster *roster) getEntries() rosterEntries {
	roster.mutex.Lock()
	defer roster.mutex.Unlock()
	return roster.entries
}

// mergeEntries returns a copy of entries with the newer entries of other.
func (entries rosterEntries) mergeEntries(other rosterEntries) rosterEntries {
	merged := maps.Clone(entries)
	for address, entry := range other {
		if known, isKnown := merged[address]; !isKnown || entry.supersedes(known) {
			merged[address] = entry
		}
	}
	return merged
}

func (roster *roster) mergeEntries(other rosterEntries) error {
	return roster.updateEntries(func(entries rosterEntries) rosterEntries { return entries.mergeEntries(other) })
}

// updateEntries saves the result of update, which must not modify its argument.
func (roster *roster) updateEntries(update func(rosterEntries) rosterEntries) error {
	roster.mutex.Lock()
	defer roster.mutex.Unlock()
	merged := update(roster.entries)
	if maps.Equal(merged, roster.entries) {
		return nil
	}
	encoded, err := json.Marshal(merged)
	if err == nil {
		err = writeChecksummedFile(roster.path, encoded)
	}
	if err == nil {
		roster.entries = merged
	}
	return err
}

func (roster *roster) replaceEntry(address string, entry rosterEntry) error {
	entry.Version = roster.getEntries()[address].Version
	if entry != roster.getEntries()[address] {
		entry.Version++
	}
	return roster.mergeEntries(rosterEntries{address: entry})
}

// setAddress makes address the only one of nodeID. It adds before it removes, so that no recovery omits the node.
func (roster *roster) setAddress(nodeID, address string) error {
	err := roster.replaceEntry(address, rosterEntry{NodeID: nodeID})
	for other, entry := range roster.getEntries() {
		if err == nil && other != address && entry.NodeID == nodeID && !entry.IsRemoved {
			err = roster.replaceEntry(other, rosterEntry{NodeID: nodeID, IsRemoved: true})
		}
	}
	return err
}

// findAddress returns the address of a node that is a member, or "".
func (entries rosterEntries) findAddress(nodeID string) string {
	for address, entry := range entries {
		if entry.NodeID == nodeID && !entry.IsRemoved {
			return address
		}
	}
	return ""
}

// countRemovedNodes returns how many of a log's peers belonged to a node that was removed, and has not merely moved.
// After discardAddresses, the peers are unknown, and the removals have only a node ID.
func (entries rosterEntries) countRemovedNodes(peers []string) int {
	var removedCount, unknownCount, removedAwaitedCount int
	for key, entry := range entries {
		switch {
		case !entry.IsRemoved || entries.findAddress(entry.NodeID) != "":
		case slices.Contains(peers, key):
			removedCount++
		case key == awaitedPrefix+entry.NodeID:
			removedAwaitedCount++
		}
	}
	for _, address := range peers {
		if entries[address].isUnidentified() {
			unknownCount++
		}
	}
	return removedCount + min(unknownCount, removedAwaitedCount)
}

func (roster *roster) listMembers() []string {
	entries := roster.getEntries()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(address string) bool { return entries[address].IsRemoved })
}

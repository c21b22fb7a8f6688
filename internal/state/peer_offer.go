package state

// StreamsPerCollector counts the active stream and its standbys, each with a different peer.
const StreamsPerCollector = 3

// PeerOffer tells a collector with which nodes to register streams, so that it reads no other node's record.
type PeerOffer struct {
	// Cut is the latest cut at the time of the offer.
	Cut int64 `json:"cut"`
	// Peers has up to StreamsPerCollector elements, the best first.
	Peers []Peer `json:"peers,omitempty"`
	// HasOtherHost is true if a usable node is on another host. No peer is then on the collector's host.
	HasOtherHost bool `json:"has_other_host,omitempty"`
}

// Peer is a node that may hold the second replica of a collector's stream.
type Peer struct {
	Process
	Zone       string `json:"zone,omitempty"`
	SharesHost bool   `json:"shares_host,omitempty"`
	// SharedDomainCount is Node.CountSharedDomains with the collector.
	SharedDomainCount int `json:"shared_domains,omitempty"`
}

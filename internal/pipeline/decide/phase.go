package decide

// Phase is what a worker does with one partition.
type Phase uint8

// The phases. A worker gives verdicts only while it serves.
const (
	PhaseReleased Phase = iota
	// PhaseLoading lasts until the first replay of the log is complete.
	PhaseLoading
	// PhaseFollowingBehind means that the latest replay has failed, or was long enough for the owner to advance.
	PhaseFollowingBehind
	// PhaseFollowingCurrent means that a takeover would replay only the owner's latest commits.
	PhaseFollowingCurrent
	// PhaseServingBehind means that readable digests of a due cut are not committed yet.
	PhaseServingBehind
	PhaseServingCurrent
)

var phaseNames = [...]string{
	"released", "loading", "following and behind", "following and current", "serving and behind", "serving and current",
}

// String returns the name of the phase.
func (phase Phase) String() string { return phaseNames[phase] }

// GetPhase returns the partition's phase on this worker. It is safe for concurrent use.
func (partition *Partition) GetPhase() Phase { return Phase(partition.phase.Load()) }

func (partition *Partition) setPhase(phase Phase) { partition.phase.Store(uint32(phase)) }

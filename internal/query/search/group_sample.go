package search

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

const maxSampledGroupCount = 4096

// traceSet holds the nonzero fingerprints of up to three traces. The estimator distinguishes only one, two and more.
type traceSet [3]uint16

func (set *traceSet) addFingerprint(fingerprint uint16) {
	if count := set.countTraces(); count < len(set) && !slices.Contains(set[:], fingerprint) {
		set[count] = fingerprint
	}
}

func (set *traceSet) countTraces() int {
	if index := slices.Index(set[:], 0); index >= 0 {
		return index
	}
	return len(set)
}

// groupTraces records in which traces one group of one rule window was seen.
type groupTraces struct {
	WindowIndex int64                  `json:"w"`
	Traces      [stratumCount]traceSet `json:"t"`
}

// groupSample holds the groups whose hash has at least Level leading zero bits, so its size is bounded
// and samples of different blocks can be merged.
type groupSample struct {
	Level  int                    `json:"level"`
	Groups map[uint64]groupTraces `json:"groups"` // By the hash of window and group key.
}

func (sample *groupSample) addMatch(windowIndex int64, groupKey []byte, stratum int, traceHash uint64) {
	group := groupTraces{WindowIndex: windowIndex}
	group.Traces[stratum][0] = max(uint16(traceHash), 1)
	// XXH3 combines a short key with its seed by XOR, so adjacent indexes would collide as seeds.
	seed := xxh3.Hash(binary.LittleEndian.AppendUint64(nil, uint64(windowIndex)))
	sample.addGroup(xxh3.HashSeed(groupKey, seed), group)
}

func (sample *groupSample) addSample(other groupSample) {
	sample.raiseLevel(other.Level)
	for hash, group := range other.Groups {
		sample.addGroup(hash, group)
	}
}

func (sample *groupSample) addGroup(hash uint64, group groupTraces) {
	if bits.LeadingZeros64(hash) < sample.Level {
		return
	}
	for stratum, traces := range sample.Groups[hash].Traces {
		for _, fingerprint := range traces {
			group.Traces[stratum].addFingerprint(fingerprint)
		}
	}
	for sample.Groups[hash] = group; len(sample.Groups) > maxSampledGroupCount; {
		sample.raiseLevel(sample.Level + 1)
	}
}

func (sample *groupSample) raiseLevel(level int) {
	if level > sample.Level {
		sample.Level = level
		maps.DeleteFunc(sample.Groups, func(hash uint64, _ groupTraces) bool { return bits.LeadingZeros64(hash) < level })
	}
}

// estimateGroups returns the highest observed and the highest estimated group count of any window.
// If f1 groups were seen in one trace and f2 in two, and a trace is scanned with probability p, the
// unseen groups are estimated as f1² / (2·f2 + f1·p/(1−p)). That is f1·(1−p)/p if every trace has its
// own group, and tends to be too low if the groups' frequencies differ widely.
func (sample *groupSample) estimateGroups(probabilities [stratumCount]float64) (observed, estimated float64) {
	type frequencies [stratumCount][len(traceSet{}) + 1]float64 // Group counts by stratum and trace count.
	windows := map[int64]*frequencies{}
	for _, group := range sample.Groups {
		if windows[group.WindowIndex] == nil {
			windows[group.WindowIndex] = new(frequencies)
		}
		stratum := stratumKept
		if group.Traces[stratumKept].countTraces() == 0 {
			stratum = stratumSampled
		}
		windows[group.WindowIndex][stratum][group.Traces[stratum].countTraces()]++
	}
	for _, window := range windows {
		var seen, unseen float64
		for stratum, counts := range window {
			seen += counts[1] + counts[2] + counts[3]
			if probability := probabilities[stratum]; counts[1] > 0 && probability < 1 {
				unseen += counts[1] * counts[1] / (2*counts[2] + counts[1]*probability/(1-probability))
			}
		}
		observed, estimated = max(observed, seen), max(estimated, seen+unseen)
	}
	return math.Ldexp(observed, sample.Level), math.Ldexp(estimated, sample.Level)
}

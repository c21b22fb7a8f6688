package search

import (
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// job asks a worker to scan blocks.
type job[Parameters any] struct {
	jobScope
	Parameters Parameters `json:"parameters"`
}

type jobScope struct {
	Blocks []jobBlock `json:"blocks"`
	// RelatedBlocks are read only for the other spans of traces.
	RelatedBlocks []jobBlock `json:"related,omitempty"`
	Times         TimeRange  `json:"times"`
	// The worker starts no block after Slice, other than the first. Timeout includes the waits for slots.
	Slice   time.Duration `json:"slice"`
	Timeout time.Duration `json:"timeout"`
	// Reader, unless nil, restricts the scan.
	Reader *teams.Reader `json:"reader,omitempty"`
}

type jobBlock struct {
	Name     string        `json:"name"`
	Revision meta.Revision `json:"revision"`
	// Object has what a read needs.
	Object state.Object `json:"object"`
	// No admitted span ends after MaxEndUnixNanos.
	MaxEndUnixNanos uint64 `json:"max_end"`
	IsWithinTimes   bool   `json:"within,omitempty"`
	RelatedIndexes  []int  `json:"related,omitempty"` // In jobScope.RelatedBlocks.
}

func describeBlock(block *state.Object) jobBlock {
	stored := *block
	stored.Contents = state.Contents{MaxTime: block.MaxTime}
	return jobBlock{Name: block.Name, Revision: block.Revision, Object: stored}
}

// restoreNames sets the fields that the encoding of an Object omits.
func restoreNames(blocks []jobBlock) {
	for index := range blocks {
		block := &blocks[index]
		block.Object.Name, block.Object.Revision = block.Name, block.Revision
	}
}

// blockOutcome is what a job has done with one of its blocks.
type blockOutcome = byte

const (
	outcomePending blockOutcome = iota
	// outcomeScanned says that the block has no further result.
	outcomeScanned
	// outcomeTruncated says that the scan needed no more spans.
	outcomeTruncated
	outcomeFailed
)

type jobProgress struct {
	Outcomes  []blockOutcome `json:"outcomes"` // By block.
	ReadBytes int64          `json:"read_bytes"`
	// ExcludedBlocks have no match, according to the indexes of the job's blocks.
	ExcludedBlocks []traceblock.BlockID `json:"excluded,omitempty"`
	// Failure is the error of a block with outcomeFailed.
	Failure          string `json:"failure,omitempty"`
	HasBucketTimeout bool   `json:"bucket_timeout,omitempty"`
}

type jobResponse[Result any] struct {
	jobProgress
	Result Result `json:"result"`
}

// blockScanner collects the result of one job. It is safe for concurrent use.
type blockScanner interface {
	// getCondition returns the plan of the filter with which scanBlock calls visitMatches.
	getCondition() *traceblock.Condition
	// getMinEnd returns the time in Unix nanoseconds before which no span can change the result.
	getMinEnd() uint64
	// isFull reports whether no further block can change the result.
	isFull() bool
	// scanBlock may be repeated on another worker after an error.
	scanBlock(*blockScan) error
}

type jobScanner[Result any] interface {
	blockScanner
	getResult() Result
}

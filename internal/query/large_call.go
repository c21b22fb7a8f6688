package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

// One request loads up to maxLoadedWindowCount large windows, so it holds that many times maxLargeRowsBytes at most.
const maxLoadedWindowCount = 512

// largeRequest is a call of transport.MethodFinalizeLargeWindow. It names all its input, so any node can serve it.
type largeRequest struct {
	Revision      meta.Revision      `json:"revision"` // Of the snapshot.
	Keys          largeKeys          `json:"keys"`
	Window        *state.LargeWindow `json:"window"`
	Shards        []namedObject      `json:"shards"`
	SharedRuns    []namedObject      `json:"shared_runs"`
	GroupPrefixes [][]byte           `json:"group_prefixes"`
}

// namedObject is a catalog entry with the fields that its JSON lacks.
type namedObject struct {
	Name     string        `json:"name"`
	Revision meta.Revision `json:"revision"`
	Object   state.Object  `json:"object"`
	Section  state.Section `json:"section"`
}

func newNamedObject(stored *state.Object, section state.Section) namedObject {
	named := namedObject{Name: stored.Name, Revision: stored.Revision, Object: *stored, Section: section}
	named.Object.Sections = nil
	return named
}

func (named namedObject) toObject() *state.Object {
	named.Object.Name, named.Object.Revision = named.Name, named.Revision
	return &named.Object
}

func (request *largeRequest) listInputs() (inputs merge.LargeInputs) {
	for _, shard := range request.Shards {
		inputs.Shards = append(inputs.Shards, shard.toObject())
	}
	for _, run := range request.SharedRuns {
		inputs.SharedRuns = append(inputs.SharedRuns, merge.StoredRun{Object: run.toObject(), Section: run.Section})
	}
	return inputs
}

// largeRows is the response to a largeRequest: a status, and for each row its group key and its value as bytes.
type largeRows []byte

// largeKeys identifies the selected rows of a large window. Two requests have the same rows if Objects or Commit is equal.
type largeKeys struct {
	// Objects is unchanged by a commit of merge that adds nothing to the window's end.
	Objects xxh3.Uint128 `json:"objects"`
	// Commit is unchanged by the merges of shards, until the final one moves rows to results objects.
	Commit xxh3.Uint128 `json:"commit"`
	// Selection is the same for all states of the window. Only statusTooLarge is cached for it.
	Selection xxh3.Uint128 `json:"selection"`
}

func buildLargeKeys(snapshot *state.Snapshot, window *state.LargeWindow, inputs merge.LargeInputs, groupPrefixes [][]byte) largeKeys {
	selection, runNames := fmt.Sprintf("%s %q", window.FormatName(), groupPrefixes), []string(nil)
	for _, run := range inputs.SharedRuns {
		runNames = append(runNames, run.Object.Name)
	}
	hashText := func(text string) xxh3.Uint128 { return xxh3.HashString128(fmt.Sprintln(selection, text, runNames)) }
	keys := largeKeys{
		Objects: hashText(formatShardsKey(window, inputs)), Commit: hashText(fmt.Sprint(snapshot.Cursors.Merge[window.Partition].Revision)),
		Selection: xxh3.HashString128(selection),
	}
	if slices.ContainsFunc(window.Merges, func(current state.ShardMerge) bool { return current.IsFinal }) {
		keys.Commit = keys.Objects
	}
	return keys
}

// loadLargeRows sets scan.largeRows to the rows of the selected large windows that have many values in few groups.
// If it has to wait for them, it does so within wrapLoad, which may be nil.
func (scan *resultScan) loadLargeRows(ctx context.Context, wrapLoad func(load func() error) error) error {
	if !aggregate.HasMembers(scan.only) {
		return nil
	}
	var windows []*state.LargeWindow
	for _, window := range scan.snapshot.LargeWindows {
		if scan.selectsLargeWindow(window) && !scan.snapshot.IsDiscarded(window) && len(windows) < maxLoadedWindowCount {
			windows = append(windows, window)
		}
	}
	if len(windows) == 0 {
		return nil
	}
	loaded := make([]largeRows, len(windows))
	load := func() (err error) {
		var extended *resultScan
		if cpulimit.Exclude(ctx, func() { extended, err = scan.readShardCatalog() }); err != nil {
			return err
		}
		return cpulimit.RunParallel(ctx, scan.service.environment.Scheduler, len(windows), readConcurrency, func(ctx context.Context, index int) (err error) {
			loaded[index], err = scan.service.fetchLargeRows(ctx, extended.snapshot, windows[index], scan.groups.listKeyPrefixes())
			return err
		})
	}
	if wrapLoad == nil {
		wrapLoad = func(load func() error) error { return load() }
	}
	if err := wrapLoad(load); err != nil {
		return err
	}
	scan.largeRows = map[*state.LargeWindow]largeRows{}
	for index, rows := range loaded {
		if rows[0] == statusComplete {
			scan.largeRows[windows[index]] = rows
		}
	}
	return nil
}

// fetchLargeRows needs a snapshot with the window's shards. The status of its result is not statusPending.
func (service *Service) fetchLargeRows(ctx context.Context, snapshot *state.Snapshot, window *state.LargeWindow, groupPrefixes [][]byte) (largeRows, error) {
	inputs := merge.ListLargeInputs(snapshot, window)
	request := largeRequest{Revision: snapshot.Revision, Keys: buildLargeKeys(snapshot, window, inputs, groupPrefixes), Window: window, GroupPrefixes: groupPrefixes}
	if rows := service.large.findRows(request.Keys); rows != nil {
		return rows, nil
	}
	call := workerCall{snapshot: snapshot, partition: window.Partition, method: transport.MethodFinalizeLargeWindow, handle: service.large.handleCall}
	for _, shard := range inputs.Shards {
		request.Shards, call.holders = append(request.Shards, newNamedObject(shard, state.Section{})), shard.Holders
	}
	for _, run := range inputs.SharedRuns {
		request.SharedRuns = append(request.SharedRuns, newNamedObject(run.Object, run.Section))
	}
	for call.request = state.Encode(request); ; {
		rows, err := service.callWorker(ctx, call)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if rows[0] != statusPending {
			service.large.addRows(request.Keys, rows)
			return rows, nil
		}
	}
}

func (scan *resultScan) visitLargeRows(window *state.LargeWindow, rows largeRows) error {
	decoder, key := codec.NewDecoder(rows[1:]), merge.ResultKey{Version: window.Version, WindowEnd: window.End}
	for decoder.HasMore() {
		var value []byte
		if key.GroupKey, value = decoder.ReadBytes(), decoder.ReadBytes(); decoder.Err() != nil {
			break
		}
		if scan.groups.selectsGroupKey(key.GroupKey) && !merge.IsReplacedGroup(key.GroupKey, scan.snapshot, window.Partition, window.End) {
			if err := scan.visit(key, value); err != nil {
				return err
			}
		}
	}
	return cmp.Or(decoder.Err(), scan.checkCanceled())
}

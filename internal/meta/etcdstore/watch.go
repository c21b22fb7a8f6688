package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/spanfold/spanfold/internal/meta"
)

// watch is a meta.Watch on the member that was current at failureCount.
type watch struct {
	store        *Store
	connection   *grpc.ClientConn
	failureCount int64
	stream       etcdserverpb.Watch_WatchClient
	cancel       context.CancelFunc
	probeKey     []byte
	// receivedRevision is the latest that Receive has returned.
	receivedRevision atomic.Int64
}

// Watch implements meta.Store.
func (store *Store) Watch(keys meta.Range, revision meta.Revision) (meta.Watch, error) {
	ctx, cancel := context.WithCancel(context.Background())
	opened := &watch{store: store, cancel: cancel, probeKey: []byte(keys.Start)}
	opened.connection, opened.failureCount = store.getCurrentConnection()
	opened.receivedRevision.Store(int64(revision))
	defer time.AfterFunc(meta.ProbeTimeout, cancel).Stop()
	var err error
	if opened.stream, err = etcdserverpb.NewWatchClient(opened.connection).Watch(ctx); err == nil {
		err = opened.stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdserverpb.WatchCreateRequest{
				Key: []byte(keys.Start), RangeEnd: []byte(keys.End), StartRevision: int64(revision) + 1,
			},
		}})
	}
	if err != nil {
		return nil, opened.closeWithError(err)
	}
	return opened, nil
}

// Close also moves the store's calls to the next member, because only a suspect member loses its watch.
func (watch *watch) Close() {
	watch.cancel()
	watch.store.leaveMember(watch.connection, watch.failureCount)
}

func (watch *watch) closeWithError(err error) error {
	watch.Close()
	return fmt.Errorf("watch etcd at %s: %w", watch.connection.Target(), err)
}

func (watch *watch) Receive() ([]meta.Entry, meta.Revision, error) {
	for {
		response, err := watch.stream.Recv()
		switch {
		case err != nil:
			return nil, 0, watch.closeWithError(err)
		case response.GetCompactRevision() != 0:
			return nil, 0, watch.closeWithError(meta.ErrCompacted)
		case response.GetCanceled():
			return nil, 0, watch.closeWithError(errors.New(response.GetCancelReason()))
		case response.GetCreated():
			continue
		}
		entries, err := decodeEvents(response.GetEvents())
		if err != nil {
			return nil, 0, watch.closeWithError(err)
		}
		// The header's revision is only complete in a progress notification. Events may be the first of several batches.
		previous, revision := watch.receivedRevision.Load(), response.GetHeader().GetRevision()
		if len(entries) > 0 {
			if first := int64(entries[0].Revision); first <= previous { // Before etcd 3.5.13, a notification could overtake events.
				return nil, 0, watch.closeWithError(fmt.Errorf("%w: revision %d arrived after %d", meta.ErrCompacted, first, previous))
			}
			revision = int64(entries[len(entries)-1].Revision)
		}
		if revision > previous {
			watch.receivedRevision.Store(revision)
			return entries, meta.Revision(revision), nil
		}
	}
}

func decodeEvents(events []*mvccpb.Event) (entries []meta.Entry, err error) {
	entries = make([]meta.Entry, len(events))
	for index, event := range events {
		stored := event.GetKv()
		entries[index] = meta.Entry{Key: string(stored.GetKey()), Revision: meta.Revision(stored.GetModRevision())}
		if event.GetType() == mvccpb.Event_PUT {
			if entries[index].Value, err = DecodeValue(stored.GetKey(), stored.GetValue()); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

func (watch *watch) ReadRevision() (meta.Revision, error) {
	ctx, cancel := context.WithTimeout(context.Background(), meta.ProbeTimeout)
	defer cancel()
	request := buildReads(&etcdserverpb.RangeRequest{Key: watch.probeKey, CountOnly: true})
	response, err := etcdserverpb.NewKVClient(watch.connection).Txn(ctx, request)
	revision := response.GetHeader().GetRevision()
	if err == nil && revision > watch.receivedRevision.Load() { // The revision may have changed no watched key.
		err = watch.stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{
			ProgressRequest: &etcdserverpb.WatchProgressRequest{},
		}})
	}
	if err != nil {
		return 0, watch.closeWithError(err)
	}
	return meta.Revision(revision), nil
}

package simulation

import (
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
)

// Watch implements meta.Store. It fails, because only a process can block.
func (store *MetaStore) Watch(meta.Range, meta.Revision) (meta.Watch, error) {
	return nil, errors.New("a watch needs the store that Connect returns")
}

func (store *MetaStore) notifyWatches() {
	waiting := store.waitingWatches
	store.waitingWatches = nil
	for _, respond := range waiting {
		respond()
	}
}

func (store *MetaStore) listChanges(keys meta.Range, revision meta.Revision) metaResponse {
	changeCount := int(store.revision - revision)
	if changeCount < 0 || changeCount > len(store.changeLog) {
		return metaResponse{err: meta.ErrCompacted}
	}
	changes := slices.Concat(store.changeLog[len(store.changeLog)-changeCount:]...)
	changes = slices.DeleteFunc(changes, func(entry meta.Entry) bool { return !keys.Contains(entry.Key) })
	return metaResponse{entries: changes, revision: store.revision}
}

// metaWatch is a sequence of long polls. After a lost message it stays silent, like a member that is cut off.
type metaWatch struct {
	client   metaClient
	keys     meta.Range
	revision meta.Revision
	answered platform.Signal
	isClosed bool
}

func (client metaClient) Watch(keys meta.Range, revision meta.Revision) (meta.Watch, error) {
	return &metaWatch{client: client, keys: keys, revision: revision, answered: client.endpoint.process.NewSignal()}, nil
}

func (watch *metaWatch) Receive() ([]meta.Entry, meta.Revision, error) {
	store, endpoint := watch.client.store, watch.client.endpoint
	endpoint.process.checkAlive()
	var response metaResponse
	respond := func() {
		response = store.listChanges(watch.keys, watch.revision)
		endpoint.network.countTraffic(MetaWatch, 1, 0)
		watch.client.sendResponse(MetaWatch, response.entries, watch.answered.Notify)
	}
	endpoint.network.sendMessage(Link{From: endpoint.address, To: MetaAddress}, false, func() {
		if store.revision == watch.revision {
			store.waitingWatches = append(store.waitingWatches, respond)
		} else {
			respond()
		}
	})
	if !watch.isClosed {
		watch.answered.Wait(platform.NoTimeout)
	}
	if watch.isClosed {
		return nil, 0, errors.New("the watch is closed")
	}
	watch.revision = response.revision
	endpoint.process.chargeResponse(sumEntryBytes(response.entries))
	return response.entries, response.revision, response.err
}

func (watch *metaWatch) ReadRevision() (meta.Revision, error) {
	response := watch.client.callStore(MetaRead, 0, meta.ProbeTimeout, func() metaResponse {
		return metaResponse{revision: watch.client.store.revision}
	})
	return response.revision, response.err
}

func (watch *metaWatch) Close() {
	watch.isClosed = true
	watch.answered.Notify()
}

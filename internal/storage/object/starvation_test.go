package object

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestUnreadableObjectsDoNotStarveOthers(t *testing.T) {
	for name, secondHolder := range map[string]string{"repair": "self", "takeover": "removed"} {
		data := []byte("data")
		holder, _ := openFaultyHolder(t, fixedNetwork{response: data})
		holder.environment.Meta = &simulation.MetaStore{}
		// An unreachable worker is asked only for the copies that the catalog lists for it.
		view := &state.View{Workers: []*state.Worker{
			{Node: state.Node{Process: state.Process{ID: "other"}}, Unreachable: true}, {Node: holder.environment.Self},
		}}
		holder.environment.View.Update(view)
		var objects []*state.Object
		for index := range 9 {
			holders := []string{"lost", secondHolder}
			objects = append(objects, &state.Object{Name: fmt.Sprint(index), Size: int64(len(data)), Holders: holders})
		}
		readable := objects[len(objects)-1]
		readable.Holders[0] = "other"
		maintainer := NewMaintainer(NewClient(holder.environment, holder))
		for range 3 {
			maintainer.remainingBytes = maxBytesPerPass
			_ = maintainer.verifyCopies(objects, nil, &PassSummary{})
			maintainer.remainingBytes = maxBytesPerPass
			_ = maintainer.takeOverCopies(view, objects, &PassSummary{})
		}
		if _, err := holder.readCopy(readable, 0, readable.Size); err != nil {
			t.Errorf("%s: the error is %v, expected a copy of the only readable object", name, err)
		}
	}
}

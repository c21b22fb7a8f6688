package member

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestUnansweredProbeDoesNotProveThatNodeHasStopped(t *testing.T) {
	var requestCount atomic.Int32
	original := httptest.NewUnstartedServer(nil)
	address := offsetPort(original.Listener.Addr().String(), -controlPortOffset)
	original.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		_ = json.NewEncoder(writer).Encode(status{NodeID: "meta-0", Address: address})
	})
	original.Start()
	defer original.Close()
	copied := &Member{}
	if err := copied.checkStopped(t.Context(), "meta-0", address, 1); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Errorf("after one unanswered probe the error is %v, expected that the node is running", err)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if copied.checkStopped(canceled, "meta-0", address, 1) == nil {
		t.Error("a canceled probe shows that the node has stopped, expected an error")
	}
	if err := copied.checkStopped(t.Context(), "meta-1", address, 1); err != nil {
		t.Errorf("with another node at the address the error is %v, expected none", err)
	}
}

// See journal/bug-new-member-at-vacated-address.md.
func TestConcurrentMoveAndAdmissionKeepNewMember(t *testing.T) {
	const address = "host:1"
	vacated := rosterEntries{address: {Version: 2, NodeID: "moved", IsRemoved: true}}
	admitted := rosterEntries{address: {Version: 2, NodeID: "added"}}
	for _, merged := range []rosterEntries{vacated.mergeEntries(admitted), admitted.mergeEntries(vacated)} {
		if merged[address] != admitted[address] {
			t.Errorf("the entry is %+v, expected %+v", merged[address], admitted[address])
		}
	}
}

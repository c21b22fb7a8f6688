# A client and a server span with one ID gave a wrong tree

**Found by** a test of Zipkin-style traces, and reproduced by an independent tester (a model).

**How it showed:** `spanfold trace` and the web page put the server's child under the client, and the server beside the client.

**Cause:** the first span with an ID took all children of that ID.

**Fix:** the client gets its own key. The server span is its child, and the parent of the spans that name the shared ID.

**Tests:** `TestServerSpanIsChildOfClientWithSameID`, and `TestPagePresentsResponses/shared_span_ID`.

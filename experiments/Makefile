OVERLAY := -tags sortmerge -overlay sortmerge/overlay.json
# With one processor, the elapsed time includes garbage collection.
BENCH := GOMAXPROCS=1 go test -run '^$$'

.PHONY: test bench

test:
	go test ./...
	go test $(OVERLAY) -run SortMerge ../internal/aggregate

bench:
	$(BENCH) -bench . -benchtime 1s ./extraction
	$(BENCH) -bench SortMerge -benchtime 600ms $(OVERLAY) ../internal/aggregate
	$(BENCH) -bench . -benchtime 400ms ./parquetblock ./recordcodec
	$(BENCH) -bench . -benchtime 1x ./foldedindex

# With one processor, the elapsed time includes garbage collection.
BENCH := GOMAXPROCS=1 go test -run '^$$'

.PHONY: test bench

test:
	go test ./...

bench:
	$(BENCH) -bench . -benchtime 400ms ./rowblock ./recordcodec
	$(BENCH) -bench . -benchtime 1x ./foldedindex

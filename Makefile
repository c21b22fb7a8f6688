GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint

.PHONY: build simulate test failpoints faults lint bench bench-peer bench-tempo build-peer profile replay

build:
	@go build -o bin/ ./cmd/...

# The cluster tests mostly wait for the 30 s hold, so they run in parallel, one package at a time.
test: export PATH := $(abspath .tools/bin):$(PATH)
test:
	scripts/install-test-tools.sh
	go test -pgo=off ./cmd/... ./internal/...
	go test -p 1 -parallel 5 -timeout 30m $$(go list ./test/... | grep -v /clients/)
	go test -p 4 -parallel 3 -timeout 30m ./test/clients/...

# A node that detects a race exits, which fails the fault test. The race detector needs a C compiler.
# It makes sync.Pool drop entries at random, so only "make test" counts allocations.
.PHONY: test-race
test-race:
	go test -race -pgo=off -skip Allocat -timeout 30m ./cmd/... ./internal/...
	go build -race -pgo=off -tags failpoints -o bin/test/race/spanfold ./cmd/spanfold
	GORACE=halt_on_error=1 go test -count 1 -timeout 30m ./test/faults -run TestPromisesHoldUnderFaults \
		-executable $(abspath bin/test/race/spanfold)

# Follows the operator's procedures that take minutes or need root, such as those for full disks.
.PHONY: test-operations
test-operations:
	go test -tags longtests -run '^TestLong' -count 1 -parallel 3 -timeout 60m -v ./test/operations ./test/clients/backup

# Twelve seeded clusters, one per core at a time. It needs root and iproute2 for its network namespaces.
# It also enforces the rate and latency limits that "make test" omits, so it needs an idle machine.
faults:
	go test -count 1 ./test/e2e -run TestMillionSpans -check-speed
	go test -count 1 -timeout 0 ./test/faults -run TestPromisesHoldUnderFaults -check-speed
	go test -count 1 -timeout 0 -v ./test/faults -schedule seeded -seed-count 12 -interfaces -output-directory $(abspath bin/faults) $(FAULT_FLAGS)

# Crashes a node at every failpoint, and runs each deliberate defect against the history check.
failpoints:
	go test -tags longtests -count 1 -parallel 4 -timeout 30m -v ./test/failpoints $(FAILPOINT_FLAGS)

# Waits for traces, spans and results to expire, and runs a copy of a cluster against the original's bucket.
.PHONY: test-retention
test-retention: export PATH := $(abspath .tools/bin):$(PATH)
test-retention:
	scripts/install-test-tools.sh
	go test -tags longtests -run 'TestRetention|TestCopy' -count 1 -timeout 20m -v ./test/clients/storage

# Tests the limits of docs/limits.md that take minutes to reach.
.PHONY: test-limits
test-limits:
	go test -tags longtests -run TestSlowLimits -count 1 -timeout 30m -v ./test/clients/limits

.PHONY: fuzz dist test-dist

FUZZ_FLAGS := -fuzztime 20s -fuzzminimizetime 1s
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64

fuzz:
	scripts/fuzz.sh $(FUZZ_FLAGS)

dist:
	scripts/dist.sh $(PLATFORMS)

test-dist: PLATFORMS := linux/$$(go env GOARCH)
test-dist: dist
	helm lint --strict deploy/helm --set image=spanfold
	npx --yes dockerfile-utils@0.16.3 lint Dockerfile
	go test -tags longtests -count 1 ./test/dist
	scripts/test-dist.sh

lint: $(GOLANGCI_LINT)
	go vet -tags longtests,replay ./...
	$(GOLANGCI_LINT) run
	cd internal/webui && npm ci --ignore-scripts --no-audit --no-fund && npx tsc

$(GOLANGCI_LINT):
	GOBIN=$(abspath .tools) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

bench: build
	@bin/spanfold-bench --executable bin/spanfold $(BENCH_FLAGS)

bench-tempo:
	go test -run NONE -bench Queries -benchtime 10s -timeout 0 ./test/clients/tempo $(BENCH_FLAGS)

# Refreshes the profile that guides the compiler. A stale one only loses part of its gain.
profile: build
	bin/spanfold-bench --executable bin/spanfold --no-align --rate 50000 --duration 70s --window 20s --json-share 0.02 --profile
	go tool pprof -proto bin/profiles/*.pprof > cmd/spanfold/default.pgo

# peer/ is a separate module, which no other target builds.
build-peer:
	@go build -o bin/ ./cmd/spanfold-bench-peer
	@go build -C peer -o ../bin/peer-collector .

PEER_CONFIGURATIONS := A B C

bench-peer: build-peer
	@set -e; for name in $(PEER_CONFIGURATIONS); do bin/spanfold-bench-peer --configuration $$name $(BENCH_FLAGS); done

# Runs the deterministic simulation with many more seeds than "make test". It takes about two core-hours.
simulate:
	GOGC=600 go test -count 1 -timeout 0 ./test/simulation -first-seed 1000 -seed-count 10000

# Replays the captures in ../shared/samples in real time.
replay:
	go test -tags replay -run TestReplay -count 1 -parallel 5 -timeout 30m -v ./test/e2e

# Stops a real Prometheus server for OUTAGE_DURATION, and checks that remote write then delivers every window.
OUTAGE_DURATION := 61m
.PHONY: test-export-outage
test-export-outage: export PATH := $(abspath .tools/bin):$(PATH)
test-export-outage:
	scripts/install-test-tools.sh
	go test -tags longtests -run LongOutage -count 1 -timeout 0 -v ./test/clients/export -outage-duration $(OUTAGE_DURATION)

# Regenerates the tables of settings and metrics. "make test" fails while they are outdated.
.PHONY: docs
docs:
	go test -pgo=off ./internal/cli ./internal/monitoring -run TestGenerated -update-docs

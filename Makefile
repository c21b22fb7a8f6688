GOLANGCI_LINT_VERSION := 2.12.2
GOLANGCI_LINT := .tools/golangci-lint

# All tests and linters use one set of flags, so each package is compiled once for all of them and for all clones.
# Releases and benchmarks keep profile-guided optimization.
RELEASE_GOFLAGS := $(GOFLAGS)
export GOFLAGS := -pgo=off -trimpath -buildvcs=false -ldflags=-w $(GOFLAGS)
build dist build-peer: GOFLAGS := $(RELEASE_GOFLAGS)
export PATH := $(abspath .tools/bin):$(PATH)

.PHONY: build simulate failpoints faults bench bench-fleet bench-dense bench-tiny bench-text bench-uneven bench-capture bench-joins bench-sampling bench-peer bench-tempo build-peer profile replay

build:
	@go build -o bin/ ./cmd/...

# CORE_COUNT determines how many test phases and packages run at once. Lower it on a shared machine.
CORE_COUNT ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# $(call scale_to_cores,MINIMUM,N) is one job per N cores, but at least MINIMUM.
scale_to_cores = $(shell echo $$(($(CORE_COUNT) / $(2) > $(1) ? $(CORE_COUNT) / $(2) : $(1))))
# Below 16 cores, concurrent phases would starve the tests that have real timeouts.
PHASE_CONCURRENCY = $(shell echo $$(($(CORE_COUNT) >= 16 ? 3 : 1)))
# Unit tests are CPU-bound, so they leave cores to the concurrent phases. A small cluster needs a tenth of a core.
UNIT_PACKAGE_CONCURRENCY = $(call scale_to_cores,2,$(PHASE_CONCURRENCY))
CLUSTER_PACKAGE_CONCURRENCY = $(call scale_to_cores,3,2)
CLUSTER_TEST_CONCURRENCY = $(call scale_to_cores,5,4)

.PHONY: print-phase-concurrency
print-phase-concurrency:
	@echo $(PHASE_CONCURRENCY)

.PHONY: check test test-tools build-tests build-test-executables test-unit test-simulation test-cluster test-load

# "make lint" runs go vet. The timeout allows for the low priority at which CI runs some targets.
GO_TEST := go test -vet=off -count 1 -timeout 80m
UNIT_PACKAGES := ./cmd/... ./internal/...
LOAD_TESTS := TestMillionSpans

# Runs the unit tests of the packages that differ from BASE, and three seeds of the simulation.
check:
	scripts/test-changed.sh $(BASE)
	GOGC=600 $(GO_TEST) ./test/simulation -run 'OverlappingFaults|SingleFault' -seed-count 3

test:
	$(MAKE) --jobs $(PHASE_CONCURRENCY) build-tests
	$(MAKE) --jobs $(PHASE_CONCURRENCY) --assume-old build-tests test-unit test-simulation test-cluster
	$(MAKE) test-load

test-tools:
	scripts/install-test-tools.sh

build-tests: test-tools build-test-executables

# Compiles what the cluster tests would otherwise compile while other clusters run.
build-test-executables:
	go list -export -test ./test/... > /dev/null
	go build -o bin/test/spanfold ./cmd/spanfold
	go build -tags failpoints -o bin/test/failpoints/spanfold ./cmd/spanfold
	go build -tags failpoints,nextversion -o bin/test/failpoints,nextversion/spanfold ./cmd/spanfold
	go build -C test/clients/export/collector -o $(abspath bin/test/otel-collector)

# The etcd tests mainly wait for elections, so they start first and run four at a time.
test-unit:
	$(GO_TEST) -p $(UNIT_PACKAGE_CONCURRENCY) -parallel 4 ./internal/meta/member $(UNIT_PACKAGES)

# The simulation reads no real clock, so it yields the CPU to the tests that do. Without the limit it takes 40 GiB.
test-simulation:
	GOGC=600 GOMEMLIMIT=14GiB nice -n 19 $(GO_TEST) ./test/simulation
	nice -n 19 $(GO_TEST) -tags failpoints ./test/simulation -run Defects

# These tests mainly wait for holds and seals, so several packages run at once. They start in the order of the
# arguments: the longest first, and the limit tests, which saturate the CPU, last.
LONGEST_PACKAGES := ./test/faults ./test/scenarios ./test/clients/backup ./test/clients/web ./test/clients/export \
	./test/e2e ./test/upgrade
test-cluster: build-tests
	$(GO_TEST) -p $(CLUSTER_PACKAGE_CONCURRENCY) -parallel $(CLUSTER_TEST_CONCURRENCY) -skip '$(LOAD_TESTS)' \
		$(LONGEST_PACKAGES) $$(go list ./test/... | grep -vE '/(simulation|limits)$$') ./test/clients/limits

# These tests have 12 busy processes, so no other CPU-bound phase runs beside them.
test-load:
	$(GO_TEST) -run '$(LOAD_TESTS)' ./test/e2e

.PHONY: test-sequential test-race build-race test-race-unit test-race-faults

# Neither these packages nor their tests start a goroutine, so the race detector would only slow them.
SEQUENTIAL_PACKAGES := ./internal/aggregate ./internal/fingerprint ./internal/otlp ./internal/promview \
	./internal/testkit/reference ./internal/base/regexpbudget ./internal/rules/... ./internal/base/sortedtable \
	./internal/traceblock ./internal/testkit/workload ./internal/otlp/spanbatch ./internal/pipeline/overload \
	./internal/pipeline/fold
# The race detector makes sync.Pool drop entries at random, so the tests that count allocations run without it.
ALLOCATION_PACKAGES = $(dir $(shell grep -rlE --include '*_test.go' '^func Test[A-Za-z0-9]*Allocat' ./cmd ./internal))

# Runs the unit tests that test-race-unit omits.
test-sequential:
	$(GO_TEST) $(SEQUENTIAL_PACKAGES) $(ALLOCATION_PACKAGES)

# The race detector needs a C compiler.
test-race: test-race-unit test-race-faults

build-race:
	go list -race -export -deps -tags failpoints ./cmd/spanfold > /dev/null
	go list -race -export -test $(UNIT_PACKAGES) > /dev/null

test-race-unit: build-race
	$(GO_TEST) -race -p $(UNIT_PACKAGE_CONCURRENCY) -parallel 4 -skip Allocat ./internal/meta/member \
		$$(go list $(UNIT_PACKAGES) | grep -vxF "$$(go list $(SEQUENTIAL_PACKAGES))")

# A node that detects a race exits, which fails the fault test.
test-race-faults: build-race
	go build -race -tags failpoints -o bin/test/race/spanfold ./cmd/spanfold
	GORACE=halt_on_error=1 $(GO_TEST) ./test/faults -run TestPromisesHoldUnderFaults \
		-executable $(abspath bin/test/race/spanfold)

# Follows the operator's procedures that take minutes or need root, such as those for full disks.
.PHONY: test-operations
test-operations: build-tests
	go test -tags longtests -run '^TestLong' -count 1 -parallel 3 -timeout 60m -v ./test/operations ./test/faults ./test/clients/backup ./test/upgrade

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
# Also searches large uploaded blocks.
.PHONY: test-retention
test-retention: test-tools
	go test -tags longtests -run 'TestRetention|TestCopy' -count 1 -timeout 20m -v ./test/clients/storage
	go test -tags longtests -run BlockIndexSelects -count 1 ./test/simulation

# Tests the limits of docs/reference/limits.md that take minutes to reach.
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
test-dist: dist test-tools
	helm lint --strict deploy/helm --set image=spanfold
	npx --yes dockerfile-utils@0.16.3 lint Dockerfile
	go test -tags longtests -count 1 ./test/dist
	scripts/test-dist.sh

.PHONY: lint lint-go lint-web
lint: lint-go lint-web

# Cached findings have absolute paths, from which exclusions read the source lines. Clones must not share that cache.
lint-go: $(GOLANGCI_LINT)
	go vet -tags longtests,replay ./...
	GOLANGCI_LINT_CACHE=$(abspath .tools/lint-cache)$(CURDIR) $(GOLANGCI_LINT) run --allow-parallel-runners

lint-web:
	cd internal/server/webui && npm ci --ignore-scripts --no-audit --no-fund && npx tsc

# conda-forge's build saves minutes of compilation.
$(GOLANGCI_LINT):
	{ micromamba create --quiet --yes --prefix $(abspath $@-package) --channel conda-forge \
		golangci-lint=$(GOLANGCI_LINT_VERSION) && cp $@-package/bin/golangci-lint $@; } || \
	GOBIN=$(abspath .tools) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(GOLANGCI_LINT_VERSION)

# The fleet shape has 3,333 spans/s per collector, and the dense shape 3 busy collectors. These sizes fit 2 cores.
BENCH_EXECUTABLE := bin/spanfold
FLEET_COLLECTORS := 6
DENSE_RATE := 40000
RUN_BENCH = bin/spanfold-bench --executable $(BENCH_EXECUTABLE) --zones 3 --duration 120s

bench:
	@$(MAKE) --no-print-directory --jobs 1 bench-fleet bench-dense

bench-fleet: build
	@$(RUN_BENCH) --collectors $(FLEET_COLLECTORS) --rate $$(($(FLEET_COLLECTORS) * 10000 / 3)) $(BENCH_FLAGS)

bench-dense: build
	@$(RUN_BENCH) --collectors 3 --rate $(DENSE_RATE) $(BENCH_FLAGS)

# Requests of 2 spans with 2 attributes.
bench-tiny: build
	@$(RUN_BENCH) --collectors 3 --rate 6000 --batch-spans 2 --span-bytes 0 --span-attributes 2 --resource-attributes 3 $(BENCH_FLAGS)

# Spans with 12 kB of text that never repeats.
bench-text: build
	@$(RUN_BENCH) --collectors 3 --rate 2000 --batch-spans 10 --unique-text-bytes 12000 $(BENCH_FLAGS)

# One collector has 21 times the load of each of the other 11.
bench-uneven: build
	@$(RUN_BENCH) --collectors 12 --rate 12000 --extra-rate 20000 --extra-collectors 1 $(BENCH_FLAGS)

# CAPTURE is an OTLP file of the OpenTelemetry Demo.
bench-capture:
	@$(MAKE) --no-print-directory bench-fleet BENCH_FLAGS='--capture $(or $(CAPTURE),$(error set CAPTURE=FILE)) $(BENCH_FLAGS)'

# Tempo's span metrics and service graph, and 50 other rules across spans. Compare with the span metrics alone.
bench-joins:
	@$(MAKE) --no-print-directory bench-fleet \
		BENCH_FLAGS='--rule-file examples/tempo.yaml --rule-file internal/testkit/benchmark/testdata/join_rules.yaml $(BENCH_FLAGS)'

# Sample rules and trace bounds that match the generated spans. Compare with bench-fleet.
bench-sampling:
	@$(MAKE) --no-print-directory bench-fleet BENCH_FLAGS='--rule-file internal/testkit/benchmark/testdata/sampling_rules.yaml $(BENCH_FLAGS)'

bench-tempo:
	go test -run NONE -bench Queries -benchtime 10s -timeout 0 ./test/clients/tempo $(BENCH_FLAGS)

# Refreshes the profile that guides the compiler. A stale one only loses part of its gain.
profile: build
	bin/spanfold-bench --executable bin/spanfold --no-align --collectors 6 --rate 50000 --duration 70s --window 10s \
		--long-interval-windows 1 --json-share 0.01 --profile
	go tool pprof -proto bin/profiles/*.pprof > cmd/spanfold/default.pgo

# peer/ is a separate module, which no other target builds.
build-peer:
	@go build -o bin/ ./cmd/spanfold-bench-peer
	@go build -C peer -o ../bin/peer-collector .

PEER_CONFIGURATIONS := A B C

bench-peer: build-peer
	@set -e; for name in $(PEER_CONFIGURATIONS); do bin/spanfold-bench-peer --configuration $$name $(BENCH_FLAGS); done

# Runs the deterministic simulation with many more seeds than "make test", and then with 600 collectors.
# It takes about three core-hours.
simulate:
	GOGC=600 go test -count 1 -timeout 0 ./test/simulation -first-seed 1000 -seed-count 10000
	GOGC=200 go test -count 1 -timeout 0 -v ./test/simulation -run '^Test(CapacityOf(TwoZones|OneCollector)|Scaling)' -full-size

# Replays the captures in ../shared/samples in real time.
replay:
	go test -tags replay -run TestReplay -count 1 -parallel 5 -timeout 30m -v ./test/e2e

# Stops a real Prometheus server for OUTAGE_DURATION, and checks that remote write then delivers every window.
OUTAGE_DURATION := 61m
.PHONY: test-export-outage
test-export-outage: test-tools
	go test -tags longtests -run LongOutage -count 1 -timeout 0 -v ./test/clients/export -outage-duration $(OUTAGE_DURATION)

# Regenerates the tables of settings and metrics. "make test" fails while they are outdated.
.PHONY: docs
docs:
	go test ./internal/cli ./internal/server/monitoring -run TestGenerated -update-docs

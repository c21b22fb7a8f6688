#!/usr/bin/env bash
# Runs each workload of docs/performance.md once, all at once on 32 cores, and prints one line per workload.
# Run it alternately for each version to compare, after "make build" in each and "make build-peer" here.
set -euo pipefail

if (($# != 3)); then
	echo "usage: $0 BIN_DIRECTORY CAPTURE_FILE OUTPUT_DIRECTORY" >&2
	exit 2
fi
bin_directory=$(realpath -e "$1") capture_file=$(realpath -e "$2") output_directory=$(realpath -m "$3")
cd "$(dirname "$0")/.."
mkdir -p "$output_directory"
log_paths=() driver_pids=()

# Arguments: NAME COMMAND...
start_run() {
	log_paths+=("$output_directory/$1.log")
	: >"${log_paths[-1]}"
	"${@:2}" &>>"${log_paths[-1]}" &
	driver_pids+=($!)
}

# Arguments: NAME CORES [DRIVER_FLAG...]
start_cluster() {
	start_run "$1" taskset --cpu-list "$2" "$bin_directory/spanfold-bench" --executable "$bin_directory/spanfold" \
		--zones 3 --duration 90s --long-interval-windows 1 --check large --check-spans 300000 "${@:3}"
}

# Arguments: CONFIGURATION SYSTEM_CORES GENERATOR_CORES RATE
start_peer() {
	start_run "peer-$1" scripts/bench-pinned.sh bin/spanfold-bench-peer "$3" bin/peer-collector "$2" \
		--configuration "$1" --rate "$4" --gomaxprocs 4 --duration 90s
}

trap 'jobs -pr | xargs --no-run-if-empty kill' EXIT
start_cluster fleet 0-3 --collectors 12 --rate 40000
start_cluster dense 4-9 --collectors 3 --rate 100000
start_cluster uneven 10-13 --collectors 12 --rate 12000 --extra-rate 20000 --extra-collectors 1
start_cluster capture 14-15 --collectors 6 --rate 20000 --capture "$capture_file"
start_cluster tiny 16-17 --collectors 3 --rate 6000 --batch-spans 2 --span-bytes 0 --span-attributes 2 --resource-attributes 3
start_cluster text 18-21 --collectors 3 --rate 2000 --batch-spans 10 --unique-text-bytes 12000 --check-spans 30000

# The clusters delay their traffic so that it ends with a window. The Collector's traffic starts with theirs.
while ! grep -q 'Sending ' "${log_paths[0]}" && kill -0 "${driver_pids[0]}" 2>/dev/null; do
	sleep 0.2
done
start_peer B 22-25 30-31 43400
start_peer C 26-29 30-31 15400

exit_code=0
for index in "${!driver_pids[@]}"; do
	result=ok
	wait "${driver_pids[index]}" || result=FAILED exit_code=1
	echo "$(basename "${log_paths[index]}" .log) $result $(scripts/summarize-bench.sed "${log_paths[index]}" | paste -sd ' ')"
done
exit "$exit_code"

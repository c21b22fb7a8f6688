#!/usr/bin/env bash
# Runs one round of docs/performance.md on 32 cores, after "make build build-peer", and prints one line per run.
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 BASELINE_EXECUTABLE OUTPUT_DIRECTORY [PHASE...]" >&2
	exit 2
fi
baseline_executable=$(realpath --canonicalize-existing "$1") output_directory=$(realpath --canonicalize-missing "$2")
shift 2
(($# > 0)) || set -- 1 2
cd "$(dirname "$0")/.."
mkdir -p "$output_directory"

# Each rate is 70% of the system's maximum on 4 cores.
spanfold_load=(--rate 266000 --duration 120s)
baseline_load=(--rate 165900 --duration 120s)
peer_b_load=(--rate 43400 --duration 120s)
peer_c_load=(--rate 15400 --duration 120s)
generator_cores=20-31

# The driver passes --monitor-listen to every node, and the baseline does not have that flag.
baseline=$output_directory/spanfold-baseline
cat >"$baseline" <<WRAPPER
#!/usr/bin/env bash
for argument; do [[ \$argument == --monitor-listen=* ]] || arguments+=("\$argument"); done
exec ${baseline_executable@Q} "\${arguments[@]}"
WRAPPER
chmod +x "$baseline"

# Arguments: NAME, then those of bench-pinned.sh.
start_run() {
	log_paths+=("$output_directory/$phase-$1.log")
	: >"${log_paths[-1]}"
	scripts/bench-pinned.sh "${@:2}" &>>"${log_paths[-1]}" &
	driver_pids+=($!)
}

# Arguments: NAME EXECUTABLE SYSTEM_CORES GENERATOR_CORES [DRIVER_FLAG...]
start_cluster() {
	start_run "$1" bin/spanfold-bench "$4" "$2" "$3" --check large --check-spans 1000000 --check-error-traces 100 "${@:5}"
}

# Arguments: NAME CONFIGURATION SYSTEM_CORES GENERATOR_CORES [DRIVER_FLAG...]
start_peer() {
	start_run "$1" bin/spanfold-bench-peer "$4" bin/peer-collector "$3" --configuration "$2" "${@:5}"
}

# Blocks until the run with index $1 starts its traffic, which is aligned to a window, or exits.
wait_for_traffic() {
	while ! grep -q 'Sending ' "${log_paths[$1]}" && kill -0 "${driver_pids[$1]}" 2>/dev/null; do
		sleep 0.2
	done
}

start_phase_1() {
	start_cluster baseline-10k "$baseline" 12-13 12-13
	start_cluster baseline "$baseline" 0-3 "$generator_cores" "${baseline_load[@]}"
	start_cluster spanfold bin/spanfold 4-7 "$generator_cores" "${spanfold_load[@]}"
	start_cluster spanfold-10000-rules bin/spanfold 8-11 "$generator_cores" "${spanfold_load[@]}" --rule-count 10000
	wait_for_traffic 0
	start_peer A-10k A 14-15 14-15 --gomaxprocs 2
	start_peer B-10k B 16-17 16-17 --gomaxprocs 2
}

start_phase_2() {
	start_cluster spanfold-10k bin/spanfold 8-9 8-9
	start_cluster spanfold bin/spanfold 0-3 "$generator_cores" "${spanfold_load[@]}"
	start_cluster spanfold-tls bin/spanfold 4-7 "$generator_cores" "${spanfold_load[@]}" --tls
	wait_for_traffic 1
	start_peer B B 12-15 "$generator_cores" "${peer_b_load[@]}" --gomaxprocs 4
	start_peer C C 16-19 "$generator_cores" "${peer_c_load[@]}" --gomaxprocs 4
	wait_for_traffic 0
	start_peer C-10k C 10-11 10-11 --gomaxprocs 2
}

# The drivers end their traffic at a multiple of 120 s. Runs of 60 s and 120 s select the same multiple
# only if their clusters become ready in the second half of such a period.
wait_for_start_offset() {
	until ((EPOCHSECONDS % 120 >= 60 && EPOCHSECONDS % 120 <= 105)); do
		sleep 1
	done
}

trap 'jobs -pr | xargs --no-run-if-empty kill' EXIT
exit_code=0
for phase; do
	log_paths=() driver_pids=()
	if [[ $phase != [12] ]]; then
		echo "PHASE is $phase, expected 1 or 2" >&2
		exit 2
	fi
	wait_for_start_offset
	"start_phase_$phase"
	for index in "${!driver_pids[@]}"; do
		result=ok
		wait "${driver_pids[index]}" || result=FAILED exit_code=1
		echo "$(basename "${log_paths[index]}" .log) $result $(scripts/summarize-bench.sed "${log_paths[index]}" | paste -sd ' ')"
	done
done
exit "$exit_code"

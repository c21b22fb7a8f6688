#!/bin/bash
# Runs clusters with one pinned collector each, at once, on 32 cores. See journal/parallel-ingest.md.
# Usage: collector-throughput.sh BIN_DIRECTORY [CASE...]
# A case is "NAME COLLECTOR_CORES OTHER_CORES RATE [FLAG_OF_SPANFOLD_BENCH...]". For each, it prints the acknowledged
# rate in each 30 s, and the collector's cores from second 30 to 60. With CHECK=1 it also seals and checks the results.
bin=$(realpath "$1") seconds=${TRAFFIC_SECONDS:-60}
shift
[ $# -gt 0 ] || set -- "eight 0-7 8-17 1000000 --minimal-client --connections 1024 --max-in-flight 3000" \
	"one-low 18 19-21 100000" "one-3x 22 23-26 380000" "many-3x 27 28-31 380000 --connections 4000"

read_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

run_case() {
	local directory limit=$((seconds + 9)) pid first_ticks cores
	directory=$(mktemp -d -p "${DATA_PARENT:-/dev/shm}")
	printf '#!/bin/bash\ncase "$*" in *--id=collector-0*) echo $$ >%s; exec taskset -c %s %s "$@" ;; esac\nexec %s "$@"\n' \
		"$directory/pid" "$2" "$bin/spanfold" "$bin/spanfold" >"$directory/node"
	chmod +x "$directory/node"
	[ -z "$CHECK" ] || limit=$((seconds + 180))
	timeout --kill-after 3 $limit taskset -c "$3" "$bin/spanfold-bench" run --executable "$directory/node" \
		--data-dir "$directory" --collectors 1 --zones 3 --no-align --window 10s --lateness 10s --long-interval-windows 1 \
		--customers 200 --max-attempts 1 --check-spans 500000 --duration "${seconds}s" --rate "${@:4}" >"$directory/log" 2>&1 &
	local bench_pid=$!
	until grep -q Sending "$directory/log" || ! kill -0 $bench_pid; do sleep 0.2; done
	pid=$(cat "$directory/pid")
	sleep 30
	first_ticks=$(read_cpu_ticks "$pid")
	sleep 30
	cores=$(awk "BEGIN { printf \"%.2f\", ($(read_cpu_ticks "$pid") - $first_ticks) / 3000 }")
	local summary="$1: $cores cores, $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status") MiB"
	wait $bench_pid
	echo "$summary, exit $?;" $(sed -nE 's/.* ([0-9]+) spans.s, .*generator ([0-9.]+) .*backlog ([0-9]+).*reduced=([0-9]+) [^;]*(;.{0,75})?.*/[\1\/s generator=\2 backlog=\3 lag=\4\5]/p' "$directory/log" |
		head -$((seconds / 30)))
	[ -z "$CHECK" ] || grep -iE 'latency|violation|attempts|error:' "$directory/log" | cut -c1-160
	rm -rf "$directory"
}

for case in "$@"; do run_case $case 2>/dev/null & done | sort -s -t: -k1,1

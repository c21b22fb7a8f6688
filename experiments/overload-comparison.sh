#!/bin/bash
# Runs six overloaded clusters of one executable at once, on 16 cores. See journal/overload-comparison.md.
# Usage: overload-comparison.sh EXECUTABLE GENERATOR_EXECUTABLE FIRST_CORE [CLUSTER_FLAG...]
executable=$1 generator=$2 first_core=$3 cluster_flags=("${@:4}")
duration=${DURATION:-40s}
taskset -pc $((first_core + 6))-$((first_core + 15)) $$ >/dev/null

# run_case INDEX NAME RATE COLLECTOR_COUNT PINNED_ID_PATTERN BUSY_LOOP_COUNT PARENT_DIRECTORY
# The nodes that match the pattern share one core with the busy loops. Those that are collectors get the traffic.
run_case() {
	local core=$((first_core + $1)) directory busy_pids=() endpoints pids
	directory=$(mktemp -d -p "$7")
	"$generator" generate --write-rules "$directory/rules" >/dev/null 2>&1
	"$executable" cluster --data-dir "$directory/data" --collectors "$4" --rules "$directory/rules" \
		--base-port $((20000 + 200 * core)) "${cluster_flags[@]}" >"$directory/log" 2>&1 &
	local cluster_pid=$!
	sleep 12
	local nodes=".nodes[] | select(.id | test(\"$5\"))"
	pids=$(jq -r "$nodes | .pid" "$directory/data/cluster.json")
	endpoints=$(jq -r "[$nodes | select(.otlp_grpc) | \"grpc://\" + .otlp_grpc, .otlp_http] | join(\",\")" "$directory/data/cluster.json")
	for pid in $pids; do taskset -apc $core "$pid" >/dev/null; done
	for _ in $(seq "$6"); do
		taskset -c $core sh -c 'while :; do :; done' &
		busy_pids+=($!)
	done
	"$generator" generate --endpoint "$endpoints" --rate "$3" --duration "$duration" --max-attempts 1 --timeout 6s >"$directory/result" 2>&1
	echo "$2 $(sed -nE 's/^Spans: ([0-9]+) .*; ([0-9]+) ack.* ([0-9]+) in doubt.*/\2 \1 \3/p' "$directory/result" |
		awk '{ printf "ack %.1f%% doubt %.1f%%", 100 * $1 / $2, 100 * $3 / $2 }') $(
		sed -nE 's/^Ack.*p50 ([^,]+), p99 ([^,]+),.*/\1 \2/p' "$directory/result") $(
		for pid in $pids; do awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -1)MiB $(
		grep -oE 'lacks CPU|not durable|memory|eadline|peer' "$directory/result" | tail -1)"
	[ -z "$VERBOSE" ] || cat "$directory/result" "$directory/log"
	kill -KILL "${busy_pids[@]}" $cluster_pid $(jq -r '.nodes[].pid' "$directory/data/cluster.json")
	wait 2>/dev/null
	rm -rf "$directory"
}

if [ -n "$CASE" ]; then
	run_case $CASE
	exit
fi
{
	run_case 0 one-85k 85000 2 collector-0 0 /dev/shm &
	run_case 1 one-165k 165000 2 collector-0 0 /dev/shm &
	run_case 2 one-330k 330000 2 collector-0 0 /dev/shm &
	GOMEMLIMIT=200MiB run_case 3 one-165k-memory 165000 2 collector-0 0 /dev/shm &
	run_case 4 all-100k 100000 12 . 0 /tmp &
	run_case 5 all-40k-busy 40000 12 . 12 /tmp &
	wait
} 2>/dev/null | sort

#!/usr/bin/env bash
set -euo pipefail
shopt -s nullglob globstar

print_usage() {
	cat <<'USAGE'
usage: scale-run.sh COMMAND [NAME=VALUE...]

Runs one machine's part of a cluster with TLS and zones. Give every invocation the same settings, except for host.

A full run is prepare, start, apply-rules, run, check and stop. Copy the output_dir of every machine to one, for
check (which needs only the generators' ledgers) and report. The schedule has no network fault and no loss of a machine:
cut off one zone, also from the generators, from minute 21 to 24, and destroy one worker's machine at minute 28.

Commands:
  prepare      Once: write the certificates, the token and the rules to setup_dir. Copy that to every machine.
  start        On every machine: start its sampler, and those of its nodes that are not running.
  apply-rules  Once: wait until every node is live, and apply setup_dir/rules.
  preload      Optional, once, on a meta node's machine: add the catalog of a full retention at the workload's --rate.
  preload-archive
               Optional, after that, on every machine: add the archive filters of that retention to its workers' partitions.
  run          On every machine: start its generators and its part of schedule, in the background. It needs start.
  check        Once: wait for the last seal, and check the cluster against all ledger-*.json in output_dir.
  report       Once: print where the time went in each of periods, from all CSV files below output_dir. It needs start.
  status       Print the cluster's status.
  stop         On every machine: kill all its processes.

Commands for schedule, where a machine ignores those that concern others:
  change-rules Roll out rules=changed (every tenth rule differs) or rules=large (also the high-cardinality rule).
  late-error   Send one trace to 8 collectors, and its error spans 20 s later.
  alerts       Send alert_rate queries per second for alert_duration to the nodes of alert_role.
  time-reads   Print the durations of /status and /usage.
  drain        Drain the one node that nodes names.
  kill         Send signal to the processes that nodes selects. start restarts those that it selects.
  crash        The same, but each node kills itself when it reaches failpoint.
  slow         Leave those a third of their CPU time for 2 minutes, by stopping them for 100 of each 150 ms.
  profile      Write the CPU profile of 30 s, the heap and the goroutines of those to output_dir.

"spanfold-bench chart FILE... > chart.svg" draws the CSV files of every machine's output_dir.

Settings and their defaults:
USAGE
	sed -n '/^# Settings/,/^$/{/^# Settings/d;s/^./  &/;p}' "$0"
}

# Settings
host= # This machine's name in the lists below.
collector_hosts= # Lists are separated by commas. The host at index i of a list is in zone i % zones.
worker_hosts= # One worker per element.
meta_hosts= # One meta node per element. The default is the first three worker hosts.
query_hosts= # One query node per element, beside the workers, which also answer queries.
generator_hosts= # One shard per element. The first also observes the cluster, changes the rules and sends the alerts.
collectors=600
zones=3
start= # The Unix time at which the traffic starts.
connections=40000 # Over all shards.
workload_flags='--rate 2000000 --duration 30m --customers 200'
client_flags='--minimal-client --max-attempts 12 --max-in-flight 12000 --ejection-timeout 2s'
node_flags='--partitions 24'
bin_dir=bin
setup_dir=bin/scale-run
data_dir=data
output_dir=output # For logs, CSV files and ledgers.
listen_host=0.0.0.0
base_port=10000
interfaces='e*' # The network interfaces that the sampler counts.
rules=changed
nodes='*' # Patterns of node IDs.
signal=KILL
failpoint=reduce-before-commit
alert_role=worker
alert_rate=93
alert_duration=29m
check_flags= # --sealed-only checks during the traffic.
# Seconds after start, a command and its settings. Decide's memory is full after 12 minutes.
schedule='60 alerts; 70 slow nodes=collector-4; 120 change-rules; 240 change-rules rules=large; 400 late-error; 480 change-rules; 600 time-reads;
	690 alerts alert_role=query alert_rate=1000 alert_duration=90s; 780 crash nodes=collector-7; 810 start nodes=collector-7;
	842 kill nodes=worker-5; 930 start nodes=worker-5;
	1050 kill nodes=collector-1[01][0-9]; 1140 start; 1560 slow nodes=worker-4'
periods='no fault=9m40s-11m30s,slow collector=1m10s-3m20s,10M groups=6m-9m,1000 alerts/s=11m30s-13m,worker killed=14m-15m30s,worker returns=15m30s-17m30s,
	20 collectors killed=17m30s-21m,zone cut off=21m-24m,zone returns=24m-26m,slow worker=26m-28m,worker destroyed=28m-30m'

if (($# == 0)); then
	print_usage >&2
	exit 2
fi
command=$1 arguments=("${@:2}")
for setting in "${@:2}"; do
	if [[ ! $setting =~ ^[a-z_]+= || ! -v ${setting%%=*} ]]; then
		echo "argument is $setting, expected NAME=VALUE with the name of a setting" >&2
		exit 2
	fi
	declare "$setting"
done
IFS=, read -ra collector_list <<<"${collector_hosts:?}"
IFS=, read -ra worker_list <<<"${worker_hosts:?}"
IFS=, read -ra meta_list <<<"$meta_hosts"
IFS=, read -ra query_list <<<"$query_hosts"
IFS=, read -ra generator_list <<<"$generator_hosts"
((${#meta_list[@]} > 0)) || meta_list=("${worker_list[@]:0:3}")
IFS=, read -ra node_patterns <<<"$nodes"
read -ra workload_arguments <<<"$workload_flags"
read -ra client_arguments <<<"$client_flags"
read -ra node_arguments <<<"$node_flags"

# Each node has 4 consecutive ports, from the first port of its role. Collectors of different hosts share theirs.
meta_port=$base_port worker_port=$((base_port + 20))
query_port=$((worker_port + 4 * ${#worker_list[@]})) collector_port=$((worker_port + 4 * (${#worker_list[@]} + ${#query_list[@]})))
declare -A host_collector_counts
collector_ports=()
for ((index = 0; index < collectors; index++)); do
	name=${collector_list[index % ${#collector_list[@]}]}
	count=${host_collector_counts[$name]:-0}
	collector_ports+=($((collector_port + 4 * count)))
	host_collector_counts[$name]=$((count + 1))
done
spanfold=$(realpath "$bin_dir")/spanfold pid_dir=$data_dir/pids
credentials=(--ca-file "$setup_dir/ca.crt" --token-file "$setup_dir/admin.token")
api_url=https://${query_list[0]:-${worker_list[0]}}:$((${#query_list[@]} > 0 ? query_port + 1 : worker_port + 1))
api=(--api "$api_url" "${credentials[@]}")
meta_addresses=$(for index in "${!meta_list[@]}"; do echo "${meta_list[index]}:$((meta_port + 4 * index + 1))"; done | paste -sd,)
ulimit -n "$(ulimit -Hn)"

is_controller() { [[ ${generator_list[0]} == "${host:?}" ]]; }

# Arguments: ID
is_selected() {
	local pattern
	for pattern in "${node_patterns[@]}"; do
		# shellcheck disable=SC2053
		[[ $1 != $pattern ]] || return 0
	done
	return 1
}

# Arguments: ID. A process with another executable has reused the PID.
is_running() {
	[[ -f $pid_dir/$1.pid && $(readlink "/proc/$(<"$pid_dir/$1.pid")/exe") == "$spanfold"* ]]
}

# Prints the IDs of this machine's running processes that nodes selects.
list_selected() {
	local path id
	for path in "$pid_dir"/*.pid; do
		id=$(basename "$path" .pid)
		! is_selected "$id" || ! is_running "$id" || echo "$id"
	done
}

# Arguments: ID COMMAND...
start_process() {
	is_running "$1" && return
	mkdir -p "$pid_dir" "$output_dir"
	"${@:2}" >>"$output_dir/${stdout_name:-$1.log}" 2>>"$output_dir/$1.log" </dev/null &
	echo $! >"$pid_dir/$1.pid"
}

# Arguments: ROLES INDEX HOST_INDEX PORT [FLAG...]
start_node() {
	local id=${1%%,*}-$2
	if [[ $1 != meta ]]; then
		monitors+=("--monitor=https://$host:$(($4 + 3))")
		set -- "$@" --monitor-listen "$listen_host:$(($4 + 3))"
	fi
	! is_selected "$id" || start_process "$id" "$spanfold" node --id "$id" --roles "$1" --zone "zone-$(($3 % zones))" \
		--listen "$listen_host:$4" --advertise-host "$host" --join "$meta_addresses" --data-dir "$data_dir/$id" --enable-failpoints \
		--tls-dir "$setup_dir/$host" --auth-file "$setup_dir/auth.yaml" "${@:5}" "${node_arguments[@]}"
}

# Arguments: COLLECTOR_COUNT. It sets endpoints.
list_endpoints() {
	local index name port
	for ((index = 0; index < $1; index++)); do
		name=${collector_list[index % ${#collector_list[@]}]} port=${collector_ports[index]}
		endpoints+=("--endpoint=grpcs://$name:$((port + 1))" "--endpoint=https://$name:$((port + 2))")
	done
}

run_prepare() {
	local names
	mapfile -t names < <(printf '%s\n' "${collector_list[@]}" "${worker_list[@]}" "${meta_list[@]}" "${query_list[@]}" "${generator_list[0]}" | sort -u)
	mkdir "$setup_dir"
	"$spanfold" certs create --output-dir "$setup_dir" "${names[@]}"
	"$spanfold" tokens create admin --scope admin --auth-file "$setup_dir/auth.yaml" --output-file "$setup_dir/admin.token"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/rules"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/changed"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/large" --high-cardinality-rule
	sed -i "/expr: '{ resource.*} | /s/{ /{ duration > 1ms \&\& /" "$setup_dir"/{changed,large}/team_*9.yaml
}

run_start() {
	local index port host_index monitors=()
	for index in "${!meta_list[@]}"; do
		port=$((meta_port + 4 * index))
		[[ ${meta_list[index]} != "${host:?}" ]] ||
			start_node meta "$index" "$index" "$port" --meta-listen "$listen_host:$((port + 1))"
	done
	for index in "${!worker_list[@]}"; do
		port=$((worker_port + 4 * index))
		[[ ${worker_list[index]} != "$host" ]] || start_node worker,query "$index" "$index" "$port" --api-listen "$listen_host:$((port + 1))"
	done
	for index in "${!query_list[@]}"; do
		port=$((query_port + 4 * index))
		[[ ${query_list[index]} != "$host" ]] || start_node query "$index" "$index" "$port" --api-listen "$listen_host:$((port + 1))"
	done
	for ((index = 0; index < collectors; index++)); do
		port=${collector_ports[index]} host_index=$((index % ${#collector_list[@]}))
		[[ ${collector_list[host_index]} != "$host" ]] || start_node collector "$index" "$host_index" "$port" \
			--otlp-grpc-listen "$listen_host:$((port + 1))" --otlp-http-listen "$listen_host:$((port + 2))"
	done
	stdout_name=machine-$host.csv start_process sampler "$spanfold-bench" sample --pid-dir "$pid_dir" --interfaces "$interfaces" \
		"${credentials[@]}" "${monitors[@]}"
}

run_apply_rules() {
	local count=0 expected=$((2 * collectors + ${#worker_list[@]} + ${#query_list[@]} + ${#meta_list[@]}))
	while ((count < expected)); do
		if ((SECONDS > 300)); then
			echo "the live nodes and accepting collectors are $count after 300 s, expected $expected" >&2
			exit 1
		fi
		sleep 2
		count=$("$spanfold" status "${api[@]}" --output json | grep -oE '"(accepting|live)": *true' | wc -l) || true
	done
	"$spanfold" rules apply "$setup_dir/rules" --rollout 0s "${api[@]}" | tail -n 3
}

# Arguments: COMMAND [FLAG...]
preload_retention() {
	[[ $workload_flags =~ --rate[\ =]([0-9]+) ]]
	"$spanfold-bench" "$@" --join "$meta_addresses" --tls-dir "$setup_dir/${host:?}" --span-rate "${BASH_REMATCH[1]}"
}

run_preload() { preload_retention preload; }

run_preload_archive() {
	local index
	for index in "${!worker_list[@]}"; do
		[[ ${worker_list[index]} != "${host:?}" ]] || preload_retention preload-archive --worker "worker-$index" --data-dir "$data_dir/worker-$index"
	done
}

run_change_rules() {
	! is_controller || "$spanfold" rules apply "$setup_dir/$rules" --prune --rollout 40s "${api[@]}" | tail -n 3
}

start_generators() {
	local index endpoints=() shard_count=${#generator_list[@]}
	list_endpoints "$collectors"
	# Each shard has the same number of connections to each of the endpoints, rounded up.
	local divisor=$((shard_count * ${#endpoints[@]}))
	for index in "${!generator_list[@]}"; do
		[[ ${generator_list[index]} != "${host:?}" ]] ||
			start_process "generator-$index" "$spanfold" generate "${endpoints[@]}" "${credentials[@]}" \
				--start "${start:?}" --shard-index "$index" --shard-count "$shard_count" \
				--connections $(((connections + divisor - 1) / divisor * collectors)) \
				--ledger "$output_dir/ledger-$start-$index.json" --latency-log "$output_dir/generator-$start-$index.csv" \
				"${workload_arguments[@]}" "${client_arguments[@]}"
	done
}

run_run() {
	local event events
	start_generators
	! is_controller || stdout_name=flushes.csv start_process observer "$spanfold-bench" observe --join "$meta_addresses" --tls-dir "$setup_dir/$host"
	IFS=';' read -ra events -d '' <<<"$schedule" || true
	for event in "${events[@]}"; do
		read -ra event -d '' <<<"$event" || true
		sleep $((${start:?} + event[0] > EPOCHSECONDS ? start + event[0] - EPOCHSECONDS : 0))
		echo "$((EPOCHSECONDS - start)) ${event[*]:1}"
		"$0" "${event[1]}" "${arguments[@]}" "${event[@]:2}" &
	done >>"$output_dir/schedule.log" 2>&1 </dev/null &
	echo $! >"$data_dir/schedule.pid"
}

run_alerts() {
	local index urls=() hosts=${alert_role}_list port=${alert_role}_port
	is_controller || return 0
	declare -n hosts port
	for index in "${!hosts[@]}"; do # Those of the first zone, which is not cut off.
		((index % zones > 0)) || urls+=("--api=https://${hosts[index]}:$((port + 4 * index + 1))")
	done
	stdout_name=alerts-$alert_role.csv start_process "alerts_$alert_role" "$spanfold-bench" alerts "${urls[@]}" "${credentials[@]}" \
		--series "$alert_role" --queries-per-second "$alert_rate" --query-duration "$alert_duration" "${workload_arguments[@]}"
}

run_late_error() {
	local endpoints=()
	is_controller || return 0
	list_endpoints $((collectors < 8 ? collectors : 8))
	"$spanfold" generate "${endpoints[@]}" "${credentials[@]}" --ledger "$output_dir/ledger-late-$EPOCHSECONDS.json" \
		--seed 3 --rate 64 --duration 1s --host-rate 1 --batch-spans 1 --trace-median-spans 64 --trace-mean-spans 64 \
		--error-trace-share 1 --error-trace-scale 1 --error-delay 20s
}

run_kill() {
	local id
	for id in $(list_selected); do kill -"$signal" "$(<"$pid_dir/$id.pid")"; done
}

run_crash() {
	local id
	for id in $(list_selected); do install -D /dev/null "$data_dir/$id.failpoints/$failpoint"; done
}

run_slow() {
	local id pids=()
	for id in $(list_selected); do pids+=("$(<"$pid_dir/$id.pid")"); done
	while ((${#pids[@]} > 0 && SECONDS < 120)); do
		kill -STOP "${pids[@]}" && sleep 0.1 && kill -CONT "${pids[@]}" && sleep 0.05
	done
}

# Arguments: CURL_ARGUMENT...
fetch_url() { curl -fsS --cacert "$setup_dir/ca.crt" -H @<(echo "Authorization: Bearer $(<"$setup_dir/admin.token")") "$@"; }

run_time_reads() {
	local path
	is_controller || return 0
	for path in status usage; do
		fetch_url -o /dev/null -w "$path: %{time_total} s, %{size_download} bytes\n" "$api_url/spanfold/v1/$path"
	done
}

run_drain() {
	is_controller || return 0
	"$spanfold" node drain "$nodes" "${api[@]}" | tail -n 1
	echo "the drain of $nodes took $SECONDS s"
}

run_profile() {
	local id url profile
	for id in $(list_selected); do
		url=https://$host:$(tr '\0' '\n' <"/proc/$(<"$pid_dir/$id.pid")/cmdline" | sed -n '/^--monitor-listen$/{n;s/.*://p}')
		for profile in goroutine heap 'profile?seconds=30'; do
			fetch_url -o "$output_dir/$id-$EPOCHSECONDS-${profile%\?*}.pprof" "$url/debug/pprof/$profile"
		done &
	done
	wait
}

run_status() { "$spanfold" status "${api[@]}"; }

# shellcheck disable=SC2086
run_check() { "$spanfold-bench" check "${api[@]}" $check_flags "$output_dir"/**/ledger-*.json; }

run_report() {
	local period_list
	IFS=, read -ra period_list <<<"${periods//[$'\n\t']/}"
	"$spanfold-bench" report --start "${start:?}" "${period_list[@]/#/--period=}" "$output_dir"/**/*.csv
}

run_stop() {
	[[ ! -f $data_dir/schedule.pid ]] || ! grep -qsF "$(basename "$0")" "/proc/$(<"$data_dir/schedule.pid")/cmdline" ||
		kill "$(<"$data_dir/schedule.pid")"
	run_kill
}

if ! declare -F "run_${command//-/_}" >/dev/null; then
	print_usage >&2
	exit 2
fi
"run_${command//-/_}"

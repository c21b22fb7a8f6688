#!/usr/bin/env bash
set -euo pipefail
shopt -s nullglob

print_usage() {
	cat <<'USAGE'
usage: scale-run.sh COMMAND [NAME=VALUE...]

Runs one machine's part of a cluster with TLS and zones. Give every invocation the same settings, except for host.

Commands:
  prepare      Once: write the certificates, the token and the rules to setup_dir. Copy that to every machine.
  start        On every machine: start its sampler, and those of its nodes that are not running.
  apply-rules  Once: wait for the collectors, and apply setup_dir/rules.
  change-rules Once: roll out rules=changed (every tenth rule differs) or rules=large (also the high-cardinality rule).
  generate     On every machine: start its generator shards in the background. It needs start.
  late-error   Once: send one trace to 8 collectors, and its error spans 20 s later.
  kill         On every machine: send SIGKILL to those of nodes=ID,... that it has. start restarts them.
  crash        The same, but each node kills itself when it reaches failpoint.
  status       Print the cluster's status.
  check        Once: wait for the last seal, and check the cluster against all ledger-*.json in output_dir.
  stop         On every machine: kill all its processes.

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
generator_hosts= # One shard per element.
collectors=600
zones=3
start= # The Unix time at which the traffic starts.
connections=40000 # Over all shards.
workload_flags='--rate 2000000 --duration 45m'
client_flags='--minimal-client --max-attempts 12 --max-in-flight 100000'
node_flags='--partitions 36'
bin_dir=bin
setup_dir=bin/scale-run
data_dir=data
output_dir=output # For logs, CSV files and ledgers.
listen_host=0.0.0.0
base_port=10000
interfaces='e*' # The network interfaces that the sampler counts.
rules=changed
nodes=
failpoint=reduce-before-commit

if (($# == 0)); then
	print_usage >&2
	exit 2
fi
command=$1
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
IFS=, read -ra generator_list <<<"$generator_hosts"
((${#meta_list[@]} > 0)) || meta_list=("${worker_list[@]:0:3}")
read -ra workload_arguments <<<"$workload_flags"
read -ra client_arguments <<<"$client_flags"
read -ra node_arguments <<<"$node_flags"

# Each node has 4 consecutive ports, from the first port of its role.
meta_port=$base_port worker_port=$((base_port + 20)) collector_port=$((base_port + 20 + 4 * ${#worker_list[@]}))
spanfold=$(realpath "$bin_dir")/spanfold pid_dir=$data_dir/pids
credentials=(--ca-file "$setup_dir/ca.crt" --token-file "$setup_dir/admin.token")
api=(--api "https://${worker_list[0]}:$((worker_port + 1))" "${credentials[@]}")

# Arguments: ID. A process with another executable has reused the PID.
is_running() {
	[[ -f $pid_dir/$1.pid && $(readlink "/proc/$(<"$pid_dir/$1.pid")/exe") == "$spanfold"* ]]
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
	local id=${1%%,*}-$2 index join=
	for index in "${!meta_list[@]}"; do
		join+=,${meta_list[index]}:$((meta_port + 4 * index + 1))
	done
	start_process "$id" "$spanfold" node --id "$id" --roles "$1" --zone "zone-$(($3 % zones))" --listen "$listen_host:$4" \
		--advertise-host "$host" --join "${join#,}" --data-dir "$data_dir/$id" --enable-failpoints \
		--tls-dir "$setup_dir/$host" --auth-file "$setup_dir/auth.yaml" "${@:5}" "${node_arguments[@]}"
}

# Arguments: COLLECTOR_COUNT. It sets endpoints.
list_endpoints() {
	local index name port
	for ((index = 0; index < $1; index++)); do
		name=${collector_list[index % ${#collector_list[@]}]} port=$((collector_port + 4 * index))
		endpoints+=("--endpoint=grpcs://$name:$((port + 1))" "--endpoint=https://$name:$((port + 2))")
	done
}

run_prepare() {
	local names
	mapfile -t names < <(printf '%s\n' "${collector_list[@]}" "${worker_list[@]}" "${meta_list[@]}" | sort -u)
	mkdir "$setup_dir"
	"$spanfold" certs create --output-dir "$setup_dir" "${names[@]}"
	"$spanfold" tokens create admin --scope admin --auth-file "$setup_dir/auth.yaml" --output-file "$setup_dir/admin.token"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/rules"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/changed"
	"$spanfold" generate "${workload_arguments[@]}" --write-rules "$setup_dir/large" --high-cardinality-rule
	sed -i "/expr: '{ resource.*} | /s/{ /{ duration > 1ms \&\& /" "$setup_dir"/{changed,large}/team_*9.yaml
}

run_start() {
	local index port host_index sampler=(--pid-dir "$pid_dir" --interfaces "$interfaces")
	for index in "${!meta_list[@]}"; do
		port=$((meta_port + 4 * index))
		[[ ${meta_list[index]} != "${host:?}" ]] ||
			start_node meta "$index" "$index" "$port" --meta-listen "$listen_host:$((port + 1))"
	done
	for index in "${!worker_list[@]}"; do
		port=$((worker_port + 4 * index))
		[[ ${worker_list[index]} != "$host" ]] || start_node worker,query "$index" "$index" "$port" \
			--api-listen "$listen_host:$((port + 1))" --monitor-listen "$listen_host:$((port + 3))"
	done
	for ((index = 0; index < collectors; index++)); do
		port=$((collector_port + 4 * index)) host_index=$((index % ${#collector_list[@]}))
		[[ ${collector_list[host_index]} != "$host" ]] || start_node collector "$index" "$host_index" "$port" \
			--otlp-grpc-listen "$listen_host:$((port + 1))" --otlp-http-listen "$listen_host:$((port + 2))" \
			--monitor-listen "$listen_host:$((port + 3))"
	done
	[[ ${worker_list[0]} != "$host" ]] || sampler+=("${api[@]}")
	stdout_name=machine-$host.csv start_process sampler "$spanfold-bench" sample "${sampler[@]}"
}

run_apply_rules() {
	local count=0
	while ((count < collectors)); do
		if ((SECONDS > 300)); then
			echo "$count collectors accept spans after 300 s, expected $collectors" >&2
			exit 1
		fi
		sleep 2
		count=$("$spanfold" status "${api[@]}" --output json | grep -o '"accepting": *true' | wc -l) || true
	done
	"$spanfold" rules apply "$setup_dir/rules" --rollout 0s "${api[@]}" | tail -n 3
}

run_change_rules() {
	"$spanfold" rules apply "$setup_dir/$rules" --rollout 40s "${api[@]}" | tail -n 3
}

run_generate() {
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

run_late_error() {
	local endpoints=()
	list_endpoints $((collectors < 8 ? collectors : 8))
	"$spanfold" generate "${endpoints[@]}" "${credentials[@]}" --ledger "$output_dir/ledger-late-$EPOCHSECONDS.json" \
		--seed 3 --rate 64 --duration 1s --host-rate 1 --batch-spans 1 --trace-median-spans 64 --trace-mean-spans 64 \
		--error-trace-share 1 --error-trace-scale 1 --error-delay 20s
}

run_kill() {
	local id
	for id in ${nodes//,/ }; do
		! is_running "$id" || kill -KILL "$(<"$pid_dir/$id.pid")"
	done
}

run_crash() {
	local id
	for id in ${nodes//,/ }; do
		! is_running "$id" || install -D /dev/null "$data_dir/$id.failpoints/$failpoint"
	done
}

run_status() { "$spanfold" status "${api[@]}"; }

run_check() { "$spanfold-bench" check "${api[@]}" "$output_dir"/ledger-*.json; }

run_stop() {
	local path
	for path in "$pid_dir"/*.pid; do
		nodes=$(basename "$path" .pid) run_kill
	done
}

if ! declare -F "run_${command//-/_}" >/dev/null; then
	print_usage >&2
	exit 2
fi
"run_${command//-/_}"

#!/bin/bash
# Runs two versions, TLS, JSON and large rule sets at once on 32 cores. See journal/final-costs.md.
# Usage, after "make build": simultaneous-costs.sh OLD_BIN_DIRECTORY [distinct]
# With "distinct" it runs only the 1,000 rules that each have their own argument.
old_bin=$(realpath "$1") output_directory=$(mktemp -d)
cd "$(dirname "$0")/.." || exit

# Arguments: 1 for an argument per rule, or 0 for 20 pairs of grouping and argument.
write_global_rules() {
	local functions=('count_over_time(%.0s)' 'sum_over_time(%s)' 'rate(%.0s)' 'avg_over_time(%s)' 'histogram_over_time(%s)' 'quantile_over_time(%s, 0.5, 0.99)')
	local labels=(resource.service.name kind status resource.cloud.region span.http.request.method) index
	printf 'groups:\n  - name: global\n    rules:\n'
	for ((index = 0; index < 1000; index++)); do
		printf "      - {record: global_$index, expr: '{ duration >= ${index}ns } | ${functions[index % 6]} by (${labels[index / 6 % 5]})'}\n" \
			"duration + $(($1 ? index : index / 30 % 4))"
	done
}

# Arguments: those of write_global_rules, and a case of collector-throughput.sh.
run_global_rules() {
	write_global_rules "$1" >"$output_directory/rules.yaml"
	CHECK=1 TRAFFIC_SECONDS=$3 bash <(sed 's/seconds + 180/seconds + 95/' experiments/collector-throughput.sh) bin \
		"$2 --minimal-client --check-spans 50000 --rule-file $output_directory/rules.yaml" | cut -c1-290
}

# Arguments: NAME BIN_DIRECTORY CORES [DRIVER_FLAG...]
run_cluster() {
	timeout 230 taskset -c "$3" "$2/spanfold-bench" --executable "$2/spanfold" --zones 3 --duration 90s --long-interval-windows 1 \
		--check large --check-spans 300000 "${@:4}" &>"$output_directory/$1.log"
	echo "$1 exit=$? $(scripts/summarize-bench.sed "$output_directory/$1.log" | paste -sd ' ')"
}

if [ "$2" = distinct ]; then
	run_global_rules 1 "distinct 0-2 8-15 50000" 60
	exit
fi
fleet=(--collectors 12 --rate 40000) dense=(--collectors 3 --rate 100000)
run_cluster fleet-old "$old_bin" 0-2 "${fleet[@]}" &
run_cluster fleet bin 3-5 "${fleet[@]}" &
run_cluster tls bin 6-8 "${fleet[@]}" --tls &
run_cluster json bin 9-11 "${fleet[@]}" --json-share 1 &
run_cluster dense-old "$old_bin" 12-14 "${dense[@]}" &
run_cluster dense bin 15-17 "${dense[@]}" &
run_cluster 14000 bin 18-21 --collectors 1 --rate 20000 --rule-count 14000 --matches-per-span 500 --check-spans 30000 &
run_global_rules 0 "shared 22-24 25-31 100000" 90 &
wait

#!/usr/bin/env -S sed -nEf
# Reduces the output of spanfold-bench or spanfold-bench-peer, stderr included, to NAME=VALUE lines.
s/^Attempts: .* which ([1-9][0-9]*) failed/failed=\1/p
s/^Ack latency.*p50 (.*), p99 (.*), p99.9.*/ack=\1,\2/p
s/^collector +[0-9]+ +[0-9.]+ +[0-9.]+ +([0-9.]+) +[0-9]+ +([0-9]+).*/collector=\1,\2/p
s/^Peak (RSS:|MiB: RSS) ([0-9]+).*/rss=\2/p
s/^Steady state.* cores, ([0-9.]+) .*/steady=\1/p
s/^B.span: .*between nodes ([0-9.]+) \(across zones ([0-9.]+).*disk ([0-9.]+)/bytes=\1,\2,\3/p
s/^Sustained: (.{1,40}).*/sustained=\1/p
s/^([0-9]+) spans per CPU-second/headline=\1/p

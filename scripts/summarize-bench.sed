#!/usr/bin/env -S sed -nEf
# Reduces the output of spanfold-bench or spanfold-bench-peer, stderr included, to NAME=VALUE lines.
s/^Attempts: .* which ([0-9]+) failed/failed=\1/p
s/^Ack latency.*p50 (.*), p99 (.*), p99.9 (.*), max.*/ack=\1,\2,\3/p
s/^all +[0-9]+ +[0-9.]+ +[0-9.]+ +[0-9.]+ +([0-9]+) +[0-9]+ +([0-9]+).*/rss=\1 private=\2/p
s/^Peak RSS: ([0-9]+).*/rss=\1/p
s/^Steady state.* ([0-9.]+) cores, ([0-9.]+) .*generator ([0-9.]+).*/steady=\2 cores=\1,\3/p
s/^(Error trace|Window) (readable|settled|sealed).*median ([0-9.]+) s, max ([0-9.]+) s \([0-9]+ samples\)(; 0 probes timed out)?/\2=\3,\4/p
s/^Query latency.*p99 ([^,]*),.*/query=\1/p
s/^Bytes stored per byte received: ([0-9.]+).*/stored=\1/p
s/.*backlog ([0-9]+).* reduced=([0-9]+).* merged=([0-9]+).*/lag=\1,\2,\3/p
s/^Sustained: (.*)/sustained=\1/p
s/^([0-9]+) spans per CPU-second/headline=\1/p

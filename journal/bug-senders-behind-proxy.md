# Load shedding can refuse light services behind a proxy (open)

- **Found by** the developers' [overload runs](load-shedding.md): a light service had 17 of 844 requests refused. Nothing acknowledged is lost.
- **Cause:** with zstd, snappy or a Collector's gzip, the service name is not in a prefix that is cheap to decompress, so the sender is the client's address.
- **Why it stays** (reasoned; no fix was built): finding the name means decompressing most of each request that is refused for lack of CPU time.
  A Collector's batch also mixes services, and OTLP cannot ask for a retry of a part of a request, so no choice of sender separates those.
- **Test:** `TestKnownBugServicesBehindAProxyShareALimit`, expected to fail.

# The getting-started page printed one of two alerts

- **Found by** `make test` in a fresh clone on a busy machine.
- **Cause.** The page waited for any firing alert, and then printed all. Each partition sends its own remote write requests, and the four series of the two ratios are in three partitions.
  Their requests arrived 0.8 s apart in two runs, and Prometheus evaluates every 5 s, so an evaluation can fall between them.
- **Reproduced** with a proxy that delays the request with `storefront`'s request count by 9 s. In the same run, the old commands printed one alert, and the new ones both.
- **Fix.** The page waits for two alerts, and prints the response that had them. The test is unchanged.
- **Remains.** Until all partitions have sent a window, a ratio in Prometheus can divide one window's value by the previous window's.

groups:
  - name: quoting
    rules:
      - record: spans
        expr: '{} | count_over_time() by (status)'
      - record: latency
        expr: '{ kind = server } | quantile_over_time(duration, 0.5, 0.99) by (resource.service.name)'
        labels: {severity: page}
      - record: http_failures
        expr: '{ span.http.status_code >= 500 } | rate() by (span.http.status_code)'
      - record: customers
        expr: '{ span.customer != nil } | count_over_time() by (span.customer)'
        max_groups: 2
      - keep: slow
        expr: '{ duration > 2s }'
  - name: capacity
    interval: 10s
    rules:
      - record: total_duration
        expr: '{} | sum_over_time(duration) by (kind)'
      - record: shortest
        expr: '{} | min_over_time(duration) by (instrumentation:name)'
      - record: longest
        expr: '{ span:parentID = nil } | max_over_time(duration) by (name)'
      - record: mean_status_code
        expr: '{} | avg_over_time(span.http.status_code)'
      - record: native_latency
        expr: '{} | histogram_over_time(duration) by (resource.service.name)'
      - record: bounded_latency
        expr: '{ name !~ "GET.*" } | histogram_over_time(duration, 1ms, 100ms, 1s) by (event:name)'
      - record: traces
        expr: '{} | count_distinct_over_time(trace:id)'

groups:
  - name: functions
    team: sales
    rules:
      - {record: spans, expr: '{} | count_over_time()'}
      - {record: span_rate, expr: '{} | rate() by (resource.service.name, status)', labels: {tier: gold}}
      - {record: amount, expr: '{} | sum_over_time(span.amount)'}
      - {record: price, expr: '{} | sum_over_time(span.price)'}
      - {record: mean_latency, expr: '{} | avg_over_time(duration)'}
      - {record: min_price, expr: '{} | min_over_time(span.price)'}
      - {record: max_amount, expr: '{} | max_over_time(span.amount)'}
      - {record: latency, expr: '{} | quantile_over_time(duration, 0.5, 0.99)'}
      - {record: native_latency, expr: '{} | histogram_over_time(duration)'}
      - {record: bounded_latency, expr: '{} | histogram_over_time(duration, 10ms, 50ms)'}
      - {record: names, expr: '{} | count_distinct_over_time(name)'}
      - {record: over_budget, expr: '{ name = "deferred" } | count_over_time() by (span.amount)', max_groups: 1}
      - {keep: selected, expr: '{ name = "selected" }'}
  - name: minutely
    interval: 1m
    rules:
      - {record: minutely_amount, expr: '{} | sum_over_time(span.amount)'}
  - name: daily
    interval: 24h
    rules:
      - {record: daily_latency, expr: '{} | quantile_over_time(duration, 0.5)'}
      - {record: daily_statements, expr: '{ span.db.statement =~ ".*FROM.*" } | count_over_time()'}
  # Later releases give these expressions another meaning than 0.1.0.
  - name: semantics
    rules:
      - record: timeouts
        expr: '{ event.exception.type = "TimeoutError" } | count_over_time() by (event.exception.type)'
      - {record: timeout_attempts, expr: '{ event.exception.type = "TimeoutError" } | sum_over_time(event.attempt)'}
      - {record: retries, expr: '{ link.relation = "retry" } | count_over_time() by (link.relation)'}
      - {record: statements, expr: '{ span.db.statement =~ ".*FROM.*" } | count_over_time()'}
      - {record: other_statements, expr: '{ span.db.statement !~ ".*FROM.*" } | count_over_time()'}
      - {record: mean_difference, expr: '{} | avg_over_time(duration - 0ms)'}
      - {record: native_difference, expr: '{} | histogram_over_time(duration - 0ms)'}
      - {record: short_ids, expr: '{ span:id = "1" || name = "selected" } | count_over_time()'}
      - {record: label_texts, expr: '{ name = "labels" } | count_over_time() by (span.list, span.map, span.bytes)'}
      - {record: distinct_lists, expr: '{} | count_distinct_over_time(span.list)'}
      - {keep: deletions, expr: '{ span.db.statement =~ "DELETE.*" }'}

# Converted from an OpenTelemetry Collector configuration, to which these line numbers refer.
# line 2: built in: receiver "otlp": collectors accept OTLP traces; its settings are not converted
# line 8: differs: the labels span_name, span_kind and status_code are name, kind and status, with values such as server and error; series are not split by other resource attributes; a sample covers one window, and durations are in seconds
# line 8: differs: a span that was sampled upstream (tracestate ot=th:) counts once, whereas the connector multiplies it by its adjusted count; send unsampled spans for exact totals
# line 13: differs: a span without "region" has no such label, instead of the default "unknown"
# line 18: not converted: setting "aggregation_cardinality_limit" of spanmetrics
# line 21: not converted: the events metric: rules count spans, not events
# line 22: not converted: "spanmetrics/unused" is in no pipeline
# line 24: built in: processor "batch": it changes no result
# line 25: not converted: processor "filter/health": Spanfold counts, stores and forwards spans as it receives them, so keep it in a Collector
# line 27: differs: decision_wait is "10s", and the cluster holds spans for 30s
# line 27: differs: a span that was sampled upstream keeps its threshold (tracestate ot=th:) when it is forwarded only if an error or a keep rule kept it; in the cluster's sample it has none
# line 30: built in: policy "errors": error traces are kept without a rule
# line 33: differs: latency is the duration of any one span, not of the whole trace
# line 36: differs: the condition on "http.status_code" also matches array elements, floats and decimal strings, which the Collector ignores
# line 39: differs: one span must meet all sub-policies, whereas the Collector accepts a different span for each
# line 43: differs: the condition on "http.route" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 46: differs: the condition on "debug" also matches array elements, which the Collector ignores
# line 49: differs: the condition on "customer tier" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 52: not converted: policy "no-health": invert_match depends on all spans of a trace; the other rules also keep any traces that it excluded
# line 55: not converted: policy "baseline": type probabilistic: the cluster has one sample, set by --sample-ratio
# line 59: not converted: exporter "debug": see --forward-endpoint and --remote-write-url
groups:
  - name: spanmetrics
    rules:
      - record: traces_span_metrics_calls
        expr: '{ resource.service.name != nil } | count_over_time() by (resource.service.name, kind, status, .http.route, .region, .http.status_code)'
      - record: traces_span_metrics_duration_seconds
        expr: '{ resource.service.name != nil } | histogram_over_time(duration, 500us, 100ms, 1.5s) by (resource.service.name, kind, status, .http.route, .region)'
      - record: traces_span_metrics_duration_seconds:sum
        expr: '{ resource.service.name != nil } | sum_over_time(duration) by (resource.service.name, kind, status, .http.route, .region)'
  - name: tail_sampling
    rules:
      - keep: slow_requests
        expr: '{ duration > 2000ms }'
      - keep: http_5xx
        expr: '{ (span.http.status_code >= 500 && span.http.status_code <= 599) || (resource.http.status_code >= 500 && resource.http.status_code <= 599) }'
      - keep: debug_checkout
        expr: '{ (span.http.route =~ "(?s:.*)(?:/v\\d+/checkout)(?s:.*)" || span.http.route =~ "(?s:.*)(?:^/pay$)(?s:.*)" || resource.http.route =~ "(?s:.*)(?:/v\\d+/checkout)(?s:.*)" || resource.http.route =~ "(?s:.*)(?:^/pay$)(?s:.*)") && (span.debug = true || resource.debug = true) }'
      - keep: tiers
        expr: '{ span."customer tier" = "gold" || span."customer tier" = "o\"neil" || resource."customer tier" = "gold" || resource."customer tier" = "o\"neil" }'

receivers:
  otlp:
    protocols:
      grpc:
        endpoint: ${env:LISTEN_ADDRESS}
connectors:
  spanmetrics:
    histogram:
      explicit:
        buckets: [500us, 100ms, 1.5s]
    dimensions:
      - name: http.route
      - name: region
        default: unknown
    calls_dimensions:
      - name: http.status_code
    exclude_dimensions: [span.name]
    aggregation_cardinality_limit: 1000
    metrics_flush_interval: 15s
    events:
      enabled: true
  spanmetrics/unused:
  servicegraph:
    latency_histogram_buckets: [10ms, 1s]
    dimensions: [region]
    virtual_node_extra_label: true
processors:
  batch:
  filter/health:
  tail_sampling:
    decision_wait: 10s
    num_traces: 50000
    policies:
      - name: errors
        type: status_code
        status_code: {status_codes: [ERROR]}
      - name: slow requests
        type: latency
        latency: {threshold_ms: 2000}
      - name: http-5xx
        type: numeric_attribute
        numeric_attribute: {key: http.status_code, min_value: 500, max_value: 599}
      - name: debug-checkout
        type: and
        and:
          and_sub_policy:
            - name: route
              type: string_attribute
              string_attribute: {key: http.route, values: ['/v\d+/checkout', '^/pay$$'], enabled_regex_matching: true}
            - name: debug
              type: boolean_attribute
              boolean_attribute: {key: debug, value: true}
      - name: tiers
        type: string_attribute
        string_attribute: {key: customer tier, values: [gold, 'o"neil']}
      - name: no-health
        type: string_attribute
        string_attribute: {key: http.route, values: [/health], invert_match: true}
      - name: baseline
        type: probabilistic
        probabilistic: {sampling_percentage: 5}
      - name: large
        type: span_count
        span_count: {min_spans: 10, max_spans: 500}
      - name: probes
        type: drop
        drop:
          drop_sub_policy:
            - {name: path, type: string_attribute, string_attribute: {key: url.path, values: [/ready]}}
      - name: search
        type: and
        and:
          and_sub_policy:
            - {name: service, type: string_attribute, string_attribute: {key: service.name, values: [search]}}
            - {name: share, type: probabilistic, probabilistic: {sampling_percentage: 12.3}}
exporters:
  debug:
service:
  pipelines:
    traces:
      receivers: [otlp]
      processors: [filter/health, batch]
      exporters: [spanmetrics, servicegraph]
    traces/sampled:
      receivers: [otlp]
      processors: [tail_sampling, batch]
      exporters: [debug]
    metrics:
      receivers: [spanmetrics]
      exporters: [debug]

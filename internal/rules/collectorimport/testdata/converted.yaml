# Converted from an OpenTelemetry Collector configuration, to which these line numbers refer.
# line 2: built in: receiver "otlp": collectors accept OTLP traces; its settings are not converted
# line 8: differs: series are not split by other resource attributes, so they have no job, instance or collector_instance_id
# line 8: differs: a span that was sampled upstream (tracestate ot=th:) counts once, whereas the connector multiplies it by its adjusted count; send unsampled spans for exact totals
# line 18: not converted: setting "aggregation_cardinality_limit" of spanmetrics
# line 21: not converted: the events metric: rules count spans, not events
# line 22: not converted: "spanmetrics/unused" is in no pipeline
# line 24: differs: an edge needs spans that end within 60 s of each other, whatever store.ttl is, and a consumer's link makes none
# line 24: not converted: edges to virtual server nodes: a rule cannot tell that a client span has no child
# line 28: built in: processor "batch": it changes no result
# line 29: not converted: processor "filter/health": Spanfold counts, stores and forwards spans as it receives them, so keep it in a Collector
# line 31: differs: decision_wait is "10s", and the cluster holds spans for --hold, by default 30s
# line 31: differs: a span that was sampled upstream keeps its threshold (tracestate ot=th:) when it is forwarded only if an error or a keep rule kept it; in a sample it has none
# line 34: built in: policy "errors": error traces are kept without a rule
# line 40: differs: the condition on "http.status_code" also matches array elements, floats and decimal strings, which the Collector ignores
# line 43: differs: one span must meet all sub-policies, whereas the Collector accepts a different span for each
# line 47: differs: the condition on "http.route" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 50: differs: the condition on "debug" also matches array elements, which the Collector ignores
# line 53: differs: the condition on "customer tier" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 56: not converted: policy "no-health": invert_match depends on all spans of a trace; the other rules also keep any traces that it excluded, unless a drop policy replaces it
# line 59: differs: policy "baseline" tests only root spans for the drop policies, so a trace whose root span is missing or arrives after the hold has the cluster's ratio; to test all, delete its rule, and run `spanfold settings set --sample-ratio 0.05`
# line 64: not converted: the upper bound 500, so the rule also keeps the traces above it
# line 65: differs: policy "probes" leaves traces out of the sample, but an error, a keep rule, or another span's sample rule still stores them; applying it needs the admin scope
# line 69: differs: the condition on "url.path" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 74: differs: the condition on "service.name" also matches array elements, and numbers that equal a decimal string, which the Collector ignores
# line 77: not converted: exporter "debug": see --forward-endpoint and --remote-write-url
groups:
  - name: servicegraph
    rules:
      - record: traces_service_graph_request
        expr: |
          { resource.service.name != nil && (kind = server || kind = consumer || (kind = client && coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace) != nil)) &&
            (kind = client || ((parent:kind = client || parent:kind = producer) && parent.resource.service.name != nil) || (kind = server && span:parentID = nil)) }
          | count_over_time()
          by (coalesce(when(kind = client, resource.service.name), when(kind != client, coalesce(parent.resource.service.name, "user"))) as client,
              coalesce(when(kind = client, coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace)), when(kind != client, resource.service.name)) as server,
              coalesce(when(kind = client, "database"), when(kind != client, coalesce(when(parent:kind = nil, "virtual_node"), when(kind = consumer, "messaging_system")))) as connection_type,
              coalesce(status = error || (kind != client && parent:status = error), false) as failed,
              when(kind = server && parent:kind = nil, "client") as virtual_node,
              coalesce(when(kind = client, coalesce(resource.region, span.region)), when(kind != client, coalesce(parent.resource.region, parent.span.region))) as client_region,
              when(kind != client, coalesce(resource.region, span.region)) as server_region)
      - record: traces_service_graph_request_failed
        expr: |
          { resource.service.name != nil && (kind = server || kind = consumer || (kind = client && coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace) != nil)) &&
            (kind = client || ((parent:kind = client || parent:kind = producer) && parent.resource.service.name != nil) || (kind = server && span:parentID = nil)) &&
            (status = error || (kind != client && parent:status = error)) }
          | count_over_time()
          by (coalesce(when(kind = client, resource.service.name), when(kind != client, coalesce(parent.resource.service.name, "user"))) as client,
              coalesce(when(kind = client, coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace)), when(kind != client, resource.service.name)) as server,
              coalesce(when(kind = client, "database"), when(kind != client, coalesce(when(parent:kind = nil, "virtual_node"), when(kind = consumer, "messaging_system")))) as connection_type,
              coalesce(status = error || (kind != client && parent:status = error), false) as failed,
              when(kind = server && parent:kind = nil, "client") as virtual_node,
              coalesce(when(kind = client, coalesce(resource.region, span.region)), when(kind != client, coalesce(parent.resource.region, parent.span.region))) as client_region,
              when(kind != client, coalesce(resource.region, span.region)) as server_region)
      - record: traces_service_graph_request_server_seconds
        expr: |
          { resource.service.name != nil && (kind = server || kind = consumer || (kind = client && coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace) != nil)) &&
            (kind = client || ((parent:kind = client || parent:kind = producer) && parent.resource.service.name != nil) || (kind = server && span:parentID = nil)) }
          | histogram_over_time(duration, 10ms, 1s)
          by (coalesce(when(kind = client, resource.service.name), when(kind != client, coalesce(parent.resource.service.name, "user"))) as client,
              coalesce(when(kind = client, coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace)), when(kind != client, resource.service.name)) as server,
              coalesce(when(kind = client, "database"), when(kind != client, coalesce(when(parent:kind = nil, "virtual_node"), when(kind = consumer, "messaging_system")))) as connection_type,
              coalesce(status = error || (kind != client && parent:status = error), false) as failed,
              when(kind = server && parent:kind = nil, "client") as virtual_node,
              coalesce(when(kind = client, coalesce(resource.region, span.region)), when(kind != client, coalesce(parent.resource.region, parent.span.region))) as client_region,
              when(kind != client, coalesce(resource.region, span.region)) as server_region)
      - record: traces_service_graph_request_client_seconds
        expr: |
          { resource.service.name != nil && (kind = server || kind = consumer || (kind = client && coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace) != nil)) &&
            (kind = client || ((parent:kind = client || parent:kind = producer) && parent.resource.service.name != nil) || (kind = server && span:parentID = nil)) }
          | histogram_over_time(coalesce(when(kind = client, duration), parent:duration, 0s), 10ms, 1s)
          by (coalesce(when(kind = client, resource.service.name), when(kind != client, coalesce(parent.resource.service.name, "user"))) as client,
              coalesce(when(kind = client, coalesce(resource.db.name, span.db.name, resource.db.namespace, span.db.namespace)), when(kind != client, resource.service.name)) as server,
              coalesce(when(kind = client, "database"), when(kind != client, coalesce(when(parent:kind = nil, "virtual_node"), when(kind = consumer, "messaging_system")))) as connection_type,
              coalesce(status = error || (kind != client && parent:status = error), false) as failed,
              when(kind = server && parent:kind = nil, "client") as virtual_node,
              coalesce(when(kind = client, coalesce(resource.region, span.region)), when(kind != client, coalesce(parent.resource.region, parent.span.region))) as client_region,
              when(kind != client, coalesce(resource.region, span.region)) as server_region)
  - name: spanmetrics
    rules:
      - record: traces_span_metrics_calls
        expr: |
          { resource.service.name != nil }
          | count_over_time()
          by (resource.service.name as service_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code,
              .http.route as http_route,
              coalesce(.region, "unknown") as region,
              .http.status_code as http_status_code)
      - record: traces_span_metrics_duration_milliseconds
        expr: |
          { resource.service.name != nil }
          | histogram_over_time(duration / 1e6, 0.5, 100, 1500)
          by (resource.service.name as service_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code,
              .http.route as http_route,
              coalesce(.region, "unknown") as region)
  - name: tail_sampling
    rules:
      - keep: slow_requests
        expr: '{ trace:duration >= 2001ms }'
      - keep: http_5xx
        expr: '{ (span.http.status_code >= 500 && span.http.status_code <= 599) || (resource.http.status_code >= 500 && resource.http.status_code <= 599) }'
      - keep: debug_checkout
        expr: '{ (span.http.route =~ "(?s:.*)(?:/v\\d+/checkout)(?s:.*)" || span.http.route =~ "(?s:.*)(?:^/pay$)(?s:.*)" || resource.http.route =~ "(?s:.*)(?:/v\\d+/checkout)(?s:.*)" || resource.http.route =~ "(?s:.*)(?:^/pay$)(?s:.*)") && (span.debug = true || resource.debug = true) }'
      - keep: tiers
        expr: '{ span."customer tier" = "gold" || span."customer tier" = "o\"neil" || resource."customer tier" = "gold" || resource."customer tier" = "o\"neil" }'
      - sample: baseline
        expr: '{ span:parentID = nil && (!coalesce(span.url.path = "/ready" || resource.url.path = "/ready", false)) }'
        ratio: 0.05
      - keep: large
        expr: '{ trace:spanCount >= 10 }'
      - sample: probes
        expr: '{ span.url.path = "/ready" || resource.url.path = "/ready" }'
        ratio: 0
      - sample: search
        expr: '{ (span.service.name = "search" || resource.service.name = "search") && (!coalesce(span.url.path = "/ready" || resource.url.path = "/ready", false)) }'
        ratio: 0.123

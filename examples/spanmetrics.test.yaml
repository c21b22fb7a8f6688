rule_files: [spanmetrics.yaml]
tests:
  - name: labels have the connector's values, and durations are in milliseconds
    spans:
      - {name: GET, kind: server, resource: {service.name: cart}, duration: 2ms, count: 3}
      - {name: GET, kind: server, resource: {service.name: cart}, duration: 2500us}
      - {name: SELECT, kind: client, resource: {service.name: cart}, duration: 20s, status: error}
      - {name: GET, kind: server} # The connector skips a span without a service name.
    expected:
      traces_span_metrics_calls:
        - group: &request {service_name: cart, span_name: GET, span_kind: SPAN_KIND_SERVER, status_code: STATUS_CODE_UNSET}
          value: 4
        - group: &query {service_name: cart, span_name: SELECT, span_kind: SPAN_KIND_CLIENT, status_code: STATUS_CODE_ERROR}
          value: 1
      traces_span_metrics_duration_milliseconds:
        - {group: *request, sum: 8.5, buckets: [3, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]}
        - {group: *query, sum: 20000, buckets: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]}

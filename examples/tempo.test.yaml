rule_files: [tempo.yaml]
tests:
  - name: labels have Tempo's values
    spans:
      - {name: GET, kind: server, resource: {service.name: cart}, duration: 2ms, status: ok, count: 3}
      - {name: GET, kind: server, resource: {service.name: cart}, duration: 16s, status: ok}
      - {name: flush, kind: internal, duration: 5ms, status: error}
    expected:
      traces_spanmetrics_calls:
        - group: &request {service: cart, span_name: GET, span_kind: SPAN_KIND_SERVER, status_code: STATUS_CODE_OK}
          value: 4
        - group: &flush {span_name: flush, span_kind: SPAN_KIND_INTERNAL, status_code: STATUS_CODE_ERROR}
          value: 1
      traces_spanmetrics_latency:
        - {group: *request, sum: 16006ms, buckets: [3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0]}
        - {group: *flush, sum: 5ms, count: 1}

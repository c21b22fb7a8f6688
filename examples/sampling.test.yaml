rule_files: [sampling.yaml]
tests:
  - name: only server spans are health checks
    spans:
      - {kind: server, attributes: {url.path: /healthz}, count: 2}
      - {kind: client, attributes: {url.path: /healthz}}
    expected:
      health_checks: {matches: 2}
  - name: short spans make a slow trace
    spans:
      - {trace_id: 1, duration: 1s, end: 1s}
      - {trace_id: 1, duration: 1s, end: 11s}
      - {trace_id: 2, duration: 10s}
    expected:
      slow_traces: {matches: 2}
  - name: the spans of all services count
    spans:
      - {trace_id: 1, resource: {service.name: checkout}}
      - {trace_id: 1, count: 999}
      - {trace_id: 2, resource: {service.name: checkout}, count: 999}
    expected:
      large_checkouts: {matches: 1}

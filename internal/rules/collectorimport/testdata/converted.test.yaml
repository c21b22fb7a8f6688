rule_files: [converted.yaml]
tests:
  - name: dimensions come from the span, then from the resource
    spans:
      - {kind: server, duration: 100ms, resource: {service.name: shop, region: eu, http.route: /b}, attributes: {http.route: /a, http.status_code: 200}}
    expected:
      traces_span_metrics_duration_milliseconds:
        - group: &labels {service_name: shop, span_kind: SPAN_KIND_SERVER, status_code: STATUS_CODE_UNSET, http_route: /a, region: eu}
          buckets: [0, 1, 0, 0]
          sum: 100
      traces_span_metrics_calls:
        - {group: {<<: *labels, http_status_code: 200}, value: 1}
  - name: a dimension has its default
    spans:
      - {kind: server, resource: {service.name: shop}, attributes: {http.route: /a}}
    expected:
      traces_span_metrics_calls:
        - {group: {<<: *labels, region: unknown}, value: 1}
  - name: a span without service.name is not counted
    spans:
      - {resource: {host.name: a}}
    expected:
      traces_span_metrics_calls: []
      traces_span_metrics_duration_milliseconds: []
  - name: bounds
    spans:
      - {trace_id: 1, duration: 2000.9ms, attributes: {http.status_code: 499}}
      - {trace_id: 2, duration: 2001ms, attributes: {http.status_code: 500}, count: 2}
      - {trace_id: 3, attributes: {http.status_code: 599}, count: 4}
      - {trace_id: 3, attributes: {http.status_code: 600}, count: 6}
    expected:
      slow_requests: {matches: 2}
      http_5xx: {matches: 6}
      large: {matches: 10}
  - name: regular expressions are not anchored, and a span attribute does not hide the resource's
    spans:
      - {attributes: {http.route: /api/v2/checkout/cart, debug: true, customer tier: free}, resource: {customer tier: gold}}
      - {attributes: {http.route: /pay, debug: true, customer tier: 'o"neil'}, count: 2}
      - {attributes: {http.route: /payment, debug: true, customer tier: golden}, count: 4}
      - {attributes: {http.route: /pay}, count: 8}
    expected:
      debug_checkout: {matches: 3}
      tiers: {matches: 3}
  - name: no other sample rule matches a dropped trace
    spans:
      - {trace_id: 1, span_id: 1, attributes: {url.path: /ready}, resource: {service.name: search}}
      - {trace_id: 1, span_id: 2, parent_id: 1}
      - {trace_id: 2, resource: {service.name: search}, count: 2}
    expected:
      probes: {matches: 1}
      baseline: {matches: 2}
      search: {matches: 2}
  - name: edges have the connector's labels
    spans:
      - {span_id: a, kind: server, resource: {service.name: web, region: eu}, duration: 3s}
      - {span_id: b, parent_id: a, kind: client, resource: {service.name: web, region: eu}, duration: 2s, status: error}
      - {span_id: c, parent_id: b, kind: server, resource: {service.name: cart}, attributes: {region: us}, duration: 1s}
      - {span_id: d, parent_id: c, kind: client, resource: {service.name: cart}, attributes: {db.name: carts}, duration: 5ms}
      - {span_id: e, parent_id: c, kind: producer, resource: {service.name: cart}, duration: 1ms}
      - {span_id: f, parent_id: e, kind: consumer, resource: {service.name: mail}, duration: 50ms}
    expected:
      traces_service_graph_request:
        - {group: &entry {client: user, server: web, connection_type: virtual_node, virtual_node: client, failed: false, server_region: eu}, value: 1}
        - {group: &call {client: web, server: cart, failed: true, client_region: eu, server_region: us}, value: 1}
        - {group: &query {client: cart, server: carts, connection_type: database, failed: false}, value: 1}
        - {group: &message {client: cart, server: mail, connection_type: messaging_system, failed: false}, value: 1}
      traces_service_graph_request_failed:
        - {group: *call, value: 1}
      traces_service_graph_request_server_seconds:
        - {group: *entry, buckets: [0, 0, 1]}
        - {group: *call, sum: 1s}
        - {group: *query, sum: 5ms}
        - {group: *message, sum: 50ms}
      traces_service_graph_request_client_seconds:
        - {group: *entry, sum: 0s}
        - {group: *call, sum: 2s}
        - {group: *query, sum: 5ms}
        - {group: *message, sum: 1ms}

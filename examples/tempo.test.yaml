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
  - name: the service graph has an edge for each call, also across windows
    spans:
      - {span_id: a, kind: server, resource: {service.name: web}, duration: 3s, end: 61s}
      - {span_id: b, parent_id: a, kind: client, resource: {service.name: web}, duration: 2s, end: 60s, status: error}
      - {span_id: c, parent_id: b, kind: server, resource: {service.name: cart}, duration: 1s, end: 59s}
      - {span_id: d, parent_id: c, kind: producer, resource: {service.name: cart}, duration: 1ms, end: 58s}
      - {span_id: e, parent_id: d, kind: consumer, resource: {service.name: mail}, duration: 50ms, end: 59s}
      - {span_id: f, parent_id: "99", kind: server, resource: {service.name: orphan}}
    expected:
      traces_service_graph_request:
        - {group: &call {client: web, server: cart}, value: 1}
        - {group: &message {client: cart, server: mail, connection_type: messaging_system}, value: 1}
        - {group: &entry {client: user, server: web, connection_type: virtual_node}, window: 60s, value: 1}
      traces_service_graph_request_failed:
        - {group: *call, value: 1}
      traces_service_graph_request_server_seconds:
        - {group: *call, sum: 1s}
        - {group: *message, sum: 50ms}
        - {group: *entry, window: 60s, sum: 3s}
      traces_service_graph_request_client_seconds:
        - {group: *call, sum: 2s, buckets: [0, 0, 0, 0, 0, 1, 0, 0, 0]}
        - {group: *message, sum: 1ms}
  - name: a call to a database is an edge without a server span
    spans:
      - {span_id: a, kind: internal, resource: {service.name: cart}, duration: 1s, status: error}
      - {span_id: b, parent_id: a, kind: client, resource: {service.name: cart}, duration: 3ms, attributes: {db.system: redis}}
      - {span_id: c, parent_id: a, kind: client, resource: {service.name: cart}, duration: 5ms, status: error, attributes: {db.name: shop, server.address: pg}}
      - {span_id: d, parent_id: a, kind: client, resource: {service.name: cart}, attributes: {server.address: other}}
    expected:
      traces_service_graph_request:
        - {group: &cache {client: cart, server: redis, connection_type: database}, value: 1}
        - {group: &database {client: cart, server: pg, connection_type: database}, value: 1}
      traces_service_graph_request_failed:
        - {group: *database, value: 1}
      traces_service_graph_request_client_seconds:
        - {group: *cache, sum: 3ms}
        - {group: *database, sum: 5ms}

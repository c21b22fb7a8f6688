# The span metrics and the service graph of Tempo's metrics-generator, with its default labels and buckets:
#   traces_spanmetrics_calls_total
#   traces_spanmetrics_latency_bucket, _sum and _count, in seconds
#   traces_service_graph_request_total and traces_service_graph_request_failed_total
#   traces_service_graph_request_server_seconds and _client_seconds, each with _bucket, _sum and _count
# For a dimension, add a field such as .http.route to the by() lists.
groups:
  - name: tempo
    rules:
      - record: traces_spanmetrics_calls
        expr: |
          {} | count_over_time()
          by (resource.service.name as service,
              name as span_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code)
      - record: traces_spanmetrics_latency
        expr: |
          {} | histogram_over_time(duration,
                 2ms, 4ms, 8ms, 16ms, 32ms, 64ms, 128ms, 256ms, 512ms, 1024ms, 2048ms, 4096ms, 8192ms, 16384ms)
          by (resource.service.name as service,
              name as span_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code)
  # An edge is a server or consumer span whose parent is a client or producer span. A root server span is an edge from "user",
  # and a client span with a database attribute an edge to that database.
  - name: tempo_service_graph
    rules:
      - record: traces_service_graph_request
        expr: |
          { (kind = server || kind = consumer ||
             (kind = client && coalesce(span.db.namespace, span.db.name, span.db.system.name, span.db.system) != nil)) &&
            (kind = client || parent:kind = client || parent:kind = producer || (kind = server && span:parentID = nil)) }
          | count_over_time()
          by (coalesce(when(kind = client, resource.service.name), parent.resource.service.name, "user") as client,
              coalesce(when(kind = client, coalesce(span.peer.service, span.server.address, span.network.peer.address,
                  span.db.namespace, span.db.name, span.db.system.name, span.db.system)), resource.service.name) as server,
              coalesce(when(kind = client, "database"), when(parent:kind = producer, "messaging_system"),
                  when(parent:kind = nil, "virtual_node")) as connection_type)
      - record: traces_service_graph_request_failed
        expr: |
          { (kind = server || kind = consumer ||
             (kind = client && coalesce(span.db.namespace, span.db.name, span.db.system.name, span.db.system) != nil)) &&
            (kind = client || parent:kind = client || parent:kind = producer || (kind = server && span:parentID = nil)) &&
            (status = error || (kind != client && parent:status = error)) }
          | count_over_time()
          by (coalesce(when(kind = client, resource.service.name), parent.resource.service.name, "user") as client,
              coalesce(when(kind = client, coalesce(span.peer.service, span.server.address, span.network.peer.address,
                  span.db.namespace, span.db.name, span.db.system.name, span.db.system)), resource.service.name) as server,
              coalesce(when(kind = client, "database"), when(parent:kind = producer, "messaging_system"),
                  when(parent:kind = nil, "virtual_node")) as connection_type)
      - record: traces_service_graph_request_server_seconds
        expr: |
          { (kind = server || kind = consumer ||
             (kind = client && coalesce(span.db.namespace, span.db.name, span.db.system.name, span.db.system) != nil)) &&
            (kind = client || parent:kind = client || parent:kind = producer || (kind = server && span:parentID = nil)) }
          | histogram_over_time(duration, 100ms, 200ms, 400ms, 800ms, 1600ms, 3200ms, 6400ms, 12800ms)
          by (coalesce(when(kind = client, resource.service.name), parent.resource.service.name, "user") as client,
              coalesce(when(kind = client, coalesce(span.peer.service, span.server.address, span.network.peer.address,
                  span.db.namespace, span.db.name, span.db.system.name, span.db.system)), resource.service.name) as server,
              coalesce(when(kind = client, "database"), when(parent:kind = producer, "messaging_system"),
                  when(parent:kind = nil, "virtual_node")) as connection_type)
      - record: traces_service_graph_request_client_seconds
        expr: |
          { (kind = server || kind = consumer ||
             (kind = client && coalesce(span.db.namespace, span.db.name, span.db.system.name, span.db.system) != nil)) &&
            (kind = client || parent:kind = client || parent:kind = producer) }
          | histogram_over_time(coalesce(when(kind = client, duration), parent:duration), 100ms, 200ms, 400ms, 800ms, 1600ms, 3200ms, 6400ms, 12800ms)
          by (coalesce(when(kind = client, resource.service.name), parent.resource.service.name, "user") as client,
              coalesce(when(kind = client, coalesce(span.peer.service, span.server.address, span.network.peer.address,
                  span.db.namespace, span.db.name, span.db.system.name, span.db.system)), resource.service.name) as server,
              coalesce(when(kind = client, "database"), when(parent:kind = producer, "messaging_system"),
                  when(parent:kind = nil, "virtual_node")) as connection_type)

# The span metrics of Tempo's metrics-generator, with its default labels and buckets:
#   traces_spanmetrics_calls_total
#   traces_spanmetrics_latency_bucket, _sum and _count, in seconds
# For a dimension, add a field such as .http.route to both by() lists.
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

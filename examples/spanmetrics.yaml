# The metrics of the OpenTelemetry Collector's span metrics connector, with its default labels and buckets:
#   traces_span_metrics_calls_total
#   traces_span_metrics_duration_milliseconds_bucket, _sum and _count
# For a dimension, add a field such as .http.route to both by() lists.
groups:
  - name: spanmetrics
    rules:
      - record: traces_span_metrics_calls
        expr: |
          { resource.service.name != nil } | count_over_time()
          by (resource.service.name as service_name,
              name as span_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code)
      - record: traces_span_metrics_duration_milliseconds
        expr: |
          { resource.service.name != nil }
          | histogram_over_time(duration / 1e6, 2, 4, 6, 8, 10, 50, 100, 200, 400, 800, 1000, 1400, 2000, 5000, 10000, 15000)
          by (resource.service.name as service_name,
              name as span_name,
              concat("SPAN_KIND_", upper(kind)) as span_kind,
              concat("STATUS_CODE_", upper(status)) as status_code)

groups:
  - name: failpoints
    rules:
      - record: spans:by_name
        expr: '{ } | count_over_time() by (name)'
      - record: errors:by_service
        expr: '{ status = error } | count_over_time() by (resource.service.name)'
      - record: latency:by_kind
        expr: '{ } | quantile_over_time(duration, 0.5, 0.99) by (kind)'
      - record: duration:by_service
        expr: '{ } | sum_over_time(duration) by (resource.service.name)'

groups:
  - name: quoting
    team: pricing
    interval: 5m
    rules:
      - record: quote:latency_seconds
        expr: '{ resource.service.name = "quote" && kind = server } | quantile_over_time(duration, 0.5, 0.99) by (span.http.route)'
      - record: errors_by_tier
        expr: |
          { status = error }
          | count_over_time() by (span.customer.tier)
        labels: {severity: page, priority: 1}
        max_groups: 5000
  - name: retention
    rules:
      - keep: slow_quotes
        expr: '{ resource.service.name = "quote" && duration > 2s }'

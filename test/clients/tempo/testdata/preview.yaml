groups:
  - name: shop
    rules:
      - record: requests
        expr: '{ name = "request" } | rate() by (span.route)'
      - record: by_parity
        expr: '{ upper(name) = "REQUEST" } | rate() by (coalesce(span.absent, replace(span.route, "/", "") % 2) as parity)'
      - record: errors
        expr: '{ resource.service.name = "shop" && status = error } | count_over_time()'
      - record: by_trace
        expr: '{ resource.service.name = "shop" } | count_over_time() by (trace:id)'
        max_groups: 5000
      - keep: one_route
        expr: '{ span.route = "/3" }'
      - record: misspelled
        expr: '{ name = "no such name" } | rate()'

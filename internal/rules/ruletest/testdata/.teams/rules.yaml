groups:
  - name: shop
    rules:
      - {record: all, expr: '{} | count_over_time()'}
      - {record: callers, expr: '{} | count_over_time() by (parent.resource.service.name, parent.span.card)'}
      - {keep: kept, expr: '{}'}

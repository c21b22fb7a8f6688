groups:
  - name: test
    rules:
      - {record: spans, expr: '{} | count_over_time()'}

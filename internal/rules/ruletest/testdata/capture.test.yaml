rule_files: [rules.yaml]
tests:
  - name: a capture begins in window 0s, its duplicate counts once, and listed spans are added
    captures: [capture.jsonl]
    spans: [{attributes: {size: 1}}]
    expected:
      sum: [{value: 6}, {window: 1m, value: 7}]
      longest: [{value: 3s}]

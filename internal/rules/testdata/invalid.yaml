groups:
  - name: first
    interval: 90s # error: must be a multiple of the cluster's window, 60s
    rules:
      - record: unquoted
        expr: { status = error } # error: in single quotes
      - record: no_function
        expr: '{}' # error: requires a function
        lables: # error: unknown key "lables"
          a: b
      - keep: has_function
        expr: '{} | rate()' # error: takes a filter only
        max_groups: 5 # error: recording rules only
      - record: has.dot # error: must match
        expr: |
          { status = error }
          | rate() by (route) // # error: unknown identifier `route`
        max_bytes: 0 # error: positive decimal integer
        labels:
          partial: "true" # error: is reserved
          a-b: c # error: must match
      - expr: '{}' # error: exactly one of the keys
      - keep: no_expression # error: missing key "expr"
      - text # error: must be a mapping
  - name: second
    interval: 60 # error: with a unit
    rules:
      - keep: unquoted # error: first defined at testdata/invalid.yaml:5
        expr: '{}'
      - keep: repeated_key
        keep: repeated_key # error: already defined
  - interval: 25h # error: missing key "name" # error: from 1s to 24h
    rules: none # error: must be a list

rule_files: [rules.yaml]
tests:
  - name: unreadable captures
    captures:
      - absent.jsonl # error: no such file
      - rules.yaml # error: rules.yaml
    expected: {sum: []}

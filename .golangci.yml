version: "2"
run:
  timeout: 45m
  tests: true
  build-tags: [longtests, replay]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        below-the-pipeline:
          list-mode: lax
          files: ["**/internal/{aggregate,meta,object,otlp,platform,rules,sortedtable,state,stream,task,traceblock,transport}/**", "!$test"]
          deny:
            - pkg: github.com/spanfold/spanfold/internal/pipeline
              desc: the pipeline's steps depend on this package (docs/architecture.md)
    gocognit:
      min-complexity: 40
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
  exclusions:
    rules:
      # A deferred Close ends a read. Code that writes checks the result of Close.
      - linters: [errcheck]
        source: "defer .*\\.Close\\(\\)"
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]

version: "2"
run:
  timeout: 80m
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
    # One rule for each layer of docs/internals/architecture.md, from the top. It denies that layer to the files below it.
    depguard:
      rules:
        below-cli:
          files: ["!$test", "**/internal/**", "!**/internal/cli/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/cli, desc: it is in a higher layer}
        below-testkit:
          files: ["!$test", "**/internal/**", "!**/internal/{cli,testkit}/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/testkit, desc: it is in a higher layer}
        below-node:
          files: ["!$test", "**/internal/**", "!**/internal/{cli,testkit,node,localcluster}/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/node, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/localcluster, desc: it is in a higher layer}
        below-server:
          files: ["!$test", "**/internal/**", "!**/internal/{cli,testkit,node,localcluster,server}/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/server, desc: it is in a higher layer}
        below-roles:
          files:
            - "!$test"
            - "**/internal/**"
            - "!**/internal/{cli,testkit,node,localcluster,server,roles}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/roles, desc: it is in a higher layer}
        below-compact:
          files:
            - "!$test"
            - "**/internal/**"
            - "!**/internal/{cli,testkit,node,localcluster,server,roles,compact,export}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/compact, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/export, desc: it is in a higher layer}
        below-query:
          files:
            - "!$test"
            - "**/internal/**"
            - "!**/internal/{cli,testkit,node,localcluster,server,roles,compact,export,query}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/query, desc: it is in a higher layer}
        below-backup:
          files:
            - "!$test"
            - "**/internal/**"
            - "!**/internal/{cli,testkit,node,localcluster,server,roles,compact,export,query,backup}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/backup, desc: it is in a higher layer}
        below-steps:
          files:
            - "!$test"
            - "**/internal/**"
            - "!**/internal/{cli,testkit,node,localcluster,server,roles,pipeline,compact,export,query,backup}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/pipeline/, desc: it is in a higher layer}
        below-ruleset:
          files:
            - "!$test"
            - "**/internal/{storage,state,aggregate,api,fingerprint,otlp,promview,rules,teams,traceblock,meta,security,transport,base}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/ruleset, desc: it is in a higher layer}
        below-storage:
          files:
            - "!$test"
            - "**/internal/{state,aggregate,api,fingerprint,otlp,promview,rules,teams,traceblock,meta,security,transport,base}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/storage, desc: it is in a higher layer}
        below-state:
          files:
            - "!$test"
            - "**/internal/{aggregate,api,fingerprint,otlp,promview,rules,teams,traceblock,meta,security,transport,base}/**"
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/state, desc: it is in a higher layer}
        below-data:
          files: ["!$test", "**/internal/{meta,security,transport,base}/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/aggregate, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/api, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/fingerprint, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/otlp, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/promview, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/rules, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/teams, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/traceblock, desc: it is in a higher layer}
        below-meta:
          files: ["!$test", "**/internal/base/**"]
          deny:
            - {pkg: github.com/spanfold/spanfold/internal/meta, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/security, desc: it is in a higher layer}
            - {pkg: github.com/spanfold/spanfold/internal/transport, desc: it is in a higher layer}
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

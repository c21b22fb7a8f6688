# Which healthy traces are stored. No recording rule depends on that, and a trace with an error is always stored.
groups:
  - name: sampling
    rules:
      # A ratio below the cluster's needs the admin scope.
      - sample: health_checks
        expr: '{ kind = server && coalesce(span.http.route, span.url.path) =~ "/(health|ready|live)z?" }'
        ratio: 0
      # Of several matching rules, the highest ratio applies.
      - sample: payments
        expr: '{ resource.service.name = "payment" }'
        ratio: 0.1
      - keep: slow_traces
        expr: '{ trace:duration > 10s }'
      - keep: large_checkouts
        expr: '{ resource.service.name = "checkout" && trace:spanCount >= 1000 }'

rule_files: [converted.yaml]
tests:
  - name: dimensions come from the span, then from the resource
    spans:
      - {kind: server, duration: 100ms, resource: {service.name: shop, region: eu, http.route: /b}, attributes: {http.route: /a, http.status_code: 200}}
    expected:
      traces_span_metrics_duration_seconds:
        - {group: &labels {resource.service.name: shop, kind: server, status: unset, .http.route: /a, .region: eu}, buckets: [0, 1, 0, 0]}
      traces_span_metrics_calls:
        - {group: {<<: *labels, .http.status_code: 200}, value: 1}
      traces_span_metrics_duration_seconds:sum:
        - {group: *labels, value: 100ms}
  - name: a span without service.name is not counted
    spans:
      - {resource: {host.name: a}}
    expected:
      traces_span_metrics_calls: []
      traces_span_metrics_duration_seconds: []
  - name: bounds
    spans:
      - {duration: 2s, attributes: {http.status_code: 499}}
      - {duration: 2001ms, attributes: {http.status_code: 500}, count: 2}
      - {attributes: {http.status_code: 599}, count: 4}
      - {attributes: {http.status_code: 600}, count: 8}
    expected:
      slow_requests: {matches: 2}
      http_5xx: {matches: 6}
  - name: regular expressions are not anchored, and a span attribute does not hide the resource's
    spans:
      - {attributes: {http.route: /api/v2/checkout/cart, debug: true, customer tier: free}, resource: {customer tier: gold}}
      - {attributes: {http.route: /pay, debug: true, customer tier: 'o"neil'}, count: 2}
      - {attributes: {http.route: /payment, debug: true, customer tier: golden}, count: 4}
      - {attributes: {http.route: /pay}, count: 8}
    expected:
      debug_checkout: {matches: 3}
      tiers: {matches: 3}

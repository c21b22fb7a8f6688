# Each cluster is one scrape job whose name starts with "spanfold", scraped at least once a minute.
groups:
  - name: spanfold
    rules:
      - alert: SpanfoldNodeDown
        expr: up{job=~"spanfold.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodedown
      - alert: SpanfoldNodeUnreachable
        expr: max by (job, node) (spanfold_cluster_node_live) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.node }} does not answer the coordinator.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodeunreachable
      - alert: SpanfoldNodeNotReady
        expr: spanfold_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is not ready as {{ $labels.role }}.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodenotready
      - alert: SpanfoldNoCoordinator
        # A coordinator that has had only its first scrape cannot show a change yet.
        expr: >-
          group by (job) (up{job=~"spanfold.*"}) unless on (job) (
            changes(spanfold_cluster_cuts_total[150s]) > 0
            or (count_over_time(spanfold_cluster_cuts_total[150s]) == 1 and spanfold_cluster_cuts_total))
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: 'No worker commits cuts, so no new result or trace appears.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnocoordinator
      - alert: SpanfoldRequestsRefused
        expr: sum by (job) (rate(spanfold_failed_requests_total{reason="refused"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: 'Collectors refuse requests. Clients drop spans when their retries end.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsrefused
      - alert: SpanfoldRequestsMalformed
        expr: sum by (job) (rate(spanfold_failed_requests_total{reason="malformed"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A client sends invalid OTLP, and drops those requests.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsmalformed
      - alert: SpanfoldRequestsUnauthorized
        expr: sum by (job) (rate(spanfold_failed_requests_total{reason="unauthorized"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A client sends spans without a valid ingest token, and drops those requests.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsunauthorized
      - alert: SpanfoldRequestsTooLarge
        expr: sum by (job) (rate(spanfold_failed_requests_total{reason="too_large"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'A client has sent a request above the size limit, and has dropped it.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequeststoolarge
      - alert: SpanfoldCollectorOverloaded
        expr: sum by (job, instance) (rate(spanfold_failed_requests_total{reason="overloaded"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} refuses requests for lack of CPU time or memory.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcollectoroverloaded
      - alert: SpanfoldUploadsInterrupted
        expr: sum by (job) (rate(spanfold_failed_requests_total{reason="interrupted"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Uploads of spans keep ending before their last byte.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolduploadsinterrupted
      - alert: SpanfoldSpansRejected
        expr: sum by (job, service, reason) (max_over_time(spanfold_service_rejected_spans[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'Spans of service {{ $labels.service }} are rejected as {{ $labels.reason }}.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldspansrejected
      - alert: SpanfoldCardinalityOverflow
        expr: sum by (job, rule, team) (max_over_time(spanfold_rule_raw_spans{reason="cardinality"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: 'Rule {{ $labels.rule }} of team {{ $labels.team }} exceeds its cardinality budget.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcardinalityoverflow
      - alert: SpanfoldRawBudgetExceeded
        expr: max by (job, team) (spanfold_team_raw_spans / spanfold_team_raw_budget_spans) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The rules of team {{ $labels.team }} keep more spans raw than its budget allows.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrawbudgetexceeded
      - alert: SpanfoldTeamQuotaExceeded
        expr: sum by (job, team) (rate(spanfold_cluster_team_spans_total{outcome=~"refused|rejected"}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: 'Team {{ $labels.team }} sends more spans than its quota allows, and its clients may drop them.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldteamquotaexceeded
      - alert: SpanfoldRuleSuspended
        expr: max by (job, rule, team) (spanfold_cluster_rule_suspended)
        labels: {severity: info}
        annotations:
          summary: 'Rule {{ $labels.rule }} of team {{ $labels.team }} is suspended.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrulesuspended
      - alert: SpanfoldRulesUnavailable
        expr: sum by (job, instance) (rate(spanfold_reduced_spans_total{outcome="rules_unavailable"}[5m])) / sum by (job, instance) (rate(spanfold_reduced_spans_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} stores over 10% of its spans raw for lack of rules.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrulesunavailable
      - alert: SpanfoldResultsDelayed
        expr: max by (job) (spanfold_cluster_step_lag_seconds{step=~"ingest|merge"}) > max by (job) (spanfold_cluster_hold_seconds) + 270
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'Partial results are over 5 minutes behind, and so are the alerts that use them.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldresultsdelayed
      - alert: SpanfoldSealingDelayed
        expr: max by (job) (spanfold_cluster_seal_delay_seconds) > max by (job) (spanfold_cluster_hold_seconds) + 570
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'A window is over 10 minutes late to seal.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldsealingdelayed
      - alert: SpanfoldNotRedundant
        expr: max by (job) (spanfold_cluster_redundant) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'A node is down or some data has one copy. Another disk failure could lose data.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnotredundant
      - alert: SpanfoldRetentionExceedsDisks
        expr: min by (job) (last_over_time(spanfold_cluster_storage_time_until_full_seconds[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The retention will outgrow the disks of the workers in about {{ $value | humanizeDuration }}.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldretentionexceedsdisks
      - alert: SpanfoldDiskFilling
        expr: predict_linear(spanfold_disk_free_bytes[1h], 6 * 3600) < spanfold_disk_reserved_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} will be full within 6 hours.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfilling
      - alert: SpanfoldDiskFull
        expr: spanfold_disk_free_bytes < spanfold_disk_reserved_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is full.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfull
      - alert: SpanfoldDiskFailing
        expr: spanfold_disk_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is read-only or stalled, or returns I/O errors.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfailing
      - alert: SpanfoldStepFailing
        expr: spanfold_step_failing
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The step {{ $labels.step }} keeps failing on {{ $labels.instance }}.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldstepfailing
      - alert: SpanfoldExportDelayed
        expr: max by (job, export) (spanfold_export_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The export {{ $labels.export }} is over 5 minutes behind.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportdelayed
      - alert: SpanfoldExportExpired
        expr: min by (job, export) (spanfold_cluster_export_expiry_age_seconds) < 3600
        labels: {severity: critical}
        annotations:
          summary: 'Data has expired before the export {{ $labels.export }} sent it.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportexpired
      - alert: SpanfoldExportRejected
        expr: min by (job, export) (spanfold_cluster_export_rejection_age_seconds) < 900
        labels: {severity: warning}
        annotations:
          summary: 'The destination of the export {{ $labels.export }} has rejected data.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportrejected
      - alert: SpanfoldMetadataStoreFilling
        expr: etcd_mvcc_db_total_size_in_bytes{job=~"spanfold.*"} / etcd_server_quota_backend_bytes > 0.7
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'The etcd member on {{ $labels.instance }} has used over 70% of its quota.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldmetadatastorefilling
      - alert: SpanfoldCertificateExpiring
        expr: spanfold_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: 'The certificate or CA of {{ $labels.instance }} expires within 30 days.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcertificateexpiring
      - alert: SpanfoldCertificateExpiryImminent
        expr: spanfold_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: 'The certificate or CA of {{ $labels.instance }} expires within 7 days.'
          runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcertificateexpiryimminent

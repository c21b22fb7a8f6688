# In each test the alert fires for the job spanfold, and not for the job spanfold-healthy.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="spanfold",instance="a"}', values: 0x30}
      - {series: 'up{job="spanfold-healthy",instance="b"}', values: 1x30}
    alert_rule_test:
      - alertname: SpanfoldNodeDown
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a}
            exp_annotations:
              summary: a does not answer scrapes.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodedown
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_node_live{job="spanfold",instance="a",node="worker-1"}', values: 0x30}
      - {series: 'spanfold_cluster_node_live{job="spanfold-healthy",instance="b",node="worker-1"}', values: 1x30}
    alert_rule_test:
      - alertname: SpanfoldNodeUnreachable
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, node: worker-1}
            exp_annotations:
              summary: worker-1 does not answer the coordinator.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodeunreachable
  - interval: 1m
    input_series:
      - {series: 'spanfold_ready{job="spanfold",instance="a",role="collector"}', values: 0x30}
      - {series: 'spanfold_ready{job="spanfold-healthy",instance="b",role="collector"}', values: 1x30}
    alert_rule_test:
      - alertname: SpanfoldNodeNotReady
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a, role: collector}
            exp_annotations:
              summary: a is not ready as collector.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnodenotready
  - interval: 1m
    input_series:
      - {series: 'up{job="spanfold",instance="a"}', values: 1x30}
      - {series: 'up{job="spanfold-healthy",instance="b"}', values: 1x30}
      - {series: 'spanfold_cluster_cuts_total{job="spanfold",instance="a"}', values: 7x30}
      - {series: 'spanfold_cluster_cuts_total{job="spanfold-healthy",instance="b"}', values: 0+60x30}
    alert_rule_test:
      - alertname: SpanfoldNoCoordinator
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical}
            exp_annotations:
              summary: No worker commits cuts, so no new result or trace appears.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnocoordinator
  # Scraping starts at 10m, and reaches the coordinator last.
  - interval: 1m
    input_series:
      - {series: 'up{job="spanfold",instance="a"}', values: _x10 1x20}
      - {series: 'spanfold_cluster_cuts_total{job="spanfold",instance="b"}', values: _x11 0+60x9 540x10}
    alert_rule_test:
      - {alertname: SpanfoldNoCoordinator, eval_time: 11m}
      - {alertname: SpanfoldNoCoordinator, eval_time: 12m}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SpanfoldNoCoordinator",alertstate="firing"})
        eval_time: 24m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="refused"}', values: 0+5x30}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="refused"}', values: 0x14 5x15}
    alert_rule_test:
      - alertname: SpanfoldRequestsRefused
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical}
            exp_annotations:
              summary: Collectors refuse requests. Clients drop spans when their retries end.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsrefused
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="malformed"}', values: 0+5x30}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="malformed"}', values: 0x14 1x15}
    alert_rule_test:
      - alertname: SpanfoldRequestsMalformed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: A client sends invalid OTLP, and drops those requests.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsmalformed
  - interval: 1m
    input_series:
      - {series: 'spanfold_service_rejected_spans{job="spanfold",instance="a",service="checkout",reason="out_of_window"}', values: _x12 3 stale}
      - {series: 'spanfold_service_rejected_spans{job="spanfold-healthy",instance="b",service="checkout",reason="out_of_window"}', values: 3 stale}
    alert_rule_test:
      - alertname: SpanfoldSpansRejected
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, service: checkout, reason: out_of_window}
            exp_annotations:
              summary: Spans of service checkout are rejected as out_of_window.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldspansrejected
  - interval: 1m
    input_series:
      - {series: 'spanfold_rule_raw_spans{job="spanfold",instance="a",rule="by_user",team="search",reason="cardinality"}', values: 900x30}
      - {series: 'spanfold_rule_raw_spans{job="spanfold-healthy",instance="b",rule="by_user",team="search",reason="cardinality"}', values: 900 stale}
      - {series: 'spanfold_rule_raw_spans{job="spanfold",instance="a",rule="slow",team="search",reason="rule"}', values: 900x30}
      - {series: 'spanfold_rule_raw_spans{job="spanfold-healthy",instance="b",rule="slow",team="search",reason="rule"}', values: 900x30}
    alert_rule_test:
      - alertname: SpanfoldCardinalityOverflow
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, rule: by_user, team: search}
            exp_annotations:
              summary: Rule by_user of team search exceeds its cardinality budget.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcardinalityoverflow
  - interval: 1m
    input_series:
      - {series: 'spanfold_team_raw_spans{job="spanfold",instance="a",team="search"}', values: 101x30}
      - {series: 'spanfold_team_raw_spans{job="spanfold-healthy",instance="b",team="search"}', values: 100x30}
      - {series: 'spanfold_team_raw_budget_spans{job="spanfold",instance="a",team="search"}', values: 100x30}
      - {series: 'spanfold_team_raw_budget_spans{job="spanfold-healthy",instance="b",team="search"}', values: 100x30}
    alert_rule_test:
      - alertname: SpanfoldRawBudgetExceeded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, team: search}
            exp_annotations:
              summary: The rules of team search keep more spans raw than its budget allows.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrawbudgetexceeded
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_team_spans_total{job="spanfold",instance="a",team="search",outcome="rejected"}', values: 0+100x30}
      - {series: 'spanfold_cluster_team_spans_total{job="spanfold-healthy",instance="b",team="search",outcome="refused"}', values: 100x30}
      - {series: 'spanfold_cluster_team_spans_total{job="spanfold-healthy",instance="b",team="search",outcome="received"}', values: 0+100x30}
    alert_rule_test:
      - alertname: SpanfoldTeamQuotaExceeded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, team: search}
            exp_annotations:
              summary: Team search sends more spans than its quota allows, and its clients may drop them.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldteamquotaexceeded
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_rule_suspended{job="spanfold",instance="a",rule="by_user",team="search"}', values: 1x30}
      - {series: 'spanfold_cluster_rule_suspended{job="spanfold-healthy",instance="b",rule="by_user",team="search"}', values: 1 stale}
    alert_rule_test:
      - alertname: SpanfoldRuleSuspended
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: info, rule: by_user, team: search}
            exp_annotations:
              summary: Rule by_user of team search is suspended.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrulesuspended
  - interval: 1m
    input_series:
      - {series: 'spanfold_reduced_spans_total{job="spanfold",instance="a",outcome="rules_unavailable"}', values: 0+11x30}
      - {series: 'spanfold_reduced_spans_total{job="spanfold-healthy",instance="b",outcome="rules_unavailable"}', values: 0+9x30}
      - {series: 'spanfold_reduced_spans_total{job="spanfold",instance="a",outcome="folded"}', values: 0+89x30}
      - {series: 'spanfold_reduced_spans_total{job="spanfold-healthy",instance="b",outcome="folded"}', values: 0+91x30}
    alert_rule_test:
      - alertname: SpanfoldRulesUnavailable
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a}
            exp_annotations:
              summary: a stores over 10% of its spans raw for lack of rules.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrulesunavailable
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_step_lag_seconds{job="spanfold",instance="a",step="merge"}', values: 301x30}
      - {series: 'spanfold_cluster_step_lag_seconds{job="spanfold-healthy",instance="b",step="merge"}', values: 630x30}
      - {series: 'spanfold_cluster_step_lag_seconds{job="spanfold-outage",instance="c",step="ingest"}', values: 301x30}
      - {series: 'spanfold_cluster_hold_seconds{job="spanfold-outage",instance="c"}', values: 30x30}
      - {series: 'spanfold_cluster_hold_seconds{job="spanfold",instance="a"}', values: 30x30}
      - {series: 'spanfold_cluster_hold_seconds{job="spanfold-healthy",instance="b"}', values: 600x30}
    alert_rule_test:
      - alertname: SpanfoldResultsDelayed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold-outage, severity: critical}
            exp_annotations:
              summary: Partial results are over 5 minutes behind, and so are the alerts that use them.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldresultsdelayed
          - exp_labels: {job: spanfold, severity: critical}
            exp_annotations:
              summary: Partial results are over 5 minutes behind, and so are the alerts that use them.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldresultsdelayed
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_seal_delay_seconds{job="spanfold",instance="a"}', values: 601x30}
      - {series: 'spanfold_cluster_seal_delay_seconds{job="spanfold-healthy",instance="b"}', values: 630x30}
      - {series: 'spanfold_cluster_hold_seconds{job="spanfold",instance="a"}', values: 30x30}
      - {series: 'spanfold_cluster_hold_seconds{job="spanfold-healthy",instance="b"}', values: 600x30}
    alert_rule_test:
      - alertname: SpanfoldSealingDelayed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: A window is over 10 minutes late to seal.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldsealingdelayed
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_redundant{job="spanfold",instance="a"}', values: 0x30}
      - {series: 'spanfold_cluster_redundant{job="spanfold-healthy",instance="b"}', values: 1x30}
    alert_rule_test:
      - alertname: SpanfoldNotRedundant
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: A node is down or some data has one copy. Another disk failure could lose data.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldnotredundant
  - interval: 1m
    input_series:
      - {series: 'spanfold_disk_free_bytes{job="spanfold",instance="a"}', values: 1000-10x30}
      - {series: 'spanfold_disk_free_bytes{job="spanfold-healthy",instance="b"}', values: 1000-1x30}
      - {series: 'spanfold_disk_reserved_bytes{job="spanfold",instance="a"}', values: 100x30}
      - {series: 'spanfold_disk_reserved_bytes{job="spanfold-healthy",instance="b"}', values: 100x30}
    alert_rule_test:
      - alertname: SpanfoldDiskFilling
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a}
            exp_annotations:
              summary: The disk of a will be full within 6 hours.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfilling
  - interval: 1m
    input_series:
      - {series: 'spanfold_disk_free_bytes{job="spanfold",instance="a"}', values: 99x30}
      - {series: 'spanfold_disk_free_bytes{job="spanfold-healthy",instance="b"}', values: 101x30}
      - {series: 'spanfold_disk_reserved_bytes{job="spanfold",instance="a"}', values: 100x30}
      - {series: 'spanfold_disk_reserved_bytes{job="spanfold-healthy",instance="b"}', values: 100x30}
    alert_rule_test:
      - alertname: SpanfoldDiskFull
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, instance: a}
            exp_annotations:
              summary: The disk of a is full.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfull
  - interval: 1m
    input_series:
      # The coordinator changes after 8 minutes. The other cluster has a short burst.
      - {series: 'spanfold_cluster_storage_time_until_full_seconds{job="spanfold",instance="a"}', values: 259200x8 stale}
      - {series: 'spanfold_cluster_storage_time_until_full_seconds{job="spanfold",instance="b"}', values: _x11 259200x20}
      - {series: 'spanfold_cluster_storage_time_until_full_seconds{job="spanfold-healthy"}', values: 3600x9 stale}
      - {series: 'spanfold_disk_failing{job="spanfold",instance="a"}', values: 1x30}
      - {series: 'spanfold_disk_failing{job="spanfold-healthy",instance="b"}', values: 0x30}
    alert_rule_test:
      - alertname: SpanfoldRetentionExceedsDisks
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: The retention will outgrow the disks of the workers in about 3d 0h 0m 0s.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldretentionexceedsdisks
      - alertname: SpanfoldDiskFailing
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, instance: a}
            exp_annotations:
              summary: The disk of a is read-only or stalled, or returns I/O errors.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolddiskfailing
  - interval: 1m
    input_series:
      - {series: 'spanfold_step_failing{job="spanfold",instance="a",step="reduce"}', values: 1x30}
      - {series: 'spanfold_step_failing{job="spanfold-healthy",instance="b",step="reduce"}', values: _x14 1x3}
    alert_rule_test:
      - alertname: SpanfoldStepFailing
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a, step: reduce}
            exp_annotations:
              summary: The step reduce keeps failing on a.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldstepfailing
  - interval: 1m
    input_series:
      - {series: 'spanfold_export_lag_seconds{job="spanfold",instance="a",export="write"}', values: 301x30}
      - {series: 'spanfold_export_lag_seconds{job="spanfold-healthy",instance="b",export="write"}', values: 60x30}
    alert_rule_test:
      - alertname: SpanfoldExportDelayed
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, export: write}
            exp_annotations:
              summary: The export write is over 5 minutes behind.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportdelayed
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_export_expiry_age_seconds{job="spanfold",instance="a",export="forward"}', values: 60x30}
      - {series: 'spanfold_cluster_export_expiry_age_seconds{job="spanfold-healthy",instance="b",export="forward"}', values: 3601x30}
    alert_rule_test:
      - alertname: SpanfoldExportExpired
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, export: forward}
            exp_annotations:
              summary: Data has expired before the export forward sent it.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportexpired
  - interval: 1m
    input_series:
      - {series: 'spanfold_cluster_export_rejection_age_seconds{job="spanfold",instance="a",export="write"}', values: 60x30}
      - {series: 'spanfold_cluster_export_rejection_age_seconds{job="spanfold-healthy",instance="b",export="write"}', values: 901x30}
    alert_rule_test:
      - alertname: SpanfoldExportRejected
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, export: write}
            exp_annotations:
              summary: The destination of the export write has rejected data.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldexportrejected
  - interval: 1m
    input_series:
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="spanfold",instance="a"}', values: 71x30}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="spanfold-healthy",instance="b"}', values: 69x30}
      - {series: 'etcd_server_quota_backend_bytes{job="spanfold",instance="a"}', values: 100x30}
      - {series: 'etcd_server_quota_backend_bytes{job="spanfold-healthy",instance="b"}', values: 100x30}
    alert_rule_test:
      - alertname: SpanfoldMetadataStoreFilling
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, instance: a}
            exp_annotations:
              summary: The etcd member on a has used over 70% of its quota.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldmetadatastorefilling
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="unauthorized"}', values: 0+5x30}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="unauthorized"}', values: 0x14 1x15}
    alert_rule_test:
      - alertname: SpanfoldRequestsUnauthorized
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: A client sends spans without a valid ingest token, and drops those requests.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequestsunauthorized
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="too_large"}', values: 0x9 1x20}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="too_large"}', values: 1x30}
    alert_rule_test:
      - alertname: SpanfoldRequestsTooLarge
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: A client has sent a request above the size limit, and has dropped it.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldrequeststoolarge
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="overloaded"}', values: 0+5x30}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="overloaded"}', values: 0x14 1x15}
    alert_rule_test:
      - alertname: SpanfoldCollectorOverloaded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, instance: a}
            exp_annotations:
              summary: a refuses requests for lack of CPU time or memory.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcollectoroverloaded
  - interval: 1m
    input_series:
      - {series: 'spanfold_failed_requests_total{job="spanfold",instance="a",reason="interrupted"}', values: 0+5x30}
      - {series: 'spanfold_failed_requests_total{job="spanfold-healthy",instance="b",reason="interrupted"}', values: 0x14 1x15}
    alert_rule_test:
      - alertname: SpanfoldUploadsInterrupted
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning}
            exp_annotations:
              summary: Uploads of spans keep ending before their last byte.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfolduploadsinterrupted
  - interval: 1m
    input_series:
      - {series: 'spanfold_certificate_expiry_timestamp_seconds{job="spanfold",instance="a"}', values: 2592000x30}
      - {series: 'spanfold_certificate_expiry_timestamp_seconds{job="spanfold-healthy",instance="b"}', values: 2595600x30}
    alert_rule_test:
      - alertname: SpanfoldCertificateExpiring
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: warning, instance: a}
            exp_annotations:
              summary: The certificate or CA of a expires within 30 days.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcertificateexpiring
  - interval: 1m
    input_series:
      - {series: 'spanfold_certificate_expiry_timestamp_seconds{job="spanfold",instance="a"}', values: 604800x30}
      - {series: 'spanfold_certificate_expiry_timestamp_seconds{job="spanfold-healthy",instance="b"}', values: 608400x30}
    alert_rule_test:
      - alertname: SpanfoldCertificateExpiryImminent
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: spanfold, severity: critical, instance: a}
            exp_annotations:
              summary: The certificate or CA of a expires within 7 days.
              runbook_url: https://github.com/spanfold/spanfold/blob/main/docs/runbook.md#spanfoldcertificateexpiryimminent

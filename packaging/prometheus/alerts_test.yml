# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'liveshard_cluster_node_reachable{peer_id="1",rack="a"}', values: 0+0x10 }
      - { series: 'liveshard_cluster_node_maintenance{peer_id="1",rack="a"}', values: 0+0x10 }
      - { series: 'liveshard_cluster_node_reachable{peer_id="2",rack="a"}', values: 0+0x10 }
      - { series: 'liveshard_cluster_node_maintenance{peer_id="2",rack="a"}', values: 1+0x10 }
      - { series: liveshard_cluster_has_metadata_leader, values: 1+0x5 0+0x4 }
      - { series: 'liveshard_requests_total{operation="write",outcome="ok"}', values: 0+90x10 }
      - { series: 'liveshard_requests_total{operation="write",outcome="refused"}', values: 0+10x10 }
      - { series: 'liveshard_requests_total{operation="other",outcome="refused"}', values: 0+10x10 }
    alert_rule_test:
      - alertname: LiveshardNodeUnreachable
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, peer_id: "1", rack: a }
            exp_annotations:
              runbook: docs/runbooks.md#a-node-is-unreachable
              summary: Peer 1 is unreachable and not in maintenance.
      - alertname: LiveshardRequestsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, operation: write }
            exp_annotations:
              runbook: docs/runbooks.md#requests-are-failing
              summary: 10% of write requests fail.
      - { alertname: LiveshardNoMetadataLeader, eval_time: 5m, exp_alerts: [] }
      - alertname: LiveshardNoMetadataLeader
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              runbook: docs/runbooks.md#there-is-no-metadata-leader
              summary: No scraped node reports a metadata leader. Rebuilds cannot start without one.
  # Peer 1 lags briefly, and peer 2 falls further behind.
  - interval: 1m
    input_series:
      - { series: 'liveshard_cluster_node_lag_seconds{peer_id="1",rack="a"}', values: 0+0x7 9+0x2 }
      - { series: 'liveshard_cluster_node_lag_seconds{peer_id="2",rack="b"}', values: 0+10x10 }
    alert_rule_test:
      - alertname: LiveshardReplicaLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, peer_id: "2", rack: b }
            exp_annotations:
              runbook: docs/runbooks.md#a-replica-is-lagging
              summary: A replica on peer 2 is 100 s behind its shard.
  # Peer 2 is isolated. From minute 11, peer 1 has no node majority either.
  - interval: 1m
    input_series:
      - series: 'liveshard_cluster_has_node_majority{instance="node1"}'
        values: 1+0x10 0+0x5
      - series: 'liveshard_cluster_has_node_majority{instance="node2"}'
        values: 0+0x16
      - series: 'liveshard_cluster_shards{instance="node1",health="unavailable"}'
        values: 0+0x10 6+0x5
      - series: 'liveshard_cluster_shards{instance="node2",health="unavailable"}'
        values: 6+0x16
      - series: 'liveshard_cluster_node_reachable{instance="node1",peer_id="1",rack="a"}'
        values: 1+0x16
      - series: 'liveshard_cluster_node_maintenance{instance="node1",peer_id="1",rack="a"}'
        values: 0+0x16
      - series: 'liveshard_cluster_node_reachable{instance="node1",peer_id="2",rack="a"}'
        values: 0+0x16
      - series: 'liveshard_cluster_node_maintenance{instance="node1",peer_id="2",rack="a"}'
        values: 0+0x16
      - series: 'liveshard_cluster_node_reachable{instance="node2",peer_id="1",rack="a"}'
        values: 0+0x16
      - series: 'liveshard_cluster_node_maintenance{instance="node2",peer_id="1",rack="a"}'
        values: 0+0x16
      - series: 'liveshard_cluster_node_reachable{instance="node2",peer_id="2",rack="a"}'
        values: 1+0x16
      - series: 'liveshard_cluster_node_maintenance{instance="node2",peer_id="2",rack="a"}'
        values: 0+0x16
    alert_rule_test:
      - alertname: LiveshardNodeUnreachable
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, peer_id: "2", rack: a }
            exp_annotations:
              runbook: docs/runbooks.md#a-node-is-unreachable
              summary: Peer 2 is unreachable and not in maintenance.
      - { alertname: LiveshardShardsUnavailable, eval_time: 10m, exp_alerts: [] }
      - alertname: LiveshardShardsUnavailable
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              runbook: docs/runbooks.md#shards-are-unavailable
              summary: 6 shards have no working majority. Run `liveshard shards`.
  - name: low recall and an expiring certificate
    interval: 1m
    input_series:
      - series: 'liveshard_cluster_collection_estimated_recall{instance="node1",collection="low"}'
        values: 0.8+0x70
      - series: 'liveshard_cluster_collection_estimated_recall{instance="node1",collection="high"}'
        values: 0.96+0x70
      - series: 'liveshard_tls_certificate_expiry_timestamp_seconds{instance="expiring"}'
        values: 86400+0x70
      - series: 'liveshard_tls_certificate_expiry_timestamp_seconds{instance="valid"}'
        values: 8640000+0x70
      - series: 'liveshard_tls_certificate_expiry_timestamp_seconds{instance="without-tls"}'
        values: 0+0x70
    alert_rule_test:
      - alertname: LiveshardRecallLow
        eval_time: 65m
        exp_alerts:
          - exp_labels: { severity: warning, collection: low }
            exp_annotations:
              runbook: docs/runbooks.md#recall-is-low
              summary: The estimated recall of low is 80%.
      - alertname: LiveshardCertificateExpiring
        eval_time: 65m
        exp_alerts:
          - exp_labels: { severity: warning, instance: expiring }
            exp_annotations:
              runbook: docs/runbooks.md#a-certificate-is-expiring
              summary: The certificate of expiring expires within 14 days.
  - name: a backup schedule without its store
    interval: 1m
    input_series:
      - series: 'liveshard_cluster_overdue_backups{instance="node1"}'
        values: 0+0x10 1+0x20
      - series: 'liveshard_cluster_archive_lag_seconds{instance="node1"}'
        values: 3+0x10 120+0x20
      - series: 'liveshard_cluster_archive_gaps{instance="node1"}'
        values: 0+0x10 1+0x20
    alert_rule_test:
      - { alertname: LiveshardArchiveLagging, eval_time: 10m, exp_alerts: [] }
      - { alertname: LiveshardArchiveGap, eval_time: 20m, exp_alerts: [] }
      - alertname: LiveshardBackupOverdue
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              runbook: docs/runbooks.md#a-backup-schedule-is-behind
              summary: 1 collections have missed a scheduled backup. Run `liveshard status`.
      - alertname: LiveshardArchiveLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              runbook: docs/runbooks.md#a-backup-schedule-is-behind
              summary: The backup store lacks the writes of the last 2m 0s.

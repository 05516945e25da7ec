# Example rules for one cluster that is scraped as in docs/monitoring.md. Adjust the thresholds.
groups:
  - name: liveshard
    rules:
      # A node without the node majority reaches itself and misses the others. Alerts ignore its view
      # while another scraped node has that majority.
      - record: liveshard:minority_view
        expr: >-
          liveshard_cluster_has_node_majority == 0
          and on () max(liveshard_cluster_has_node_majority) == 1
      - alert: LiveshardShardsUnavailable
        expr: >-
          max(liveshard_cluster_shards{health="unavailable"}
            unless on (instance) liveshard:minority_view) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          runbook: docs/runbooks.md#shards-are-unavailable
          summary: "{{ $value }} shards have no working majority. Run `liveshard shards`."
      - alert: LiveshardNoMetadataLeader
        expr: absent(liveshard_cluster_has_metadata_leader == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          runbook: docs/runbooks.md#there-is-no-metadata-leader
          summary: No scraped node reports a metadata leader. Rebuilds cannot start without one.
      - alert: LiveshardNoNodeMajority
        expr: max(liveshard_cluster_has_node_majority) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          runbook: docs/runbooks.md#there-is-no-node-majority
          summary: No scraped node reaches a majority of the nodes, so all refuse writes.
      - alert: LiveshardRequestsFailing
        expr: >-
          sum by (operation) (rate(liveshard_requests_total{outcome=~"refused|server_error"}[5m]))
          / sum by (operation) (rate(liveshard_requests_total{operation!="other"}[5m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          runbook: docs/runbooks.md#requests-are-failing
          summary: "{{ $value | humanizePercentage }} of {{ $labels.operation }} requests fail."
      - alert: LiveshardSearchLatencyHigh
        expr: >-
          histogram_quantile(0.99, sum by (le) (
            rate(liveshard_request_duration_seconds_bucket{operation="search"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#searches-are-slow
          summary: The search p99 is {{ $value | humanizeDuration }}.
      - alert: LiveshardNodeUnreachable
        expr: >-
          max by (peer_id, rack) (
            liveshard_cluster_node_reachable + liveshard_cluster_node_maintenance
            unless on (instance) liveshard:minority_view) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-node-is-unreachable
          summary: Peer {{ $labels.peer_id }} is unreachable and not in maintenance.
      - alert: LiveshardLinkFailed
        expr: >-
          max by (peer_id, rack) (liveshard_cluster_node_relayed
            unless on (instance) liveshard:minority_view) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-link-has-failed
          summary: Peer {{ $labels.peer_id }} is reached through a relay. Run `liveshard nodes` on it.
      - alert: LiveshardDiskHung
        expr: >-
          max by (peer_id, rack) (liveshard_cluster_node_disk_hung
            unless on (instance) liveshard:minority_view) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-disk-is-hung
          summary: The disk of peer {{ $labels.peer_id }} does not respond.
      - alert: LiveshardReplicaLagging
        expr: >-
          max by (peer_id, rack) (liveshard_cluster_node_lag_seconds
            unless on (instance) liveshard:minority_view) >= 2
        for: 5m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-replica-is-lagging
          summary: A replica on peer {{ $labels.peer_id }} is {{ $value }} s behind its shard.
      - alert: LiveshardShardsDegraded
        expr: >-
          max(liveshard_cluster_shards{health="degraded"}
            unless on (instance) liveshard:minority_view) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#shards-stay-degraded
          summary: "{{ $value }} shards lack a replica. Run `liveshard transfers`."
      - alert: LiveshardPlacementImpossible
        expr: >-
          max(liveshard_cluster_placement_problems
            unless on (instance) liveshard:minority_view) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-replica-cannot-be-placed
          summary: No node can take a replica of {{ $value }} shards. Run `liveshard status`.
      - alert: LiveshardDiskFilling
        expr: >-
          min by (peer_id, rack) (
            predict_linear(liveshard_cluster_node_free_bytes[1h], 4 * 3600)) < 5 * 2 ^ 30
        for: 15m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-disk-is-filling
          summary: Peer {{ $labels.peer_id }} will have less than 5 GiB free within 4 hours.
      - alert: LiveshardRecallLow
        expr: max by (collection) (liveshard_cluster_collection_estimated_recall) < 0.9
        for: 1h
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#recall-is-low
          summary: The estimated recall of {{ $labels.collection }} is {{ $value | humanizePercentage }}.
      - alert: LiveshardCertificateExpiring
        expr: (liveshard_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-certificate-is-expiring
          summary: The certificate of {{ $labels.instance }} expires within 14 days.
      - alert: LiveshardBackupOverdue
        expr: >-
          max(liveshard_cluster_overdue_backups unless on (instance) liveshard:minority_view) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-backup-schedule-is-behind
          summary: "{{ $value }} collections have missed a scheduled backup. Run `liveshard status`."
      - alert: LiveshardArchiveLagging
        expr: >-
          max(liveshard_cluster_archive_lag_seconds unless on (instance) liveshard:minority_view) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-backup-schedule-is-behind
          summary: The backup store lacks the writes of the last {{ $value | humanizeDuration }}.
      - alert: LiveshardArchiveGap
        expr: >-
          max(liveshard_cluster_archive_gaps unless on (instance) liveshard:minority_view) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          runbook: docs/runbooks.md#a-backup-schedule-is-behind
          summary: "{{ $value }} collections cannot be restored to the present. Run `liveshard status`."

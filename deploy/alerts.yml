# Prometheus alert rules for the job "causal".
groups:
  - name: causal
    rules:
      - alert: CausalReplicaDown
        expr: up{job="causal"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or its certificate is refused."
      - alert: CausalNoQuorum
        expr: causal_raft_has_quorum == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no majority, so its office gets no locks."
      - alert: CausalVoterWaiting
        expr: causal_raft_is_disk_unconfirmed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for the other voters to check its disk. Start them, or see causald confirm-disk."
      - alert: CausalClusterWaiting
        expr: causal_raft_is_waiting == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no leader until a voter returns or an admin acts. Its /readyz?quorum says which."
      - alert: CausalReplicaFailed
        expr: causal_raft_has_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped taking writes. Its /healthz has the cause."
      - alert: CausalReplicaDegraded
        expr: causal_replica_is_degraded == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses locks: {{ $labels.cause }}."
      - alert: CausalSlowSyncs
        expr: histogram_quantile(0.99, rate(causal_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of the log's syncs at {{ $labels.instance }} take over 100 ms."
      - alert: CausalSlowStore
        expr: causal_store_probe_duration_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A write to the {{ $labels.store }} store of {{ $labels.instance }} takes over 2 s."
      - alert: CausalDiskNearlyFull
        expr: causal_data_free_bytes < 10 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The data directory of {{ $labels.instance }} has under 10 GiB free."
      - alert: CausalDiskFilling
        expr: predict_linear(causal_data_free_bytes[1d], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the last day's rate, the data directory of {{ $labels.instance }} is full within a week."
      - alert: CausalMemberUnreachable
        expr: causal_member_is_reachable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot exchange messages with {{ $labels.member }}. A release with another peer protocol also causes this."
      - alert: CausalMemberLagging
        expr: causal_member_lag_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is over 10,000 log entries behind {{ $labels.instance }}."
      - alert: CausalCertificateExpiring
        expr: causal_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
      - alert: CausalVersionMismatch
        expr: count(count by (version) (causal_build_info)) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The replicas run different releases."
      - alert: CausalUserNearQuota
        expr: causal_highest_quota_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A user is near a quota at {{ $labels.instance }}. Run causald user usage there."
      - alert: CausalPushesNotReplayed
        expr: causal_provisional_pushes > 0 and causal_raft_has_quorum == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a majority, and still has pushes that no other office has."
      - alert: CausalObjectsMissing
        expr: causal_lfs_is_incomplete == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks an LFS object that it failed to fetch."
      - alert: CausalLongBacklog
        expr: causal_lfs_backlog_seconds > 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs over an hour to copy the LFS objects that it lacks."
      - alert: CausalWebhookDelayed
        expr: min by (job) (causal_webhook_delay_seconds) > 900
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A webhook's receiver is over 15 minutes behind. See causald repo webhook list."
      - alert: CausalWebhookLosingEvents
        expr: max by (job) (causal_webhooks_losing_events) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Events expired before a webhook's receiver got them. See causald repo webhook list."
      - alert: CausalBackupOld
        expr: time() - max by (job) (causal_last_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup has completed for two days."
      - alert: CausalCorruptObjects
        expr: increase(causal_objects_corrupt_total[1h]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A scrub at {{ $labels.instance }} found a corrupt object. Check its disk."

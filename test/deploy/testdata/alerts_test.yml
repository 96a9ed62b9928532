# For "promtool test rules". In each test, the instance "healthy" must not alert.
rule_files:
  - ../../../deploy/alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="causal",instance="healthy"}', values: '1+0x70'}
      - {series: 'up{job="causal",instance="failing"}', values: '0+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalReplicaDown",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_raft_has_quorum{job="causal",instance="healthy"}', values: '1+0x70'}
      - {series: 'causal_raft_has_quorum{job="causal",instance="failing"}', values: '0+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalNoQuorum",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_raft_is_disk_unconfirmed{job="causal",instance="healthy"}', values: '0+0x70'}
      - {series: 'causal_raft_is_disk_unconfirmed{job="causal",instance="failing"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalVoterWaiting",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_raft_is_waiting{job="causal",instance="healthy"}', values: '0+0x70'}
      - {series: 'causal_raft_is_waiting{job="causal",instance="failing"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalClusterWaiting",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_raft_has_failed{job="causal",instance="healthy"}', values: '0+0x70'}
      - {series: 'causal_raft_has_failed{job="causal",instance="failing"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalReplicaFailed",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_replica_is_degraded{job="causal",instance="healthy",cause="slow_log"}', values: '0+0x70'}
      - {series: 'causal_replica_is_degraded{job="causal",instance="failing",cause="slow_log"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalReplicaDegraded",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="healthy",le="0.1"}', values: '0+100x70'}
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="failing",le="0.1"}', values: '0+50x70'}
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="healthy",le="1"}', values: '0+100x70'}
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="failing",le="1"}', values: '0+100x70'}
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="healthy",le="+Inf"}', values: '0+100x70'}
      - {series: 'causal_log_sync_duration_seconds_bucket{job="causal",instance="failing",le="+Inf"}', values: '0+100x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalSlowSyncs",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_store_probe_duration_seconds{job="causal",instance="healthy",store="git"}', values: '0.01+0x70'}
      - {series: 'causal_store_probe_duration_seconds{job="causal",instance="failing",store="git"}', values: '30+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalSlowStore",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_data_free_bytes{job="causal",instance="healthy"}', values: '2e10+0x70'}
      - {series: 'causal_data_free_bytes{job="causal",instance="failing"}', values: '1e9+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalDiskNearlyFull",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_data_free_bytes{job="causal",instance="healthy"}', values: '1e13+0x70'}
      - {series: 'causal_data_free_bytes{job="causal",instance="failing"}', values: '1e13-2000000000x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalDiskFilling",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_member_is_reachable{job="causal",instance="healthy",member="b"}', values: '1+0x70'}
      - {series: 'causal_member_is_reachable{job="causal",instance="failing",member="b"}', values: '0+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalMemberUnreachable",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_member_lag_entries{job="causal",instance="healthy",member="b"}', values: '100+0x70'}
      - {series: 'causal_member_lag_entries{job="causal",instance="failing",member="b"}', values: '50000+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalMemberLagging",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_certificate_expiry_timestamp_seconds{job="causal",instance="healthy"}', values: '9e6+0x70'}
      - {series: 'causal_certificate_expiry_timestamp_seconds{job="causal",instance="failing"}', values: '1e6+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalCertificateExpiring",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_build_info{instance="healthy",version="1"}', values: '1+0x70'}
      - {series: 'causal_build_info{instance="failing",version="2"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalVersionMismatch",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_highest_quota_ratio{job="causal",instance="healthy"}', values: '0.1+0x70'}
      - {series: 'causal_highest_quota_ratio{job="causal",instance="failing"}', values: '0.9+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalUserNearQuota",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_provisional_pushes{job="causal",instance="healthy"}', values: '0+0x70'}
      - {series: 'causal_provisional_pushes{job="causal",instance="failing"}', values: '2+0x70'}
      - {series: 'causal_raft_has_quorum{job="causal",instance="healthy"}', values: '1+0x70'}
      - {series: 'causal_raft_has_quorum{job="causal",instance="failing"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalPushesNotReplayed",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_lfs_is_incomplete{job="causal",instance="healthy"}', values: '0+0x70'}
      - {series: 'causal_lfs_is_incomplete{job="causal",instance="failing"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalObjectsMissing",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_objects_corrupt_total{job="causal",instance="healthy"}', values: '3+0x70'}
      - {series: 'causal_objects_corrupt_total{job="causal",instance="failing"}', values: '0+1x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalCorruptObjects",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'causal_lfs_backlog_seconds{job="causal",instance="healthy"}', values: '2+0x70'}
      - {series: 'causal_lfs_backlog_seconds{job="causal",instance="failing"}', values: '86400-60x70'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CausalLongBacklog",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{instance="failing"}', value: 1}]
  # One replica with a recent backup suffices for its cluster.
  - interval: 1m
    input_series:
      - {series: 'causal_last_backup_timestamp_seconds{job="healthy",instance="a"}', values: '-200000+0x70'}
      - {series: 'causal_last_backup_timestamp_seconds{job="healthy",instance="b"}', values: '-100000+0x70'}
      - {series: 'causal_last_backup_timestamp_seconds{job="failing",instance="a"}', values: '-200000+0x70'}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="CausalBackupOld",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{job="failing"}', value: 1}]
  # A replica that is cut off does not see the deliveries.
  - interval: 1m
    input_series:
      - {series: 'causal_webhook_delay_seconds{job="healthy",instance="a"}', values: '1+0x70'}
      - {series: 'causal_webhook_delay_seconds{job="healthy",instance="b"}', values: '0+60x70'}
      - {series: 'causal_webhook_delay_seconds{job="failing",instance="a"}', values: '0+60x70'}
      - {series: 'causal_webhooks_losing_events{job="healthy",instance="a"}', values: '0+0x70'}
      - {series: 'causal_webhooks_losing_events{job="failing",instance="a"}', values: '1+0x70'}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname=~"CausalWebhookDelayed|CausalWebhookLosingEvents",alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{job="failing"}', value: 2}]

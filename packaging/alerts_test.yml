# For `promtool test rules`: a healthy node raises no alert, and a failing one raises each.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="furrow"}', values: 1x60}
      - {series: 'furrow_not_ready{reason="no_quorum"}', values: 0x60}
      - {series: 'furrow_not_ready{reason="syncing"}', values: 1x5 0x55}
      - {series: 'furrow_execution_committed_height', values: 0+240x60}
      - {series: 'furrow_is_validator', values: 1x60}
      - {series: 'furrow_consensus_is_voting', values: 0 1x59}
      - {series: 'furrow_consensus_view_changes_total', values: 0x45 3x15}
      - {series: 'furrow_shadow_states_discarded_total', values: 0x45 6x15}
      - {series: 'furrow_validator_has_equivocated', values: 0x60}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="0.85"}', values: 0+60x60}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="10"}', values: 0+60x60}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="0.05"}', values: 0+60x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="10"}', values: 0+60x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="0.005"}', values: 0+60x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="10"}', values: 0+60x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_requests_refused_total{reason="overloaded"}', values: 0+1x60}
      - {series: 'furrow_requests_received_total', values: 0+1000x60}
      - {series: 'furrow_mempool_unlisted_bytes', values: 1000000x60}
      - {series: 'furrow_peer_voting_validators', values: 90x60}
      - {series: 'furrow_chain_quorum_validators', values: 67x60}
      - {series: 'furrow_chain_validators', values: 100x60}
      - {series: 'furrow_peer_link_closures_total', values: 0+1x60}
      - {series: 'furrow_follower_usable_upstreams', values: 2x60}
      - {series: 'furrow_sync_lost_heights', values: 0x50 9x10}
      - {series: 'furrow_storage_free_bytes', values: 1900000000000-100000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples: []
  - name: failing
    interval: 1m
    input_series:
      - {series: 'up{job="furrow"}', values: 0x60}
      - {series: 'furrow_not_ready{reason="no_quorum"}', values: 1x60}
      - {series: 'furrow_not_ready{reason="syncing"}', values: 1x60}
      - {series: 'furrow_execution_committed_height', values: 7x60}
      - {series: 'furrow_is_validator', values: 1x60}
      - {series: 'furrow_consensus_is_voting', values: 0x60}
      - {series: 'furrow_consensus_view_changes_total', values: 0+2x60}
      - {series: 'furrow_shadow_states_discarded_total', values: 0+4x60}
      - {series: 'furrow_validator_has_equivocated', values: 0x30 1x30}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="0.85"}', values: 0x60}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="10"}', values: 0+60x60}
      - {series: 'furrow_request_latency_seconds_bucket{stage="committed",le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="0.05"}', values: 0x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="10"}', values: 0+60x60}
      - {series: 'furrow_block_execution_seconds_bucket{le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="0.005"}', values: 0x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="10"}', values: 0+60x60}
      - {series: 'furrow_storage_fsync_seconds_bucket{le="+Inf"}', values: 0+60x60}
      - {series: 'furrow_requests_refused_total{reason="overloaded"}', values: 0+20x60}
      - {series: 'furrow_requests_received_total', values: 0+1000x60}
      - {series: 'furrow_mempool_unlisted_bytes', values: 60000000x60}
      - {series: 'furrow_peer_connected_validators', values: 99x60}
      - {series: 'furrow_peer_voting_validators', values: 67x60}
      - {series: 'furrow_chain_quorum_validators', values: 67x60}
      - {series: 'furrow_chain_validators', values: 100x60}
      - {series: 'furrow_peer_link_closures_total', values: 0+50x60}
      - {series: 'furrow_follower_usable_upstreams', values: 1x60}
      - {series: 'furrow_sync_lost_heights', values: 101x60}
      - {series: 'furrow_storage_free_bytes', values: 9000000000-100000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="FurrowDown"}', value: 1}
          - {labels: '{alertname="FurrowNotReady"}', value: 1}
          - {labels: '{alertname="FurrowSyncSlow"}', value: 1}
          - {labels: '{alertname="FurrowHeightStalled"}', value: 1}
          - {labels: '{alertname="FurrowNotVoting"}', value: 1}
          - {labels: '{alertname="FurrowViewChangesFrequent"}', value: 1}
          - {labels: '{alertname="FurrowForksFrequent"}', value: 1}
          - {labels: '{alertname="FurrowEquivocation"}', value: 1}
          - {labels: '{alertname="FurrowCommitLatencyHigh"}', value: 1}
          - {labels: '{alertname="FurrowExecutionSlow"}', value: 1}
          - {labels: '{alertname="FurrowOverloaded"}', value: 1}
          - {labels: '{alertname="FurrowQueueBacklog"}', value: 1}
          - {labels: '{alertname="FurrowQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="FurrowPeerLinksUnstable"}', value: 1}
          - {labels: '{alertname="FurrowUpstreamsDegraded"}', value: 1}
          - {labels: '{alertname="FurrowFsyncSlow"}', value: 1}
          - {labels: '{alertname="FurrowDiskFilling"}', value: 1}
          - {labels: '{alertname="FurrowDiskFillingFast"}', value: 1}
          - {labels: '{alertname="FurrowDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="FurrowHistoryLost"}', value: 1}
  - name: six days of disk space
    interval: 1m
    input_series:
      - {series: 'furrow_storage_free_bytes', values: 900000000000-100000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="FurrowDiskFilling"}', value: 1}
  - name: an equivocation before the first scrape, and an outage whose reason changes
    interval: 15s
    input_series:
      - {series: 'furrow_validator_has_equivocated', values: 1x4}
      - {series: 'furrow_not_ready{reason="no_quorum"}', values: 1 1 0 0 0}
      - {series: 'furrow_not_ready{reason="consensus_stalled"}', values: 0 0 1 1 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="FurrowEquivocation"}', value: 1}
          - {labels: '{alertname="FurrowNotReady"}', value: 1}
  - name: a node that crashes within a minute of each start, and one that was restarted twice
    interval: 15s
    input_series:
      - {series: 'up{job="furrow",instance="a"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 1}
      - {series: 'furrow_peer_received_messages_total{lane="control",instance="a"}', values: 5 9 stale 5 9 stale 5 9 stale 5 9 stale 5}
      - {series: 'furrow_peer_received_messages_total{lane="control",instance="b"}', values: 5 9 5 9 5+4x8}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FurrowRestarting",instance="a"}', value: 1}

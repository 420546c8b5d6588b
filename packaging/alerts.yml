# Prometheus alert rules for nodes that are scraped as job="furrow". operations.md says what to do for each alert.
# The thresholds assume the default settings and a block interval of 250 ms.
groups:
  - name: furrow-availability
    interval: 15s
    rules:
      - alert: FurrowDown
        expr: up{job="furrow"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape the node."
      # Each restart can interrupt the conditions of the other alerts before they fire.
      - alert: FurrowRestarting
        expr: max without (lane) (resets(furrow_peer_received_messages_total[10m])) >= 3
        labels: {severity: critical}
        annotations:
          summary: "The node has restarted at least 3 times in 10 minutes."
      - alert: FurrowNotReady
        expr: max without (reason) (furrow_not_ready{reason!="syncing"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The node is not ready. Its /readyz gives the reason."
      - alert: FurrowSyncSlow
        expr: furrow_not_ready{reason="syncing"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node has been catching up for 10 minutes."
      - alert: FurrowHeightStalled
        expr: changes(furrow_execution_committed_height[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The committed height has not changed for 2 minutes."
      - alert: FurrowNotVoting
        expr: furrow_consensus_is_voting == 0 and furrow_is_validator == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The validator does not vote."
  - name: furrow-consensus
    interval: 15s
    rules:
      - alert: FurrowViewChangesFrequent
        expr: increase(furrow_consensus_view_changes_total[10m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 10 view changes happened in 10 minutes."
      - alert: FurrowForksFrequent
        expr: increase(furrow_shadow_states_discarded_total[10m]) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 20 executed blocks were discarded in 10 minutes."
      - alert: FurrowEquivocation
        expr: furrow_validator_has_equivocated > 0
        labels: {severity: critical}
        annotations:
          summary: "A validator signed two blocks at one height."
  - name: furrow-requests
    interval: 15s
    rules:
      - alert: FurrowCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(furrow_request_latency_seconds_bucket{stage="committed"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of commit latency exceeds 1 s."
      - alert: FurrowExecutionSlow
        expr: histogram_quantile(0.99, rate(furrow_block_execution_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of block execution exceeds 250 ms."
      - alert: FurrowOverloaded
        expr: >-
          rate(furrow_requests_refused_total{reason="overloaded"}[5m])
          > ignoring (reason) 0.01 * rate(furrow_requests_received_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of submissions are refused as overloaded."
      - alert: FurrowQueueBacklog
        expr: >-
          furrow_mempool_unlisted_bytes > 32 * 2^20
          or furrow_execution_backlog_bytes > 64 * 2^20
          or furrow_peer_send_queue_bytes > 48 * 2^20
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A queue holds about half of its default limit or more."
  - name: furrow-peers
    interval: 15s
    rules:
      - alert: FurrowQuorumAtRisk
        expr: >-
          furrow_peer_voting_validators + furrow_consensus_is_voting <= furrow_chain_quorum_validators
          and furrow_peer_voting_validators + furrow_consensus_is_voting < furrow_chain_validators
          and furrow_is_validator == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The validator sees no voter beyond those that a quorum needs."
      - alert: FurrowPeerLinksUnstable
        expr: increase(furrow_peer_link_closures_total[10m]) > 3 * furrow_chain_validators
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Links closed more than 3 times per validator in 10 minutes."
      - alert: FurrowUpstreamsDegraded
        expr: furrow_follower_usable_upstreams < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The follower has no second upstream to fail over to."
  - name: furrow-storage
    interval: 15s
    rules:
      - alert: FurrowFsyncSlow
        expr: histogram_quantile(0.99, rate(furrow_storage_fsync_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of fsync time exceeds 100 ms."
      - alert: FurrowDiskFilling
        expr: predict_linear(furrow_storage_free_bytes[6h], 7 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk will be full within 7 days at the present rate."
      - alert: FurrowDiskFillingFast
        expr: predict_linear(furrow_storage_free_bytes[1h], 86400) < 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "The disk will be full within a day at the present rate."
      - alert: FurrowDiskNearlyFull
        expr: furrow_storage_free_bytes < 10 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The data directory has less than 10 GiB of free space."
      - alert: FurrowHistoryLost
        expr: furrow_sync_lost_heights > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The history lacks heights that no connected validator serves."

# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'callswitch_offline_calls{job="callswitch", instance="failing"}', values: 3x20}
      - {series: 'callswitch_offline_calls{job="callswitch", instance="healthy"}', values: 0x20}
    alert_rule_test:
      - alertname: CallswitchCallsOffline
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Some calls have no reachable owner.
              description: Restore a majority of the switch nodes and their network.
  - interval: 1m
    input_series:
      - {series: 'callswitch_feed_available{job="callswitch", instance="failing"}', values: 0x20}
      - {series: 'callswitch_feed_available{job="callswitch", instance="healthy"}', values: 1 0x19}
    alert_rule_test:
      - alertname: CallswitchFeedUnavailable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No gateway delivers events.
              description: Restore a majority of the sequencers. Calls continue until the shards reach their backlog quota.
  - interval: 1m
    input_series:
      - {series: 'callswitch_feed_abandoned_gaps_total{job="callswitch", instance="failing"}', values: 0x10 1x10}
      - {series: 'callswitch_feed_abandoned_gaps_total{job="callswitch", instance="healthy"}', values: 1x20}
    alert_rule_test:
      - alertname: CallswitchDataLost
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing found events or calls that no replica has.
              description: Read the node's log for what was lost, and tell the applications' owners.
  - interval: 1m
    input_series:
      - {series: 'up{job="callswitch", instance="failing"}', values: 0x20}
      - {series: 'up{job="callswitch", instance="healthy"}', values: 1x20}
    alert_rule_test:
      - alertname: CallswitchNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing does not answer.
              description: Restart or replace the node.
  - interval: 1m
    input_series:
      - {series: 'callswitch_node_ready{job="callswitch", instance="failing"}', values: 0x20}
      - {series: 'callswitch_node_ready{job="callswitch", instance="healthy"}', values: 0x5 1x15}
    alert_rule_test:
      - alertname: CallswitchNodeNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing has not caught up.
              description: Check the node's log, disk and network before you stop another node.
  - interval: 1m
    input_series:
      - {series: 'callswitch_relayed_peers{job="callswitch", instance="failing"}', values: 1x20}
      - {series: 'callswitch_relayed_peers{job="callswitch", instance="healthy"}', values: 0x14 1 0x5}
    alert_rule_test:
      - alertname: CallswitchLinkCut
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing reaches some nodes only through a relay.
              description: Repair the link that the node's log names.
  - interval: 1m
    input_series:
      - {series: 'callswitch_node_slow{job="callswitch", instance="failing"}', values: 1x20}
      - {series: 'callswitch_node_slow{job="callswitch", instance="healthy"}', values: 0x12 1 0x7}
    alert_rule_test:
      - alertname: CallswitchNodeSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing avoids leadership because it is slow.
              description: Check the machine's CPU, network and disk. If every node is slow, add nodes.
  - interval: 1m
    input_series:
      - {series: 'callswitch_shard_quota_refusals_total{job="callswitch", instance="failing"}', values: 0+5x20}
      - {series: 'callswitch_shard_quota_refusals_total{job="callswitch", instance="healthy"}', values: 5x20}
    alert_rule_test:
      - alertname: CallswitchActionsRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing refuses actions at a quota.
              description: Check that the feed accepts events. If callswitch_shard_memory_bytes is high, raise -Xmx or add switch nodes. If callswitch_shard_live_call_bytes is high, raise max_live_call_memory.
  - interval: 1m
    input_series:
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="failing", le="0.2"}', values: 0+90x20}
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="failing", le="1.0"}', values: 0+100x20}
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="failing", le="+Inf"}', values: 0+100x20}
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="healthy", le="0.2"}', values: 0+100x20}
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="healthy", le="1.0"}', values: 0+100x20}
      - {series: 'callswitch_delivery_latency_seconds_bucket{job="callswitch", instance="healthy", le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - alertname: CallswitchDeliverySlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: The delivery p99 of failing is above 200 ms.
              description: Check CPU and sync times, and whether streams are catching up.
  - interval: 1m
    input_series:
      - {series: 'callswitch_subscription_lag_seconds{application="crm", subscription="failing"}', values: 90x20}
      - {series: 'callswitch_subscription_lag_seconds{application="crm", subscription="healthy"}', values: 1x20}
      - {series: 'callswitch_subscription_lag_seconds{instance="scraped-without-token"}', values: 90x20}
    alert_rule_test:
      - alertname: CallswitchSubscriptionLagging
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A subscription is over a minute behind.
              description: Check its consumer, or delete the subscription if it is unused.
          - exp_labels: {severity: warning, application: crm, subscription: failing}
            exp_annotations:
              summary: crm/failing is over a minute behind.
              description: Check its consumer, or delete the subscription if it is unused.
  - interval: 1m
    input_series:
      - {series: 'callswitch_subscription_retention_used_ratio{application="crm", subscription="failing"}', values: 0.9x20}
      - {series: 'callswitch_subscription_retention_used_ratio{application="crm", subscription="healthy"}', values: 0.5x20}
    alert_rule_test:
      - alertname: CallswitchSubscriptionNearExpiry
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, application: crm, subscription: failing}
            exp_annotations:
              summary: Retention will soon remove events that crm/failing has not acknowledged.
              description: Restore its consumer, or raise max_event_storage or max_event_disk_percent with callswitch config.
  - interval: 1m
    input_series:
      - {series: 'callswitch_disk_free_bytes{instance="failing"}', values: 4x20}
      - {series: 'callswitch_disk_reserve_bytes{instance="failing"}', values: 5x20}
      - {series: 'callswitch_disk_total_bytes{instance="failing"}', values: 100x20}
      - {series: 'callswitch_disk_free_bytes{instance="healthy"}', values: 20x20}
      - {series: 'callswitch_disk_reserve_bytes{instance="healthy"}', values: 5x20}
      - {series: 'callswitch_disk_total_bytes{instance="healthy"}', values: 100x20}
    alert_rule_test:
      - alertname: CallswitchDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations:
              summary: Less than 15% of the disk of failing is free.
              description: Add space, or lower max_event_storage with callswitch config.
      - alertname: CallswitchDiskFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: failing}
            exp_annotations:
              summary: failing has reached its disk reserve and refuses new work.
              description: Add space, or lower max_event_storage with callswitch config.
  - interval: 1m
    input_series:
      - {series: 'callswitch_elections_total{job="callswitch", instance="failing"}', values: 0+2x20}
      - {series: 'callswitch_elections_total{job="callswitch", instance="healthy"}', values: 8x20}
    alert_rule_test:
      - alertname: CallswitchElectionsRepeated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Leaders keep changing without a drain.
              description: Look for packet loss, CPU starvation or a node that restarts.
  - interval: 1m
    input_series:
      - {series: 'callswitch_wal_sync_seconds_total{job="callswitch", instance="failing"}', values: 0+10x20}
      - {series: 'callswitch_wal_sync_seconds_total{job="callswitch", instance="healthy"}', values: 0+1x20}
      - {series: 'callswitch_wal_syncs_total{job="callswitch", instance="failing"}', values: 0+100x20}
      - {series: 'callswitch_wal_syncs_total{job="callswitch", instance="healthy"}', values: 0+100x20}
    alert_rule_test:
      - alertname: CallswitchDiskSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: A sync on failing takes over 50 ms on average.
              description: Drain the node and check its disk.
  - interval: 1m
    input_series:
      - {series: 'callswitch_storage_quarantines_total{job="callswitch", instance="failing"}', values: 1x20}
      - {series: 'callswitch_storage_quarantines_total{job="callswitch", instance="healthy"}', values: 0x20}
    alert_rule_test:
      - alertname: CallswitchDiskDamaged
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing has set aside corrupt or old data since it started.
              description: The node rebuilds its replicas by itself. Check its disk; a restart clears the alert.
  - interval: 1m
    input_series:
      - {series: 'callswitch_trunk_lost_legs_total{trunk="killed", instance="a"}', values: 0x12 20x8}
      - {series: 'callswitch_trunk_lost_legs_total{trunk="healthy", instance="a"}', values: 0x20}
      - {series: 'callswitch_trunk_exits_total{trunk="killed", instance="a"}', values: 0x12 1x8}
      - {series: 'callswitch_trunk_timeouts_total{trunk="killed", instance="a"}', values: 0x20}
      - {series: 'callswitch_trunk_instances{trunk="killed", state="active", instance="a"}', values: 1x12 0x8}
      - {series: 'callswitch_trunk_instances{trunk="paused", state="unreachable", instance="a"}', values: 0x12 1x8}
      - {series: 'callswitch_trunk_instances{trunk="relayed", state="active", instance="a"}', values: 0x20}
      - {series: 'callswitch_trunk_instances{trunk="relayed", state="active", instance="b"}', values: 1x20}
      - {series: 'callswitch_trunk_instances{trunk="relayed", state="unreachable", instance="a"}', values: 1x20}
      - {series: 'callswitch_trunk_instances{trunk="relayed", state="unreachable", instance="b"}', values: 0x20}
    alert_rule_test:
      - alertname: CallswitchTrunkLost
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, trunk: killed}
            exp_annotations:
              summary: Legs of trunk killed have ended with trunk_lost.
              description: An instance died, restarted or timed out. Run callswitch trunks, and check its process and network.
      - alertname: CallswitchTrunkDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, trunk: killed}
            exp_annotations:
              summary: Trunk killed has no instance that takes new calls.
              description: Start one. If the trunk is no longer used, run callswitch remove-trunk.
      - alertname: CallswitchTrunkInstanceLost
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, trunk: killed}
            exp_annotations:
              summary: An instance of trunk killed is unreachable, or has ended without a drain.
              description: Run callswitch trunks, and check that instance's process and network.
          - exp_labels: {severity: warning, trunk: paused}
            exp_annotations:
              summary: An instance of trunk paused is unreachable, or has ended without a drain.
              description: Run callswitch trunks, and check that instance's process and network.
  - interval: 1m
    input_series:
      - {series: 'callswitch_clock_skew_seconds{job="callswitch", instance="failing"}', values: -0.5+0x20}
      - {series: 'callswitch_clock_skew_seconds{job="callswitch", instance="healthy"}', values: 0.01x20}
    alert_rule_test:
      - alertname: CallswitchClockSkew
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: The clock of failing is over 100 ms from the median.
              description: Fix its time synchronization. Event times, timers and the delivery latency use it.
  - interval: 1m
    input_series:
      - {series: 'process_open_fds{job="callswitch", instance="failing"}', values: 900x20}
      - {series: 'process_open_fds{job="callswitch", instance="healthy"}', values: 100x20}
      - {series: 'process_max_fds{job="callswitch", instance="failing"}', values: 1000x20}
      - {series: 'process_max_fds{job="callswitch", instance="healthy"}', values: 1000x20}
    alert_rule_test:
      - alertname: CallswitchFileDescriptorsLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing uses over 80% of its file descriptors.
              description: Raise LimitNOFILE, or add gateways.
  - interval: 1m
    input_series:
      - {series: callswitch_call_requests_shed_total, values: 0+5x20}
    alert_rule_test:
      - alertname: CallswitchOverloaded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The cluster is overloaded and refuses new calls."
              description: Add capacity to the role whose nodes have the highest callswitch_queueing_delay_seconds.
  # One failover raises no cluster-wide alert.
  - interval: 1m
    input_series:
      - {series: callswitch_feed_available, values: 1x20}
      - {series: callswitch_offline_calls, values: 0x20}
      - {series: callswitch_call_requests_offline_total, values: 0 0 40x18}
      - {series: callswitch_elections_total, values: 8 8 16x18}
      - {series: callswitch_trunk_timeouts_total, values: 0x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'callswitch_quarantine_bytes{job="callswitch", instance="failing"}', values: 200000000x20}
      - {series: 'callswitch_quarantine_bytes{job="callswitch", instance="healthy"}', values: 4096x20}
    alert_rule_test:
      - alertname: CallswitchQuarantineLarge
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, job: callswitch, instance: failing}
            exp_annotations:
              summary: failing keeps over 100 MiB of quarantined data.
              description: Once every node is online, delete it as docs/operators/operations.md describes. The node never does.
  - interval: 1m
    input_series:
      - series: 'callswitch_certificate_expiry_timestamp_seconds{instance="failing", listener="peer"}'
        values: 2500000x20
      - series: 'callswitch_certificate_expiry_timestamp_seconds{instance="healthy", listener="peer"}'
        values: 2700000x20
      - {series: 'callswitch_certificate_expiry_timestamp_seconds{instance="plain", listener="peer"}', values: 0x20}
      - {series: 'callswitch_invalid_credential_files{instance="failing"}', values: 1x20}
      - {series: 'callswitch_invalid_credential_files{instance="healthy"}', values: 0x14 1}
    alert_rule_test:
      - alertname: CallswitchCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, listener: peer}
            exp_annotations:
              summary: The peer certificate of failing expires within 30 days.
              description: Renew it as docs/operators/security.md describes.
      - alertname: CallswitchCredentialsInvalid
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing}
            exp_annotations:
              summary: failing cannot load its changed configuration or certificate.
              description: It keeps the previous one, but would fail to restart. Its log names the file and the cause.
  - interval: 1m
    input_series:
      - {series: 'callswitch_site_down{job="callswitch", instance="a", site="east"}', values: 1x20}
      - {series: 'callswitch_site_down{job="callswitch", instance="a", site="west"}', values: 0x20}
      - {series: 'callswitch_site_loss_stops{job="callswitch", instance="a", site="west", part="feed"}', values: 1x20}
      - {series: 'callswitch_site_loss_stops{job="callswitch", instance="a", site="east", part="feed"}', values: 0x20}
    alert_rule_test:
      - alertname: CallswitchSiteDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, site: east}
            exp_annotations:
              summary: Site east is unreachable.
              description: Restore the site or its links. Until then, the loss of one more node can stop calls.
      - alertname: CallswitchSiteRequired
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, site: west, part: feed}
            exp_annotations:
              summary: The loss of site west would stop the feed.
              description: Start the nodes that are down, or give each of three sites a switch node and a sequencer, and two a gateway.

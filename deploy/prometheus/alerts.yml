# For one cluster, scraped under the job name "callswitch".
groups:
  - name: callswitch
    rules:
      - alert: CallswitchCallsOffline
        expr: sum(rate(callswitch_call_requests_offline_total[1m])) > 0 or sum(callswitch_offline_calls) > 0
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "Some calls have no reachable owner."
          description: Restore a majority of the switch nodes and their network.
      - alert: CallswitchFeedUnavailable
        expr: absent(callswitch_feed_available == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway delivers events."
          description: Restore a majority of the sequencers. Calls continue until the shards reach their backlog quota.
      - alert: CallswitchDataLost
        expr: increase(callswitch_feed_abandoned_gaps_total[15m]) > 0 or increase(callswitch_shard_calls_lost_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found events or calls that no replica has."
          description: Read the node's log for what was lost, and tell the applications' owners.
      - alert: CallswitchNodeDown
        expr: up{job="callswitch"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Restart or replace the node.
      - alert: CallswitchSiteDown
        expr: avg by (site) (callswitch_site_down) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is unreachable."
          description: Restore the site or its links. Until then, the loss of one more node can stop calls.
      - alert: CallswitchSiteRequired
        expr: max by (site, part) (callswitch_site_loss_stops) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The loss of site {{ $labels.site }} would stop the {{ $labels.part }}."
          description: Start the nodes that are down, or give each of three sites a switch node and a sequencer, and two a gateway.
      - alert: CallswitchNodeNotReady
        expr: callswitch_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          description: Check the node's log, disk and network before you stop another node.
      - alert: CallswitchNodeSlow
        expr: avg_over_time(callswitch_node_slow[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} avoids leadership because it is slow."
          description: Check the machine's CPU, network and disk. If every node is slow, add nodes.
      - alert: CallswitchLinkCut
        expr: callswitch_relayed_peers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches some nodes only through a relay."
          description: Repair the link that the node's log names.
      - alert: CallswitchActionsRefused
        expr: rate(callswitch_shard_quota_refusals_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses actions at a quota."
          description: Check that the feed accepts events. If callswitch_shard_memory_bytes is high, raise -Xmx or add switch nodes. If callswitch_shard_live_call_bytes is high, raise max_live_call_memory.
      - alert: CallswitchOverloaded
        expr: sum(rate(callswitch_call_requests_shed_total[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The cluster is overloaded and refuses new calls."
          description: Add capacity to the role whose nodes have the highest callswitch_queueing_delay_seconds.
      - alert: CallswitchDeliverySlow
        expr: histogram_quantile(0.99, rate(callswitch_delivery_latency_seconds_bucket[2m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The delivery p99 of {{ $labels.instance }} is above 200 ms."
          description: Check CPU and sync times, and whether streams are catching up.
      - alert: CallswitchSubscriptionLagging
        expr: min by (application, subscription) (callswitch_subscription_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ with $labels.subscription }}{{ $labels.application }}/{{ . }}{{ else }}A subscription{{ end }} is over a minute behind."
          description: Check its consumer, or delete the subscription if it is unused.
      - alert: CallswitchSubscriptionNearExpiry
        expr: max by (application, subscription) (callswitch_subscription_retention_used_ratio) > 0.8
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Retention will soon remove events that {{ with $labels.subscription }}{{ $labels.application }}/{{ . }}{{ else }}a subscription{{ end }} has not acknowledged."
          description: Restore its consumer, or raise max_event_storage or max_event_disk_percent with callswitch config.
      - alert: CallswitchElectionsRepeated
        expr: sum(increase(callswitch_elections_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Leaders keep changing without a drain."
          description: Look for packet loss, CPU starvation or a node that restarts.
      - alert: CallswitchDiskSlow
        expr: rate(callswitch_wal_sync_seconds_total[2m]) / rate(callswitch_wal_syncs_total[2m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes over 50 ms on average."
          description: Drain the node and check its disk.
      - alert: CallswitchDiskFilling
        expr: callswitch_disk_free_bytes / callswitch_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 15% of the disk of {{ $labels.instance }} is free."
          description: Add space, or lower max_event_storage with callswitch config.
      - alert: CallswitchDiskFull
        expr: callswitch_disk_free_bytes < callswitch_disk_reserve_bytes
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has reached its disk reserve and refuses new work."
          description: Add space, or lower max_event_storage with callswitch config.
      - alert: CallswitchDiskDamaged
        expr: callswitch_storage_quarantines_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has set aside corrupt or old data since it started."
          description: The node rebuilds its replicas by itself. Check its disk; a restart clears the alert.
      - alert: CallswitchQuarantineLarge
        expr: callswitch_quarantine_bytes > 100 * 2^20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps over 100 MiB of quarantined data."
          description: Once every node is online, delete it as docs/operators/operations.md describes. The node never does.
      - alert: CallswitchTrunkLost
        expr: sum by (trunk) (increase(callswitch_trunk_lost_legs_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Legs of trunk {{ $labels.trunk }} have ended with trunk_lost."
          description: An instance died, restarted or timed out. Run callswitch trunks, and check its process and network.
      - alert: CallswitchTrunkDown
        expr: max by (trunk) (callswitch_trunk_instances{state="active"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Trunk {{ $labels.trunk }} has no instance that takes new calls."
          description: Start one. If the trunk is no longer used, run callswitch remove-trunk.
      - alert: CallswitchTrunkInstanceLost
        expr: >-
          sum by (trunk) (increase(callswitch_trunk_exits_total[5m]) + increase(callswitch_trunk_timeouts_total[5m])) > 0
          or min by (trunk) (callswitch_trunk_instances{state="unreachable"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "An instance of trunk {{ $labels.trunk }} is unreachable, or has ended without a drain."
          description: Run callswitch trunks, and check that instance's process and network.
      - alert: CallswitchClockSkew
        expr: abs(callswitch_clock_skew_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over 100 ms from the median."
          description: Fix its time synchronization. Event times, timers and the delivery latency use it.
      - alert: CallswitchFileDescriptorsLow
        expr: process_open_fds{job="callswitch"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors."
          description: Raise LimitNOFILE, or add gateways.
      - alert: CallswitchCertificateExpiring
        expr: (callswitch_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.listener }} certificate of {{ $labels.instance }} expires within 30 days."
          description: Renew it as docs/operators/security.md describes.
      - alert: CallswitchCredentialsInvalid
        expr: callswitch_invalid_credential_files > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed configuration or certificate."
          description: It keeps the previous one, but would fail to restart. Its log names the file and the cause.

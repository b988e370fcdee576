# Journal

`decisions/` has one file for each design decision: the problem, the options with their measurements, and what failed. An entry describes
the code and names the tests of its time; [the manual](../README.md#documentation) describes today's. `bugs/` has the cause of each bug, in a file that starts with its id.

## Where the time goes

[profile-of-0.4.0](decisions/profile-of-0.4.0.md),
[profile-of-one-machine](decisions/profile-of-one-machine.md),
[profile-of-0.3.0](decisions/profile-of-0.3.0.md),
[baseline](decisions/baseline.md),
[latency-breakdown](decisions/latency-breakdown.md),
[distance-from-the-floor](decisions/distance-from-the-floor.md),
[scale](decisions/scale.md),
[separate-machines](decisions/separate-machines.md),
[ten-times-the-size](decisions/ten-times-the-size.md),
[outsourcer-collapse](decisions/outsourcer-collapse.md),
[starved-hosts](decisions/starved-hosts.md),
[ablations](decisions/ablations.md),
[peer-tuning](decisions/peer-tuning.md),
[faults-on-separate-machines](decisions/faults-on-separate-machines.md),
[stalls](decisions/stalls.md),
[soak](decisions/soak.md)

## Calls

[call-model](decisions/call-model.md),
[call-results](decisions/call-results.md),
[call-size](decisions/call-size.md),
[encoded-calls](decisions/encoded-calls.md),
[request-ids](decisions/request-ids.md),
[conference-expired-ids](decisions/conference-expired-ids.md),
[history-coverage-and-numbers](decisions/history-coverage-and-numbers.md),
[bounded-inheritance](decisions/bounded-inheritance.md),
[bills-under-faults](decisions/bills-under-faults.md),
[delayed-digits-and-holds](decisions/delayed-digits-and-holds.md),
[trunk-clocks](decisions/trunk-clocks.md),
[trunk-instances](decisions/trunk-instances.md),
[signal-order](decisions/signal-order.md),
[cluster-time](decisions/cluster-time.md),
[clock-steps](decisions/clock-steps.md)

## Switch nodes

[threads](decisions/threads.md),
[parallel-stages](decisions/parallel-stages.md),
[shard-loops](decisions/shard-loops.md),
[staged-actions](decisions/staged-actions.md),
[flat-actions](decisions/flat-actions.md),
[flat-layout](decisions/flat-layout.md),
[cpu-affinity](decisions/cpu-affinity.md),
[switch-cpu](decisions/switch-cpu.md),
[adaptive-rounds](decisions/adaptive-rounds.md),
[round-interval](decisions/round-interval.md),
[load-following-rounds](decisions/load-following-rounds.md),
[round-stalls](decisions/round-stalls.md),
[request-routing](decisions/request-routing.md),
[owner-routing](decisions/owner-routing.md),
[routing-creations](decisions/routing-creations.md),
[surges-with-no-idle-cpu](decisions/surges-with-no-idle-cpu.md),
[backpressure-and-floors](decisions/backpressure-and-floors.md),
[tenant-limits](decisions/tenant-limits.md),
[admission-at-owners](decisions/admission-at-owners.md),
[admission](decisions/admission.md),
[overload](decisions/overload.md),
[node-budgets](decisions/node-budgets.md)

## Replication and storage

[raft-roles](decisions/raft-roles.md),
[replication-commit-path](decisions/replication-commit-path.md),
[replication-failure-detection](decisions/replication-failure-detection.md),
[replication-membership](decisions/replication-membership.md),
[paired-voters](decisions/paired-voters.md),
[failover](decisions/failover.md),
[flat-replication](decisions/flat-replication.md),
[peer-transport](decisions/peer-transport.md),
[codecs](decisions/codecs.md),
[cut-links](decisions/cut-links.md),
[sites](decisions/sites.md),
[site-data-path](decisions/site-data-path.md),
[slow-leaders](decisions/slow-leaders.md),
[gray-failures](decisions/gray-failures.md),
[wal-segments](decisions/wal-segments.md),
[wal-recovery](decisions/wal-recovery.md),
[disk-budget](decisions/disk-budget.md),
[cluster-restart](decisions/cluster-restart.md)

## The feed

[feed-sequencing](decisions/feed-sequencing.md),
[feed-rounds](decisions/feed-rounds.md),
[feed-leader](decisions/feed-leader.md),
[feed-replication](decisions/feed-replication.md),
[slow-relays](decisions/slow-relays.md),
[feed-stage](decisions/feed-stage.md),
[feed-storage](decisions/feed-storage.md),
[feed-throughput](decisions/feed-throughput.md),
[many-subscriptions](decisions/many-subscriptions.md),
[direct-merge](decisions/direct-merge.md),
[event-store](decisions/event-store.md),
[query-indexes](decisions/query-indexes.md),
[call-history](decisions/call-history.md)

## Delivery and SDKs

[one-delivery-path](decisions/one-delivery-path.md),
[stream-storms](decisions/stream-storms.md),
[gateway-capacity](decisions/gateway-capacity.md),
[catch-up-shares](decisions/catch-up-shares.md),
[fan-out](decisions/fan-out.md),
[delivery-rounds](decisions/delivery-rounds.md),
[delivery-at-high-rates](decisions/delivery-at-high-rates.md),
[catch-up](decisions/catch-up.md),
[json-rendering](decisions/json-rendering.md),
[gateway-cpu](decisions/gateway-cpu.md),
[stream-balance](decisions/stream-balance.md),
[stream-compression](decisions/stream-compression.md),
[application-isolation](decisions/application-isolation.md),
[partitioned-subscriptions](decisions/partitioned-subscriptions.md),
[client-barriers](decisions/client-barriers.md),
[subscription-changes](decisions/subscription-changes.md),
[slow-handlers](decisions/slow-handlers.md),
[java-sdk-addresses](decisions/java-sdk-addresses.md),
[descriptor-budget](decisions/descriptor-budget.md),
[java-sdk-failover](decisions/java-sdk-failover.md),
[typescript-sdk](decisions/typescript-sdk.md),
[python-sdk](decisions/python-sdk.md),
[fallback](decisions/fallback.md),
[following-commands](decisions/following-commands.md),
[sdks-behind-proxies](decisions/sdks-behind-proxies.md),
[api-descriptions](decisions/api-descriptions.md),
[examples](decisions/examples.md),
[sip-adapter](decisions/sip-adapter.md),
[webhooks](decisions/webhooks.md),
[archive](decisions/archive.md)

## Operation

[controller](decisions/controller.md),
[cluster-settings](decisions/cluster-settings.md),
[versions](decisions/versions.md),
[backup](decisions/backup.md),
[disaster-recovery](decisions/disaster-recovery.md),
[unique-offsets-and-ids](decisions/unique-offsets-and-ids.md),
[credential-changes](decisions/credential-changes.md),
[operator-security](decisions/operator-security.md),
[redaction](decisions/redaction.md),
[tenants](decisions/tenants.md),
[command-tickets](decisions/command-tickets.md),
[tls](decisions/tls.md),
[node-jvm](decisions/node-jvm.md),
[node-jvm-data-path](decisions/node-jvm-data-path.md),
[heap-growth](decisions/heap-growth.md),
[systemd](decisions/systemd.md),
[containers](decisions/containers.md),
[console](decisions/console.md)

## Tests and benchmarks

[simulation](decisions/simulation.md),
[replication-simulation](decisions/replication-simulation.md),
[audit](decisions/audit.md),
[audit-of-0.4.0](decisions/audit-of-0.4.0.md),
[checker-throughput](decisions/checker-throughput.md),
[checking-corrections](decisions/checking-corrections.md),
[load-generator](decisions/load-generator.md),
[generator-cpu](decisions/generator-cpu.md),
[generator-profile](decisions/generator-profile.md),
[generator-cache-misses](decisions/generator-cache-misses.md),
[generator-scaling](decisions/generator-scaling.md),
[generator-collector](decisions/generator-collector.md),
[divided-checking](decisions/divided-checking.md),
[backlog-workloads](decisions/backlog-workloads.md),
[benchmark-runner](decisions/benchmark-runner.md),
[gray-faults-in-bench](decisions/gray-faults-in-bench.md),
[sites-on-one-machine](decisions/sites-on-one-machine.md),
[three-sites-baseline](decisions/three-sites-baseline.md),
[local-partitions](decisions/local-partitions.md),
[test-duration](decisions/test-duration.md),
[design-review](decisions/design-review.md),
[dependency-review](decisions/dependency-review.md),
[release-checks-0.4.0](decisions/release-checks-0.4.0.md),
[manual-review](decisions/manual-review.md),
[safety-review](decisions/safety-review.md)

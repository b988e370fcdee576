# Three backlogs beside the desktops: a feed outage, a gateway with half of its CPU, and 14,000 streams that connect at once.
extends: desktops
# One machine has more cores than the four of a real gateway.
node_settings: {threads.delivery_count: "1"}
phases:
  - seconds: 10
    events_per_second: 25000
    flows_per_second: {attended_transfer: 500, inbound: 150, outbound: 30, blind_transfer: 20, abandoned: 20, busy: 5}
consumers:
  next_shift: {filter: each_agent, consumers_per_value: 2, lag_seconds: 0}
faults:
  - {type: cut, sides: [[switch_nodes], [gateway_nodes]], after_seconds: 5, seconds: 10}
  - {type: limit_cpu, target: feed_follower, cpu_fraction: 0.5, after_seconds: 15, seconds: 20}
  # Both shifts together would exceed the 20,000 file descriptors that a process often has.
  - {type: stop_consumers, target: desktops, after_seconds: 10}
  - {type: connect_consumers, target: next_shift, after_seconds: 2}
limits:
  - {figure: catch_up_ms, fault: cut, max: 5000}
  - {figure: catch_up_ms, fault: limit_cpu, max: 5000}
  - {figure: sustained_p99_ms, fault: limit_cpu, max: 200}
  - {figure: catch_up_ms, fault: connect_consumers, max: 5000}
  - {figure: live_p99_ms, max: 200}

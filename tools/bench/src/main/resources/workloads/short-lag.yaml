# At the peak, a consumer that is 3 s behind connects together with 300 that are 90 s behind.
extends: shift-change
consumers:
  far_unfiltered: {count: 10, lag_seconds: 90, own_applications: true}
  far_by_queue: {count: 150, filter: queue, consumers_per_value: 2, lag_seconds: 90, own_applications: true}
  far_by_agent: {count: 120, filter: agent, lag_seconds: 90, own_applications: true}
  far_by_type: {count: 20, filter: type, consumers_per_value: 2, lag_seconds: 90, own_applications: true}
  near: {count: 1, lag_seconds: 3, own_applications: true}
faults:
  - {type: connect_consumers, target: late_groups}
limits:
  - {figure: catch_up_ms, group: near, max: 1000}
  - {figure: live_p99_ms, max: 200}

# Partial failures at the peak: a cut, a slow link, a slow disk and a shortage of CPU, each on every role.
extends: shift-change
faults:
  - {type: cut, sides: [[switch-1], [switch-2]], after_seconds: 2, seconds: 7}
  - {type: cut, sides: [[feed_leader], [switch_nodes]], after_seconds: 4, seconds: 7}
  - {type: cut, sides: [[feed_follower], [feed_leader]], after_seconds: 4, seconds: 7}
  - {type: slow_link, target: switch-3, mbit_per_second: 10, after_seconds: 4, seconds: 7}
  - {type: slow_link, target: feed_leader, mbit_per_second: 200, after_seconds: 4, seconds: 7}
  - {type: slow_link, target: feed_follower, mbit_per_second: 70, after_seconds: 4, seconds: 7}
  - {type: slow_disk, target: switch-1, delay_ms: 300, after_seconds: 4, seconds: 7}
  - {type: slow_disk, target: feed_leader, delay_ms: 300, after_seconds: 4, seconds: 7}
  - {type: slow_disk, target: feed_follower, delay_ms: 300, after_seconds: 4, seconds: 7}
  - {type: limit_cpu, target: switch-2, cpu_fraction: 0.1, after_seconds: 4, seconds: 7}
  - {type: limit_cpu, target: feed_leader, cpu_fraction: 0.1, after_seconds: 4, seconds: 7}
  - {type: limit_cpu, target: feed_follower, cpu_fraction: 0.1, after_seconds: 4, seconds: 7}
limits:
  - {figure: stall_ms, max: 3000}
  - {figure: sustained_p99_ms, max: 200}

# Unplanned failures at the peak: first of a switch node, then of the sequencer's leader.
extends: shift-change
faults:
  - {type: kill, target: switch-1, after_seconds: 5, seconds: 4}
  - {type: pause, target: switch-2, after_seconds: 10, seconds: 4}
  - {type: isolate, target: switch-3, after_seconds: 10, seconds: 4}
  - {type: kill, target: feed_leader, after_seconds: 10, seconds: 4}
  - {type: pause, target: feed_leader, after_seconds: 10, seconds: 4}
  - {type: isolate, target: feed_leader, after_seconds: 10, seconds: 4}
limits:
  - {figure: stall_ms, max: 1500}
  - {figure: offline_ms, max: 2000}

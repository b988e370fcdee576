# An upgrade at the peak: each node in turn is drained, restarted and undrained.
extends: shift-change
faults:
  - {type: drain, target: each_node, after_seconds: 5}
limits:
  - {figure: drain_ms, max: 60000}
  - {figure: stall_ms, max: 500}

# At the peak, each trunk gets a second instance and a rolling restart. Then one instance is paused, cut off and killed.
extends: shift-change
faults:
  - {type: duplicate_trunk, target: all_trunks, after_seconds: 2}
  - {type: restart_trunk, target: all_trunks, after_seconds: 5}
  - {type: pause_trunk, target: all_trunks, after_seconds: 5, seconds: 5}
  - {type: cut_trunk, target: all_trunks, after_seconds: 8, seconds: 5}
  - {type: kill_trunk, target: all_trunks, after_seconds: 10}
limits:
  - {figure: stall_ms, fault: duplicate_trunk, max: 500}
  - {figure: stall_ms, fault: restart_trunk, max: 500}
  - {figure: recovery_ms, fault: kill_trunk, max: 5000}

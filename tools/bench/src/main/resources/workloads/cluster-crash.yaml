# Every node gets SIGKILL at the peak and is restarted. Nothing that was confirmed or delivered may be missing.
extends: shift-change
faults:
  - {type: kill, target: all_nodes, after_seconds: 10, seconds: 1}
limits:
  - {figure: command_recovery_ms, max: 10000}
  - {figure: consumer_recovery_ms, max: 20000}

# All 300 consumers are on one gateway, which is killed at the peak.
extends: shift-change
consumers:
  unfiltered: {gateway: gateway-1}
  by_queue: {gateway: gateway-1}
  by_agent: {gateway: gateway-1}
  by_type: {gateway: gateway-1}
faults:
  - {type: kill, target: gateway-1, after_seconds: 10, seconds: 10}
limits:
  - {figure: reconnect_ms, max: 5000}
  - {figure: stall_ms, max: 5000}
  - {figure: command_p99_ms, max: 200}

# backlog on a running cluster. The operator causes the first two faults, at these times after --start-at.
extends: backlog
faults:
  - {type: external, target: feed_outage, at_seconds: 40, seconds: 10}
  - {type: external, target: gateway_cpu, at_seconds: 65, seconds: 20}
  - {type: stop_consumers, target: desktops, at_seconds: 95}
  - {type: connect_consumers, target: next_shift, at_seconds: 105}
# A limit selects faults by type, and the outage has no p99 to hold. So compare the sustained_p99_ms of gateway_cpu with 200 yourself.
limits:
  - {figure: catch_up_ms, max: 5000}
  - {figure: live_p99_ms, max: 200}

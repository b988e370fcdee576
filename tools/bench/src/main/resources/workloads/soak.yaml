# An hour of average load with random faults. The option --soak adds short retention and samples each node's resources.
# switch-1 and gateway-1 are never restarted, because a restart would hide a leak.
extends: steady
phases:
  - seconds: 3600
    events_per_second: 5000
    flows_per_second: {inbound: 90, outbound: 20, attended_transfer: 20, blind_transfer: 8, abandoned: 8, busy: 4}
consumers:
  unfiltered: {count: 9}
  slow: {count: 1}
repeat_faults: true
faults:
  - {type: pause, target: switch-1, after_seconds: 20, seconds: 3}
  - {type: isolate, target: switch-1, after_seconds: 20, seconds: 3}
  - {type: kill, target: switch-2, after_seconds: 20, seconds: 3}
  - {type: roll_back, target: switch-2, after_seconds: 20, seconds: 3}
  - {type: drain, target: switch-3, after_seconds: 20}
  - {type: wipe, target: switch-3, after_seconds: 20, seconds: 1}
  - {type: pause, target: feed_leader, after_seconds: 20, seconds: 3}
  - {type: isolate, target: feed_leader, after_seconds: 20, seconds: 3}
  - {type: kill, target: gateway-2, after_seconds: 20, seconds: 3}
  - {type: terminate, target: gateway-3, after_seconds: 20, seconds: 1}
  - {type: wipe, target: gateway-3, after_seconds: 20, seconds: 1}
  - {type: pause_consumers, target: slow, after_seconds: 20, seconds: 20}
limits: []

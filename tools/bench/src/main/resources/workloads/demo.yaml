# A small contact center that goes through a drain and a crash.
extends: steady
live_calls: 1500
agents: 300
queues: 8
fill_seconds: 5
warm_up_seconds: 3
phases:
  - seconds: 15
    events_per_second: 1000
    flows_per_second: {attended_transfer: 15, inbound: 15, outbound: 3, blind_transfer: 2, abandoned: 2, busy: 1}
consumers:
  unfiltered: {count: 4}
  by_queue: {count: 8}
  by_agent: {count: 6}
  by_type: {count: 6}
faults:
  - {type: drain, target: switch-1, after_seconds: 3}
  - {type: kill, target: switch-2, after_seconds: 4, seconds: 2}
limits: []

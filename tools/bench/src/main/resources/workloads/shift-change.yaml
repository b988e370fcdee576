# The peak: agents hand their calls to the next shift.
extends: steady
phases:
  - seconds: 60
    events_per_second: 25000
    flows_per_second: {attended_transfer: 500, inbound: 150, outbound: 30, blind_transfer: 20, abandoned: 20, busy: 5}

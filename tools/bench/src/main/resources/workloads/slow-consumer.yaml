# One unfiltered consumer stops reading for 90 seconds at the peak, then catches up.
extends: shift-change
consumers:
  unfiltered: {count: 9}
  slow: {count: 1}
faults:
  - {type: pause_consumers, target: slow, after_seconds: 5, seconds: 90}
limits:
  - {figure: p99_ms, max: 200}
  - {figure: election_count, max: 0}
  # The unread events take over 1 GiB.
  - {figure: gateway_growth_mib, max: 256}

# One unfiltered consumer stops reading for 90 seconds at the peak, then catches up.
extends: shift-change
consumers:
  unfiltered: {count: 9}
  slow: {count: 1}
faults:
  - {type: pause_consumers, target: slow, after_seconds: 5, seconds: 90}

# The average load, with every event going to all 300 consumers.
extends: steady
consumers:
  unfiltered: {count: 300}
  by_queue: {count: 0}
  by_agent: {count: 0}
  by_type: {count: 0}
# The default fill of 15 s would run at more than three times the rate of this workload.
fill_seconds: 60

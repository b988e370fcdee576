# The average load, with every event going to all 300 consumers.
extends: steady
consumers:
  unfiltered: {count: 300}
  by_queue: {count: 0}
  by_agent: {count: 0}
  by_type: {count: 0}

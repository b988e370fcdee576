# The peak, for parallel handlers of 5-20 ms of which one call in 10,000 takes 1 s.
extends: shift-change
consumers:
  unfiltered: {count: 1}
  by_queue: {count: 0}
  by_agent: {count: 0}
  by_type: {count: 0}
  one_partition: {count: 1, handler: {min_ms: 5, max_ms: 20, slow_one_in: 10000, slow_ms: 1000, parallelism: 1024}}
  eight_partitions: {count: 1, partitions: 8, handler: {min_ms: 5, max_ms: 20, slow_one_in: 10000, slow_ms: 1000, parallelism: 128}}
limits:
  - {figure: delivery_fraction, group: one_partition, min: 0.99}
  - {figure: delivery_fraction, group: eight_partitions, min: 0.99}

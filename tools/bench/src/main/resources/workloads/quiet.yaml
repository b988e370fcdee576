# A nearly idle cluster, where batching cannot hide a delay.
extends: steady
live_calls: 50
fill_seconds: 2
phases:
  - seconds: 60
    events_per_second: 10
    flows_per_second: {inbound: 0.2, attended_transfer: 0.1}

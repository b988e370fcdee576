# Eight causal partitions with a handler of 5-20 ms catch up, and then eight with "order: call". The router calls each agent
# separately, and bridges the two calls 10 ms after the answer, so a join closely follows the last event of its source.
extends: shift-change
live_calls: 10000
fill_seconds: 5
phases:
  - seconds: 10
    events_per_second: 25000
    flows_per_second: {bridged: 500, inbound: 150}
flows:
  bridged:
    cross_node: true
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id}, save: {agent_call: call_id, agent: leg_id}, delay_ms: 200}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 200}
      - {command: bridge, with: {other_call_id: $agent_call}, save: {call: call_id}, delay_ms: 10}
    teardown:
      - {command: hangup, extra_events: 2}
consumers:
  unfiltered: {count: 1}
  by_queue: {count: 0}
  by_agent: {count: 0}
  by_type: {count: 0}
  call_order: {count: 1, partitions: 8, order: call, lag_seconds: 15, handler: {min_ms: 5, max_ms: 20, parallelism: 128}}
  causal_order: {count: 1, partitions: 8, order: causal, lag_seconds: 15, handler: {min_ms: 5, max_ms: 20, parallelism: 128}}
faults:
  - {type: connect_consumers, target: call_order}
  - {type: stop_consumers, target: call_order}
  - {type: connect_consumers, target: causal_order}
limits:
  - {figure: catch_up_rate, group: causal_order, relative_to: call_order, min: 0.7}

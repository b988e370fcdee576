# New calls bring three times the cluster's capacity for 40 s, at the peak. A refused caller gives up.
extends: shift-change
# On few cores, code that is not compiled yet would still raise the capacity throughout the surge.
warm_up_seconds: 40
# The servers get few cores, so that the generator can offer a multiple of their capacity.
server_cores: 4
retries: {call_attempts: 1}
flows:
  short_call:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue, attributes: {language: en}}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: enqueue, with: {queue: $queue}, delay_ms: 20}
      - {command: dequeue, delay_ms: 200}
      - {command: dial, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}}
      - {signal: ringing, with: {leg_id: $agent}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 200}
      - {signal: speech, with: {leg_id: $customer, text: $payload}, delay_ms: 500}
      - {signal: speech, with: {leg_id: $agent, text: $payload}, delay_ms: 500}
      - {signal: hangup, with: {leg_id: $customer}, delay_ms: 1000, extra_events: 2}
faults:
  - {type: surge, target: short_call, factor: 3, after_seconds: 2, seconds: 40}
limits:
  - {figure: p99_ms, max: 200}
  - {figure: sustained_p99_ms, max: 200}
  - {figure: capacity_fraction, min: 0.8}
  - {figure: election_count, max: 0}
  - {figure: command_recovery_ms, max: 5000}
  - {figure: recovered_p99_ms, max: 200}

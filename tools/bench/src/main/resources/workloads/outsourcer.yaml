# An outsourcer with 40 client companies, each a tenant, whose calls are all transcribed. A company has ten queues, and each of its applications
# reads one of them. For 15 s, a change of shift multiplies the transfers by ten.
live_calls: 210000
agents: 70000
queues: 400
companies: 40
company_tenants: true
fill_seconds: 30
# The action tag takes 19 of these bytes, which leaves 150 for the text.
payload: {mean_bytes: 169}
phases:
  - seconds: 30
    events_per_second: 250000
    flows_per_second: {inbound: 600, outbound: 100, abandoned: 30}
    activities_per_second: {attended_transfer: 500}
  - seconds: 15
    events_per_second: 250000
    flows_per_second: {inbound: 600, outbound: 100, abandoned: 30}
    activities_per_second: {attended_transfer: 5000}
  - seconds: 15
    events_per_second: 250000
    flows_per_second: {inbound: 600, outbound: 100, abandoned: 30}
    activities_per_second: {attended_transfer: 500}
consumers:
  unfiltered: {count: 3}
  applications: {count: 3000, filter: company, own_applications: true}
  desktops: {filter: each_agent}
flows:
  inbound:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue, attributes: {language: en}}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: enqueue, with: {queue: $queue}, delay_ms: 20}
      - {command: dequeue, delay_ms: 200}
      - {command: dial, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}}
      - {signal: ringing, with: {leg_id: $agent}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 200}
    teardown:
      - {signal: hangup, with: {leg_id: $customer}, extra_events: 2}
  outbound:
    setup:
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id, queue: $queue}, save: {call: call_id, agent: leg_id}}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 50}
      - {command: dial, with: {to: $number}, save: {customer: leg_id}}
      - {signal: ringing, with: {leg_id: $customer}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $customer}, delay_ms: 200}
    teardown:
      - {command: hangup, extra_events: 2}
  abandoned:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: enqueue, with: {queue: $queue}, delay_ms: 20}
      - {signal: hangup, with: {leg_id: $customer}, delay_ms: 2000, extra_events: 2}
activities:
  customer_speech:
    weight: 48
    steps:
      - {signal: speech, with: {leg_id: $customer, text: $payload}}
  agent_speech:
    weight: 47
    steps:
      - {signal: speech, with: {leg_id: $agent, text: $payload}}
  key_press:
    weight: 1
    steps:
      - {signal: dtmf, with: {leg_id: $customer, digit: $digit}}
  note:
    weight: 3
    steps:
      - {command: set_attributes, with: {attributes: {note: $payload}}}
  hold:
    weight: 0.5
    steps:
      - {command: hold, with: {leg_id: $customer}}
      - {command: unhold, with: {leg_id: $customer}, delay_ms: 1000}
  attended_transfer:
    weight: 0
    steps:
      - {command: hold, with: {leg_id: $customer}}
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id, queue: $queue}, save: {consultation: call_id, consulting_agent: leg_id}}
      - {signal: answer, with: {leg_id: $consulting_agent}, delay_ms: 50}
      - {command: dial, call: $consultation, with: {to: $other_agent_id, agent_id: $other_agent_id}, save: {target: leg_id}}
      - {signal: ringing, with: {leg_id: $target}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $target}, delay_ms: 200, assign: {previous_agent_id: $agent_id}}
      - {command: attended_transfer, with: {other_call_id: $consultation, drop_leg_ids: [$agent, $consulting_agent]}, save: {call: call_id}, delay_ms: 300, extra_events: 2, assign: {agent: $target, agent_id: $other_agent_id}}
      - {command: unhold, with: {leg_id: $customer}, assign: {other_agent_id: $previous_agent_id}}
limits:
  - {figure: p99_ms, max: 200}
  - {figure: transfer_p99_ms, max: 200}
  - {figure: election_count, max: 0}

# A contact center's average load. The other built-in workloads extend this one.
live_calls: 40000
agents: 7000
queues: 75

phases:
  - seconds: 60
    events_per_second: 5000
    flows_per_second: {inbound: 90, outbound: 20, attended_transfer: 20, blind_transfer: 8, abandoned: 8, busy: 4}

# An event matches about two queue filters, one agent filter and two type filters.
consumers:
  unfiltered: {count: 10}
  by_queue: {count: 150, filter: queue, consumers_per_value: 2}
  by_agent: {count: 120, filter: agent}
  by_type: {count: 20, filter: type, consumers_per_value: 2}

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
      - {signal: hangup, with: {leg_id: $customer}}
      # The signal has released the agent, so this gets call_ended. The two events of that release are counted here.
      - {command: hangup, delay_ms: 50, extra_events: 1}

  outbound:
    setup:
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id, queue: $queue}, save: {call: call_id, agent: leg_id}}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 50}
      - {command: dial, with: {to: $number}, save: {customer: leg_id}}
      - {signal: ringing, with: {leg_id: $customer}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $customer}, delay_ms: 200}
    teardown:
      - {command: hangup, extra_events: 2}

  attended_transfer:
    cross_node: true
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue, attributes: {language: en}}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: dial, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}, delay_ms: 20}
      - {signal: ringing, with: {leg_id: $agent}, delay_ms: 50}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 200}
    teardown:
      - {command: hold, with: {leg_id: $customer}}
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id, queue: $queue}, save: {consultation: call_id, consulting_agent: leg_id}, other_site: true}
      - {signal: answer, with: {leg_id: $consulting_agent}, delay_ms: 50, other_site: true}
      - {command: dial, call: $consultation, with: {to: $other_agent_id, agent_id: $other_agent_id}, save: {target: leg_id}, other_site: true}
      - {signal: ringing, with: {leg_id: $target}, delay_ms: 50, other_site: true}
      - {signal: answer, with: {leg_id: $target}, delay_ms: 200, other_site: true}
      - {command: attended_transfer, with: {other_call_id: $consultation, drop_leg_ids: [$agent, $consulting_agent]}, save: {call: call_id}, delay_ms: 300, extra_events: 2}
      - {command: unhold, with: {leg_id: $customer}}
      - {signal: hangup, with: {leg_id: $customer}, delay_ms: 2000, extra_events: 2}

  blind_transfer:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: dial, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}, delay_ms: 20}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 200}
    teardown:
      - {command: blind_transfer, with: {leg_id: $customer, agent_id: $other_agent_id}, save: {call: successors/0, target: leg_id}, extra_events: 4}
      - {signal: answer, with: {leg_id: $target}, delay_ms: 200}
      - {signal: hangup, with: {leg_id: $target}, delay_ms: 2000, extra_events: 2}

  abandoned:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}, delay_ms: 20}
      - {command: enqueue, with: {queue: $queue}, delay_ms: 20}
      - {signal: hangup, with: {leg_id: $customer}, delay_ms: 2000, extra_events: 2}

  busy:
    setup:
      - {command: originate, with: {to: $number, queue: $queue}, save: {customer: leg_id}}
      - {signal: hangup, with: {leg_id: $customer, cause: 17}, delay_ms: 100, extra_events: 1}

activities:
  customer_speech:
    weight: 30
    steps:
      - {signal: speech, with: {leg_id: $customer, text: $payload}}
  agent_speech:
    weight: 25
    steps:
      - {signal: speech, with: {leg_id: $agent, text: $payload}}
  key_press:
    weight: 10
    steps:
      - {signal: dtmf, with: {leg_id: $customer, digit: $digit}}
  note:
    weight: 20
    steps:
      - {command: set_attributes, with: {attributes: {note: $payload}}}
  hold:
    weight: 7
    steps:
      - {command: hold, with: {leg_id: $customer}}
      - {command: unhold, with: {leg_id: $customer}, delay_ms: 1000}
  prompt:
    weight: 8
    steps:
      - {command: play, with: {leg_id: $customer, media: "prompts/notice.wav"}, save: {playback: playback_id}}
      - {signal: playback_finished, with: {leg_id: $customer, playback_id: $playback}, delay_ms: 1000}

limits:
  - {figure: p99_ms, max: 200}
  - {figure: transfer_p99_ms, max: 200}
  - {figure: election_count, max: 0}
  - {figure: handoff_count, max: 0}

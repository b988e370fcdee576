# Every command, signal and timer, in bursts, through every kind of fault.
extends: steady
live_calls: 10000
fill_seconds: 10
warm_up_seconds: 5
retries: {duplicate_fraction: 0.1}
phases:
  - seconds: 60
    events_per_second: 10000
    burst: {interval_seconds: 10, seconds: 1, factor: 2}
    flows_per_second:
      {inbound: 40, outbound: 20, attended_transfer: 60, blind_transfer: 30, abandoned: 20, busy: 10, bridge: 40,
       supervised: 30, transfer_while_ringing: 30, transfer_to_queue: 20, no_answer: 10, max_duration: 10}

flows:
  bridge:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}}
      - {command: originate, with: {to: $agent_id, agent_id: $agent_id}, save: {agent_call: call_id, agent: leg_id}}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 100}
      - {command: bridge, with: {other_call_id: $agent_call}, save: {call: call_id}}
    teardown:
      - {command: start_recording}
      - {command: play, with: {text: Goodbye}}
      - {command: gather, with: {leg_id: $customer, max_digits: 1, timeout_ms: 600000}}
      - {command: hangup, with: {leg_id: $agent}, delay_ms: 100, extra_events: 5}
  supervised:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}}
      - {command: dial, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}}
      - {signal: answer, with: {leg_id: $agent}, delay_ms: 100}
      - {command: originate, with: {to: $other_agent_id, agent_id: $other_agent_id}, save: {supervisor_call: call_id, supervisor: leg_id}}
      - {signal: answer, with: {leg_id: $supervisor}, delay_ms: 100}
      - {command: conference, with: {other_call_id: $supervisor_call, role: monitor}, save: {call: conference_id}}
    teardown:
      - {command: set_role, with: {leg_id: $supervisor, role: whisper}}
      - {command: set_role, with: {leg_id: $supervisor, role: barge}, delay_ms: 100}
      - {command: leave_conference, with: {leg_id: $supervisor}, delay_ms: 100, extra_events: 2}
      - {signal: hangup, with: {leg_id: $supervisor}, extra_events: 1}
      - {command: hangup, delay_ms: 100, extra_events: 2}
  transfer_while_ringing:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}}
      - {command: dial, with: {to: $other_agent_id, agent_id: $other_agent_id}, save: {first_agent: leg_id}}
      - {signal: answer, with: {leg_id: $first_agent}}
      - {command: originate, with: {to: $other_agent_id, agent_id: $other_agent_id}, save: {consultation: call_id, consulting_agent: leg_id}}
      - {signal: answer, with: {leg_id: $consulting_agent}}
      - {command: dial, call: $consultation, with: {to: $agent_id, agent_id: $agent_id}, save: {agent: leg_id}}
      - {signal: ringing, with: {leg_id: $agent}}
      - {command: attended_transfer, with: {other_call_id: $consultation, drop_leg_ids: [$first_agent, $consulting_agent]}, save: {call: call_id}, extra_events: 2}
      - {signal: answer, with: {leg_id: $agent}}
    teardown:
      - {signal: hangup, with: {leg_id: $agent}, extra_events: 2}
  transfer_to_queue:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue}, save: {call: call_id, customer: leg_id}}
      - {command: answer, with: {leg_id: $customer}}
      - {command: blind_transfer, with: {leg_id: $customer, queue: $other_queue}, save: {call: successors/0}, extra_events: 2}
      - {command: hangup, delay_ms: 500, extra_events: 2}
  no_answer:
    setup:
      - {command: originate, with: {to: $number, queue: $queue, ring_timeout_ms: 2000}, extra_events: 2}
  max_duration:
    setup:
      - {command: incoming, with: {from: $number, to: "+18005550100", queue: $queue, max_duration_ms: 3000}, extra_events: 2}

activities:
  mute:
    weight: 5
    steps:
      - {command: mute, with: {leg_id: $agent}}
      - {command: unmute, with: {leg_id: $agent}, delay_ms: 300}
  phone_hold:
    weight: 5
    steps:
      - {signal: hold, with: {leg_id: $agent}}
      - {signal: unhold, with: {leg_id: $agent}, delay_ms: 300}
  interrupted_prompt:
    weight: 5
    steps:
      - {command: play, with: {text: $payload}, save: {playback: playback_id}}
      - {command: stop_playback, with: {playback_id: $playback}, delay_ms: 300}
  send_digits:
    weight: 5
    steps:
      - {command: send_dtmf, with: {leg_id: $customer, digits: "12#"}}
  card_payment:
    weight: 3
    steps:
      - {command: start_recording}
      - {command: pause_recording, delay_ms: 100}
      - {command: gather, with: {leg_id: $customer, max_digits: 16, terminator: "#", sensitive: true, timeout_ms: 600000}}
      - {signal: dtmf, with: {leg_id: $customer, digit: $digit}, delay_ms: 100}
      - {signal: dtmf, with: {leg_id: $customer, digit: "#"}, delay_ms: 100, extra_events: 1}
      - {command: resume_recording}
      - {command: stop_recording, delay_ms: 100}

  interrupted_payment:
    weight: 1
    steps:
      - {command: gather, with: {leg_id: $customer, max_digits: 16, sensitive: true, timeout_ms: 600000, inter_digit_timeout_ms: 50}}
      - {signal: dtmf, with: {leg_id: $customer, digit: $digit}, extra_events: 1}
      - {signal: speech, with: {leg_id: $customer, text: $payload}, delay_ms: 300}
      - {command: stop_gather, with: {leg_id: $customer}}
faults:
  - {type: drain, target: switch-1, after_seconds: 3}
  - {type: kill, target: switch-2, after_seconds: 3, seconds: 2}
  - {type: pause, target: feed_leader, after_seconds: 3, seconds: 3}
  - {type: isolate, target: switch-3, after_seconds: 3, seconds: 3}
  - {type: wipe, target: switch-1, after_seconds: 3, seconds: 1}
  - {type: terminate, target: switch-3, after_seconds: 3, seconds: 1}
  - {type: wipe, target: feed_leader, after_seconds: 3, seconds: 1}
  - {type: kill, target: all_nodes, after_seconds: 3, seconds: 1}
limits: []

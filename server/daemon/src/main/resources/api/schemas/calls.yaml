LegDetails:
  type: object
  required: [direction, trunk, to, created_at]
  properties:
    direction: {type: string, enum: [inbound, outbound]}
    trunk: {$ref: '#/components/schemas/Name'}
    from: {$ref: '#/components/schemas/Name'}
    to: {$ref: '#/components/schemas/Name'}
    agent_id: {$ref: '#/components/schemas/Name'}
    keep_alone: {type: boolean}
    headers: {type: object, additionalProperties: {type: string}}
    created_at: {$ref: '#/components/schemas/Time'}
    ringing_at: {$ref: '#/components/schemas/Time'}
    answered_at: {$ref: '#/components/schemas/Time'}
Leg:
  description: One party's connection. Its id stays the same through joins and splits.
  allOf:
    - $ref: '#/components/schemas/LegDetails'
    - type: object
      required: [leg_id, state, muted, role, last_signal_sequence]
      properties:
        leg_id: {$ref: '#/components/schemas/Name'}
        state: {type: string, enum: [created, ringing, answered, held]}
        muted: {type: boolean}
        role: {$ref: '#/components/schemas/ConferenceRole'}
        last_signal_sequence: {$ref: '#/components/schemas/Count'}
        gather: {$ref: '#/components/schemas/Gather'}
        masking: {$ref: '#/components/schemas/Gather'}
Gather:
  description: A sensitive gather that timed out has `masking_continues`, and remains as its leg's `masking`.
  type: object
  required: [gather_id, max_digits, sensitive, expires_at, digits]
  properties:
    gather_id: {$ref: '#/components/schemas/Name'}
    max_digits: {type: integer, minimum: 1, maximum: 128}
    terminator: {$ref: '#/components/schemas/Digit'}
    sensitive: {type: boolean}
    expires_at: {$ref: '#/components/schemas/Time'}
    digits: {type: string}
    inter_digit_timeout_ms: {$ref: '#/components/schemas/TimeoutMs'}
    masking_continues: {type: boolean}
Playback:
  type: object
  required: [playback_id]
  properties:
    playback_id: {$ref: '#/components/schemas/Name'}
    leg_id: {$ref: '#/components/schemas/Name'}
    media: {type: string}
    text: {type: string}
    loop: {type: boolean}
PendingFallback:
  description: A fallback that has not started.
  type: object
  required: [after_ms]
  properties:
    after_ms: {$ref: '#/components/schemas/TimeoutMs'}
Recording:
  type: object
  required: [recording_id, started_at, paused]
  properties:
    recording_id: {$ref: '#/components/schemas/Name'}
    started_at: {$ref: '#/components/schemas/Time'}
    paused: {type: boolean}
QueueStay:
  description: The leg `leg_id` waits until `answered_at`.
  type: object
  required: [stay_id, queue, enqueued_at]
  properties:
    stay_id: {$ref: '#/components/schemas/Name'}
    queue: {$ref: '#/components/schemas/Name'}
    enqueued_at: {$ref: '#/components/schemas/Time'}
    leg_id: {$ref: '#/components/schemas/Name'}
    answered_at: {$ref: '#/components/schemas/Time'}
CallContext:
  description: The content of a call. `caller` is the customer's number. `legs` lists the legs that have not hung up or moved.
  type: object
  required: [attributes, legs]
  properties:
    conference_id: {$ref: '#/components/schemas/Name'}
    caller: {$ref: '#/components/schemas/Name'}
    from: {$ref: '#/components/schemas/Name'}
    to: {$ref: '#/components/schemas/Name'}
    queue: {$ref: '#/components/schemas/Name'}
    attributes: {$ref: '#/components/schemas/Attributes'}
    legs: {type: array, items: {$ref: '#/components/schemas/Leg'}}
    queue_stay: {$ref: '#/components/schemas/QueueStay'}
    recording: {$ref: '#/components/schemas/Recording'}
    playbacks: {type: array, items: {$ref: '#/components/schemas/Playback'}}
    expires_at: {$ref: '#/components/schemas/Time'}
    fallback: {$ref: '#/components/schemas/PendingFallback'}
Call:
  description: A call after the event `sequence`. `successors` are the calls that replaced it.
  allOf:
    - $ref: '#/components/schemas/CallContext'
    - type: object
      required: [call_id, status, sequence, epoch, owner, agent_ids, successors]
      properties:
        call_id: {$ref: '#/components/schemas/Name'}
        status: {type: string, enum: [active, ended, superseded, offline]}
        sequence: {$ref: '#/components/schemas/Count'}
        epoch: {$ref: '#/components/schemas/Count'}
        owner: {type: string}
        tenant: {type: string, description: Absent for the tenant `default`.}
        interaction_id: {$ref: '#/components/schemas/Name'}
        agent_ids: {$ref: '#/components/schemas/Names'}
        closed_at: {$ref: '#/components/schemas/Time'}
        successors: {$ref: '#/components/schemas/Names'}
Snapshot:
  description: The matching live calls after exactly the events up to `offset`.
  type: object
  required: [offset, call_count, calls]
  properties:
    offset: {$ref: '#/components/schemas/Offset'}
    call_count: {$ref: '#/components/schemas/Count'}
    calls: {type: array, items: {$ref: '#/components/schemas/Call'}}
Ending:
  description: How a call or a leg ended. The fields from `cause` on are those of its hangup.
  type: object
  properties:
    ended_at: {$ref: '#/components/schemas/Time'}
    end_reason: {type: string, description: The `reason` of the closing event.}
    cause: {$ref: '#/components/schemas/CauseCode'}
    cause_name: {$ref: '#/components/schemas/CauseName'}
    hung_up_by: {type: string, enum: [phone, application, switch]}
    estimated: {type: boolean}
LegSummary:
  allOf:
    - $ref: '#/components/schemas/Ending'
    - type: object
      required: [leg_id, direction, to, created_at]
      properties:
        leg_id: {$ref: '#/components/schemas/Name'}
        direction: {type: string, enum: [inbound, outbound]}
        from: {$ref: '#/components/schemas/Name'}
        to: {$ref: '#/components/schemas/Name'}
        agent_id: {$ref: '#/components/schemas/Name'}
        created_at: {$ref: '#/components/schemas/Time'}
        answered_at: {$ref: '#/components/schemas/Time'}
CallSummary:
  allOf:
    - $ref: '#/components/schemas/Ending'
    - type: object
      required: [call_id, status, interaction_id, agent_ids, queues, predecessors, successors, truncated, legs]
      properties:
        call_id: {$ref: '#/components/schemas/Name'}
        status: {type: string, enum: [active, ended, superseded]}
        tenant: {type: string, description: Absent for the tenant `default`.}
        interaction_id: {$ref: '#/components/schemas/Name'}
        conference_id: {$ref: '#/components/schemas/Name'}
        caller: {$ref: '#/components/schemas/Name'}
        from: {$ref: '#/components/schemas/Name'}
        to: {$ref: '#/components/schemas/Name'}
        agent_ids: {$ref: '#/components/schemas/Names'}
        queues: {$ref: '#/components/schemas/Names'}
        started_at: {$ref: '#/components/schemas/Time'}
        start_reason: {type: string, description: The `reason` of the first event.}
        predecessors: {$ref: '#/components/schemas/Names'}
        successors: {$ref: '#/components/schemas/Names'}
        truncated: {type: boolean, description: 'Whether events are missing, or a list was cut at 256 elements.'}
        legs: {type: array, items: {$ref: '#/components/schemas/LegSummary'}}
CallPage:
  type: object
  required: [calls, has_more, range_covered]
  properties:
    calls: {type: array, items: {$ref: '#/components/schemas/CallSummary'}}
    has_more: {type: boolean}
    next_after: {type: string, description: The `after` of the next page.}
    range_covered:
      description: False if matching calls may have expired, because `from_time` is absent or precedes `retained_from`.
      type: boolean
    retained_from:
      description: Every call that started at or after this time is retained. Absent if no event has expired.
      $ref: '#/components/schemas/Time'
JournalPage:
  type: object
  required: [events, has_more, truncated, successors]
  properties:
    events: {type: array, items: {$ref: '#/components/schemas/CallEvent'}}
    has_more: {type: boolean}
    next_after_sequence: {$ref: '#/components/schemas/Sequence'}
    truncated:
      description: Whether events between `after_sequence` and the end of this page are missing, as they are after retention.
      type: boolean
    successors: {$ref: '#/components/schemas/Names'}

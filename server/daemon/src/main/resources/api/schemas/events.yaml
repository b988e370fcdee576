EventFields:
  description: (`call_id`, `sequence`) identifies an event. Only a command's result event has `request_id` and `application`.
  type: object
  required: [offset, call_id, sequence, epoch, owner, time, interaction_id, agent_ids]
  properties:
    offset: {$ref: '#/components/schemas/Offset'}
    call_id: {$ref: '#/components/schemas/Name'}
    sequence: {$ref: '#/components/schemas/Count'}
    epoch: {$ref: '#/components/schemas/Count'}
    owner: {type: string}
    time: {$ref: '#/components/schemas/Time'}
    tenant: {type: string, description: Absent for the tenant `default`.}
    interaction_id: {$ref: '#/components/schemas/Name'}
    leg_id: {$ref: '#/components/schemas/Name'}
    agent_ids: {$ref: '#/components/schemas/Names'}
    queue: {$ref: '#/components/schemas/Name'}
    other_queue: {$ref: '#/components/schemas/Name'}
    request_id: {$ref: '#/components/schemas/Name'}
    application: {$ref: '#/components/schemas/Name'}
    signal_sequence: {$ref: '#/components/schemas/Sequence'}
EventData:
  description: '`occurred_at` is a signal''s own time. `user_data` comes from the command or signal.'
  type: object
  properties:
    occurred_at: {$ref: '#/components/schemas/Time'}
    user_data: {type: string}
    stay_answered_at: {$ref: '#/components/schemas/Time'}
    by_fallback: {type: boolean, description: The call's fallback has sent the command.}
RelatedCall:
  type: object
  required: [call_id, interaction_id, agent_ids]
  properties:
    call_id: {$ref: '#/components/schemas/Name'}
    interaction_id: {$ref: '#/components/schemas/Name'}
    agent_ids: {$ref: '#/components/schemas/Names'}
    queue: {$ref: '#/components/schemas/Name'}
SourceCall:
  description: A call that has no event after `last_sequence`.
  allOf:
    - $ref: '#/components/schemas/RelatedCall'
    - type: object
      required: [last_sequence]
      properties:
        last_sequence: {$ref: '#/components/schemas/Sequence'}
TargetCall:
  allOf:
    - $ref: '#/components/schemas/RelatedCall'
    - type: object
      required: [leg_ids]
      properties:
        leg_ids: {$ref: '#/components/schemas/Names'}
Lineage:
  type: object
  required: [sources, targets]
  properties:
    sources: {type: array, items: {$ref: '#/components/schemas/SourceCall'}}
    targets: {type: array, items: {$ref: '#/components/schemas/TargetCall'}}
CallCreatedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/CallContext'
    - type: object
      required: [reason]
      properties:
        reason: {type: string, enum: [originate, incoming, blind_transfer, leave_conference, park]}
        source_call_id: {$ref: '#/components/schemas/Name'}
CallCreatedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.created}
        data: {$ref: '#/components/schemas/CallCreatedData'}
CallJoinedData:
  description: A join is sequence 1 of its one target.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Lineage'
    - $ref: '#/components/schemas/CallContext'
    - type: object
      required: [reason]
      properties:
        reason: {type: string, enum: [bridge, attended_transfer, conference]}
CallJoinedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.joined}
        data: {$ref: '#/components/schemas/CallJoinedData'}
CallSplitData:
  description: A split is the last event of its one source.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Lineage'
    - type: object
      required: [reason]
      properties:
        reason: {type: string, enum: [blind_transfer, leave_conference, park]}
CallSplitEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: call.split}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/CallSplitData'}
HangupReason:
  type: string
  enum: [hangup, peer_hangup, attended_transfer, blind_transfer, ring_timeout, max_duration, trunk_lost, data_loss]
CallEndedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [reason]
      properties:
        reason: {$ref: '#/components/schemas/HangupReason'}
CallEndedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.ended}
        data: {$ref: '#/components/schemas/CallEndedData'}
AttributesChangedData:
  description: Has the changed keys, with `null` for a removed one.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [attributes]
      properties:
        attributes: {$ref: '#/components/schemas/Attributes'}
AttributesChangedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.attributes_changed}
        data: {$ref: '#/components/schemas/AttributesChangedData'}
CallEnqueuedData:
  description: Has `call` if the call's queue changes.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/QueueStay'
    - type: object
      properties:
        call: {$ref: '#/components/schemas/CallContext'}
CallEnqueuedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.enqueued}
        data: {$ref: '#/components/schemas/CallEnqueuedData'}
CallDequeuedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/QueueStay'
    - type: object
      required: [reason, wait_ms, abandoned]
      properties:
        reason: {type: string, enum: [dequeued, moved, joined, hangup]}
        wait_ms: {$ref: '#/components/schemas/Count'}
        abandoned: {type: boolean}
        estimated:
          type: boolean
          description: Present and true if an undelivered signal may have ended the wait earlier.
CallDequeuedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.dequeued}
        data: {$ref: '#/components/schemas/CallDequeuedData'}
LegCreatedData:
  description: Has `call` if the leg's agent is new to the call, or its inbound customer has left.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/LegDetails'
    - type: object
      required: [attributes]
      properties:
        call: {$ref: '#/components/schemas/CallContext'}
        caller: {$ref: '#/components/schemas/Name'}
        queue: {$ref: '#/components/schemas/Name'}
        attributes: {$ref: '#/components/schemas/Attributes'}
LegCreatedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: leg.created}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/LegCreatedData'}
LegStateEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, enum: [leg.ringing, leg.answered, leg.held, leg.unheld, leg.muted, leg.unmuted, leg.media_changed]}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/EventData'}
RoleChangedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [role]
      properties:
        role: {$ref: '#/components/schemas/ConferenceRole'}
RoleChangedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: leg.role_changed}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/RoleChangedData'}
LegUpdatedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [keep_alone]
      properties:
        keep_alone: {type: boolean}
LegUpdatedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: leg.updated}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/LegUpdatedData'}
FallbackData:
  description: '`fallback.set` has `fallback` unless it removes it. `fallback.skipped` has the `detail` of a rejected command.'
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      properties:
        fallback: {$ref: '#/components/schemas/PendingFallback'}
        detail: {type: string}
FallbackEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, enum: [fallback.set, fallback.started, fallback.skipped]}
        data: {$ref: '#/components/schemas/FallbackData'}
LegHangupData:
  description: The billing record of a leg's whole life, in every call.
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/LegDetails'
    - type: object
      required: [reason, hung_up_by, cause, ended_at, duration_ms, talk_ms, hold_ms, estimated]
      properties:
        reason: {$ref: '#/components/schemas/HangupReason'}
        hung_up_by: {type: string, enum: [phone, application, switch]}
        cause: {$ref: '#/components/schemas/CauseCode'}
        cause_name: {$ref: '#/components/schemas/CauseName'}
        ended_at: {$ref: '#/components/schemas/Time'}
        duration_ms: {$ref: '#/components/schemas/Count'}
        talk_ms: {$ref: '#/components/schemas/Count'}
        hold_ms: {$ref: '#/components/schemas/Count'}
        estimated:
          type: boolean
          description: True if an undelivered signal may have changed a figure. A `bill.corrected` can then replace the record.
LegHangupEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: leg.hangup}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/LegHangupData'}
BillCorrectedData:
  description: The exact billing record, which replaces the estimate in a `leg.hangup` of the call `source_call_id`.
  allOf:
    - $ref: '#/components/schemas/LegHangupData'
    - type: object
      required: [source_call_id]
      properties:
        source_call_id: {$ref: '#/components/schemas/Name'}
BillCorrectedEvent:
  description: The only event of its `call_id`. A leg has at most one, after its `leg.hangup`.
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: bill.corrected}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/BillCorrectedData'}
PlaybackStartedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Playback'
PlaybackStartedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: playback.started}
        data: {$ref: '#/components/schemas/PlaybackStartedData'}
PlaybackFinishedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [playback_id, reason]
      properties:
        playback_id: {$ref: '#/components/schemas/Name'}
        leg_id: {$ref: '#/components/schemas/Name'}
        reason: {type: string, enum: [completed, stopped, joined, hangup, failed]}
PlaybackFinishedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: playback.finished}
        data: {$ref: '#/components/schemas/PlaybackFinishedData'}
GatherStartedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Gather'
GatherStartedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: gather.started}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/GatherStartedData'}
GatherFinishedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Gather'
    - type: object
      required: [reason]
      properties:
        reason: {type: string, enum: [max_digits, terminator, timeout, inter_digit_timeout, stopped, hangup]}
GatherFinishedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, enum: [gather.finished, masking.stopped]}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/GatherFinishedData'}
DtmfSentData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [digits]
      properties:
        digits: {type: string}
DtmfSentEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: dtmf.sent}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/DtmfSentData'}
DtmfReceivedData:
  description: '`digit` is `X` if it is masked. `gather_id` names the gather that the key counts toward.'
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [digit]
      properties:
        digit: {type: string, pattern: '^[0-9*#A-DX]$'}
        gather_id: {$ref: '#/components/schemas/Name'}
DtmfReceivedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: dtmf.received}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/DtmfReceivedData'}
SpeechTranscribedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - type: object
      required: [text]
      properties:
        text: {type: string}
SpeechTranscribedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, leg_id, data]
      properties:
        type: {type: string, const: speech.transcribed}
        leg_id: {$ref: '#/components/schemas/Name'}
        data: {$ref: '#/components/schemas/SpeechTranscribedData'}
RecordingStateData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Recording'
    - type: object
      properties:
        reason: {type: string, enum: [split, joined]}
RecordingStateEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, enum: [recording.started, recording.paused, recording.resumed]}
        data: {$ref: '#/components/schemas/RecordingStateData'}
RecordingStoppedData:
  allOf:
    - $ref: '#/components/schemas/EventData'
    - $ref: '#/components/schemas/Recording'
    - type: object
      required: [reason, duration_ms]
      properties:
        reason: {type: string, enum: [stopped, joined, hangup, failed]}
        duration_ms: {$ref: '#/components/schemas/Count'}
        estimated:
          type: boolean
          description: Present and true if a party was not known to be live until the end of `duration_ms`.
RecordingStoppedEvent:
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: recording.stopped}
        data: {$ref: '#/components/schemas/RecordingStoppedData'}
CallResynchronizedData:
  description: If the call is `live`, this also has the fields of `CallContext`, as they were after `last_sequence`.
  type: object
  required: [reason, live]
  properties:
    reason: {type: string, const: data_loss}
    live: {type: boolean}
    last_sequence: {$ref: '#/components/schemas/Sequence'}
  additionalProperties: true
CallResynchronizedEvent:
  description: A recovery has lost events of the call. This is the only event with `sequence` 0, and may repeat.
  allOf:
    - $ref: '#/components/schemas/EventFields'
    - type: object
      required: [type, data]
      properties:
        type: {type: string, const: call.resynchronized}
        data: {$ref: '#/components/schemas/CallResynchronizedData'}
CallEvent:
  description: A saved change to a call. Ignore fields and types that you do not know.
  oneOf:
    - $ref: '#/components/schemas/CallCreatedEvent'
    - $ref: '#/components/schemas/CallJoinedEvent'
    - $ref: '#/components/schemas/CallSplitEvent'
    - $ref: '#/components/schemas/CallEndedEvent'
    - $ref: '#/components/schemas/AttributesChangedEvent'
    - $ref: '#/components/schemas/CallEnqueuedEvent'
    - $ref: '#/components/schemas/CallDequeuedEvent'
    - $ref: '#/components/schemas/LegCreatedEvent'
    - $ref: '#/components/schemas/LegStateEvent'
    - $ref: '#/components/schemas/RoleChangedEvent'
    - $ref: '#/components/schemas/LegUpdatedEvent'
    - $ref: '#/components/schemas/FallbackEvent'
    - $ref: '#/components/schemas/CallResynchronizedEvent'
    - $ref: '#/components/schemas/LegHangupEvent'
    - $ref: '#/components/schemas/BillCorrectedEvent'
    - $ref: '#/components/schemas/PlaybackStartedEvent'
    - $ref: '#/components/schemas/PlaybackFinishedEvent'
    - $ref: '#/components/schemas/GatherStartedEvent'
    - $ref: '#/components/schemas/GatherFinishedEvent'
    - $ref: '#/components/schemas/DtmfSentEvent'
    - $ref: '#/components/schemas/DtmfReceivedEvent'
    - $ref: '#/components/schemas/SpeechTranscribedEvent'
    - $ref: '#/components/schemas/RecordingStateEvent'
    - $ref: '#/components/schemas/RecordingStoppedEvent'
CloudEvent:
  description: An event in the structured JSON format of CloudEvents 1.0. `sequence` is its zero-padded offset.
  type: object
  required: [specversion, id, source, type, subject, time, sequence, datacontenttype, data]
  properties:
    specversion: {type: string, const: '1.0'}
    id: {$ref: '#/components/schemas/Name'}
    source: {type: string, format: uri-reference}
    type: {type: string, pattern: '^io\.callswitch\.'}
    subject: {$ref: '#/components/schemas/Name'}
    time: {$ref: '#/components/schemas/Time'}
    sequence: {type: string, pattern: '^[0-9]{19}$'}
    datacontenttype: {type: string, const: application/json}
    data: {$ref: '#/components/schemas/CallEvent'}

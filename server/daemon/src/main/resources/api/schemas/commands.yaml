CommandFields:
  description: Every command needs `request_id` or an `Idempotency-Key` header. Its event repeats `user_data`.
  type: object
  properties:
    request_id: {type: string, minLength: 1, maxLength: 128}
    user_data: {type: string}
    follow_successors:
      description: >-
        Runs the command in the current call of its `leg_id`, or else in the newest successor of the addressed call.
        A creation and a fallback's command do not accept it.
      type: boolean
LegIdField:
  type: object
  required: [leg_id]
  properties:
    leg_id: {$ref: '#/components/schemas/Name'}
LegOptions:
  description: The options of a new leg. Legs on the trunk `manual` change only by commands and posted signals.
  type: object
  properties:
    from: {$ref: '#/components/schemas/Name'}
    agent_id: {$ref: '#/components/schemas/Name'}
    trunk: {$ref: '#/components/schemas/Name'}
    ring_timeout_ms: {$ref: '#/components/schemas/TimeoutMs'}
    keep_alone: {type: boolean, description: Keeps the leg when the other legs have left its call.}
    headers: {type: object, additionalProperties: {type: string}, description: Signaling headers for the leg's trunk. At most 4 KiB.}
    media: {type: string, description: An opaque media description that only trunks receive. At most 4 KiB.}
CreateCallCommand:
  description: Starts a call with one leg. A trunk reports an arrival with `incoming`.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - $ref: '#/components/schemas/LegOptions'
    - type: object
      required: [type, to]
      properties:
        type: {type: string, enum: [originate, incoming]}
        to: {$ref: '#/components/schemas/Name'}
        queue: {$ref: '#/components/schemas/Name'}
        attributes: {$ref: '#/components/schemas/Attributes'}
        interaction_id: {$ref: '#/components/schemas/Name'}
        max_duration_ms: {$ref: '#/components/schemas/TimeoutMs'}
        fallback: {$ref: '#/components/schemas/Fallback'}
        trunk_instance:
          description: With `incoming` only, the instance of the trunk that has the phone. A retry may name another, with no effect.
          type: string
          pattern: '^[0-9a-f]{16}$'
DialCommand:
  description: Adds an outbound leg to the call.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - $ref: '#/components/schemas/LegOptions'
    - type: object
      required: [type, to]
      properties:
        type: {type: string, const: dial}
        to: {$ref: '#/components/schemas/Name'}
LegArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, enum: [answer, hold, unhold, mute, unmute, stop_gather, leave_conference, park]}
LegCommand:
  description: Changes one leg's state, ends its gather or masking, or moves it to a call of its own.
  allOf:
    - $ref: '#/components/schemas/LegArguments'
    - $ref: '#/components/schemas/LegIdField'
HangupCommand:
  description: Ends one leg, or the whole call if `leg_id` is absent.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: hangup}
        leg_id: {$ref: '#/components/schemas/Name'}
        cause: {$ref: '#/components/schemas/Cause'}
PlayMediaCommand:
  description: Plays a recording to one leg, or to the whole call.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, media]
      properties:
        type: {type: string, const: play}
        loop: {type: boolean, description: Repeats the playback until it is stopped.}
        media: {type: string}
        leg_id: {$ref: '#/components/schemas/Name'}
PlayTextCommand:
  description: Speaks a text to one leg, or to the whole call.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, text]
      properties:
        type: {type: string, const: play}
        loop: {type: boolean, description: Repeats the playback until it is stopped.}
        text: {type: string}
        leg_id: {$ref: '#/components/schemas/Name'}
StopPlaybackCommand:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, playback_id]
      properties:
        type: {type: string, const: stop_playback}
        playback_id: {$ref: '#/components/schemas/Name'}
        leg_id: {$ref: '#/components/schemas/Name'}
GatherArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, max_digits]
      properties:
        type: {type: string, const: gather}
        max_digits: {type: integer, minimum: 1, maximum: 128}
        terminator: {$ref: '#/components/schemas/Digit'}
        timeout_ms: {$ref: '#/components/schemas/TimeoutMs'}
        inter_digit_timeout_ms: {$ref: '#/components/schemas/TimeoutMs'}
        sensitive: {type: boolean}
GatherCommand:
  description: Collects digits. Those of a `sensitive` gather are saved as `X`, also after its timeout.
  allOf:
    - $ref: '#/components/schemas/GatherArguments'
    - $ref: '#/components/schemas/LegIdField'
SendDtmfArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, digits]
      properties:
        type: {type: string, const: send_dtmf}
        digits: {type: string, pattern: '^[0-9*#A-D]{1,128}$'}
SendDtmfCommand:
  allOf:
    - $ref: '#/components/schemas/SendDtmfArguments'
    - $ref: '#/components/schemas/LegIdField'
RecordingCommand:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, enum: [start_recording, pause_recording, resume_recording, stop_recording]}
SetAttributesCommand:
  description: Merges attributes into the call. The value `null` removes a key.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, attributes]
      properties:
        type: {type: string, const: set_attributes}
        attributes: {$ref: '#/components/schemas/Attributes'}
EnqueueCommand:
  description: Starts a queue stay.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, queue]
      properties:
        type: {type: string, const: enqueue}
        queue: {$ref: '#/components/schemas/Name'}
DequeueCommand:
  description: Ends the queue stay, which must be in `queue` if that is given.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: dequeue}
        queue: {$ref: '#/components/schemas/Name'}
BridgeCommand:
  description: Joins two calls into a new one.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, other_call_id]
      properties:
        type: {type: string, const: bridge}
        other_call_id: {$ref: '#/components/schemas/Name'}
        keep_on_failure: {type: boolean}
AttendedTransferCommand:
  description: Joins a call with its consultation, and hangs up the agent's legs.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, other_call_id, drop_leg_ids]
      properties:
        type: {type: string, const: attended_transfer}
        other_call_id: {$ref: '#/components/schemas/Name'}
        drop_leg_ids: {$ref: '#/components/schemas/Names'}
        keep_on_failure: {type: boolean}
BlindTransferArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - $ref: '#/components/schemas/LegOptions'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: blind_transfer}
        to: {$ref: '#/components/schemas/Name'}
        queue: {$ref: '#/components/schemas/Name'}
        keep_on_failure: {type: boolean}
BlindTransferCommand:
  description: Moves a leg to a new call. It needs at least one of `to`, `agent_id` and `queue`.
  allOf:
    - $ref: '#/components/schemas/BlindTransferArguments'
    - $ref: '#/components/schemas/LegIdField'
ConferenceCommand:
  description: Joins two calls into a conference. `role` applies to the other call's legs.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, other_call_id]
      properties:
        type: {type: string, const: conference}
        other_call_id: {$ref: '#/components/schemas/Name'}
        role: {$ref: '#/components/schemas/ConferenceRole'}
Fallback:
  description: The commands that a call runs once it has had no command for `after_ms`, unless two parties are connected. At most 4 KiB.
  type: object
  required: [after_ms, commands]
  properties:
    after_ms: {$ref: '#/components/schemas/TimeoutMs'}
    commands: {type: array, minItems: 1, maxItems: 8, items: {$ref: '#/components/schemas/FallbackCommand'}}
FallbackCommand:
  description: It has no `request_id` and no `leg_id`. It applies to the customer's leg, or to the whole call.
  oneOf:
    - $ref: '#/components/schemas/FallbackLegCommand'
    - $ref: '#/components/schemas/FallbackTransferCommand'
    - $ref: '#/components/schemas/DialCommand'
    - $ref: '#/components/schemas/HangupCommand'
    - $ref: '#/components/schemas/PlayMediaCommand'
    - $ref: '#/components/schemas/PlayTextCommand'
    - $ref: '#/components/schemas/SetAttributesCommand'
    - $ref: '#/components/schemas/EnqueueCommand'
FallbackLegCommand:
  type: object
  required: [type]
  properties:
    type: {type: string, enum: [answer, unhold]}
    user_data: {type: string}
FallbackTransferCommand:
  allOf:
    - $ref: '#/components/schemas/LegOptions'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: blind_transfer}
        user_data: {type: string}
        to: {$ref: '#/components/schemas/Name'}
        queue: {$ref: '#/components/schemas/Name'}
        keep_on_failure: {type: boolean}
SetFallbackCommand:
  description: Without `fallback`, it removes that of the call.
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: set_fallback}
        fallback: {$ref: '#/components/schemas/Fallback'}
SetRoleArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, role]
      properties:
        type: {type: string, const: set_role}
        role: {$ref: '#/components/schemas/ConferenceRole'}
SetRoleCommand:
  allOf:
    - $ref: '#/components/schemas/SetRoleArguments'
    - $ref: '#/components/schemas/LegIdField'
UpdateLegArguments:
  allOf:
    - $ref: '#/components/schemas/CommandFields'
    - type: object
      required: [type, keep_alone]
      properties:
        type: {type: string, const: update_leg}
        keep_alone: {type: boolean}
UpdateLegCommand:
  description: Sets whether the leg stays when the other legs have left its call.
  allOf:
    - $ref: '#/components/schemas/UpdateLegArguments'
    - $ref: '#/components/schemas/LegIdField'
Command:
  description: A command for an existing call. An unknown field is an error.
  oneOf:
    - $ref: '#/components/schemas/DialCommand'
    - $ref: '#/components/schemas/LegCommand'
    - $ref: '#/components/schemas/HangupCommand'
    - $ref: '#/components/schemas/PlayMediaCommand'
    - $ref: '#/components/schemas/PlayTextCommand'
    - $ref: '#/components/schemas/StopPlaybackCommand'
    - $ref: '#/components/schemas/GatherCommand'
    - $ref: '#/components/schemas/SendDtmfCommand'
    - $ref: '#/components/schemas/RecordingCommand'
    - $ref: '#/components/schemas/SetAttributesCommand'
    - $ref: '#/components/schemas/EnqueueCommand'
    - $ref: '#/components/schemas/DequeueCommand'
    - $ref: '#/components/schemas/BridgeCommand'
    - $ref: '#/components/schemas/AttendedTransferCommand'
    - $ref: '#/components/schemas/BlindTransferCommand'
    - $ref: '#/components/schemas/ConferenceCommand'
    - $ref: '#/components/schemas/SetRoleCommand'
    - $ref: '#/components/schemas/SetFallbackCommand'
    - $ref: '#/components/schemas/UpdateLegCommand'
CommandToLeg:
  description: A command for the current call of a leg. It needs no `leg_id`, and `hangup` and `play` apply to that leg alone.
  oneOf:
    - $ref: '#/components/schemas/DialCommand'
    - $ref: '#/components/schemas/LegArguments'
    - $ref: '#/components/schemas/HangupCommand'
    - $ref: '#/components/schemas/PlayMediaCommand'
    - $ref: '#/components/schemas/PlayTextCommand'
    - $ref: '#/components/schemas/StopPlaybackCommand'
    - $ref: '#/components/schemas/GatherArguments'
    - $ref: '#/components/schemas/SendDtmfArguments'
    - $ref: '#/components/schemas/RecordingCommand'
    - $ref: '#/components/schemas/SetAttributesCommand'
    - $ref: '#/components/schemas/EnqueueCommand'
    - $ref: '#/components/schemas/DequeueCommand'
    - $ref: '#/components/schemas/BridgeCommand'
    - $ref: '#/components/schemas/AttendedTransferCommand'
    - $ref: '#/components/schemas/BlindTransferArguments'
    - $ref: '#/components/schemas/ConferenceCommand'
    - $ref: '#/components/schemas/SetRoleArguments'
    - $ref: '#/components/schemas/SetFallbackCommand'
    - $ref: '#/components/schemas/UpdateLegArguments'
CommandResult:
  description: Names the saved result event, and what the command created.
  type: object
  required: [request_id, call_id, sequence]
  properties:
    request_id: {$ref: '#/components/schemas/Name'}
    call_id: {$ref: '#/components/schemas/Name'}
    sequence: {$ref: '#/components/schemas/Sequence'}
    leg_id: {$ref: '#/components/schemas/Name'}
    playback_id: {$ref: '#/components/schemas/Name'}
    gather_id: {$ref: '#/components/schemas/Name'}
    recording_id: {$ref: '#/components/schemas/Name'}
    conference_id: {$ref: '#/components/schemas/Name'}
    successors: {$ref: '#/components/schemas/Names'}
CreateCallResult:
  description: Names the new call and its leg.
  type: object
  required: [request_id, call_id, sequence, leg_id]
  properties:
    request_id: {$ref: '#/components/schemas/Name'}
    call_id: {$ref: '#/components/schemas/Name'}
    sequence: {$ref: '#/components/schemas/Sequence'}
    leg_id: {$ref: '#/components/schemas/Name'}
SignalFields:
  description: >-
    Each leg's `signal_sequence` starts at 1 and has no gap. `sequence` is the latest event of the addressed call that the phone had received when
    the signal began. On a leg that has ever been masked, keys and speech without it are saved as `X`.
  type: object
  required: [leg_id, signal_sequence]
  properties:
    leg_id: {$ref: '#/components/schemas/Name'}
    signal_sequence: {$ref: '#/components/schemas/Sequence'}
    sequence: {$ref: '#/components/schemas/Sequence'}
    occurred_at: {$ref: '#/components/schemas/Time'}
    user_data: {type: string}
LegSignal:
  allOf:
    - $ref: '#/components/schemas/SignalFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, enum: [ringing, answer, hold, unhold]}
DtmfSignal:
  allOf:
    - $ref: '#/components/schemas/SignalFields'
    - type: object
      required: [type, digit]
      properties:
        type: {type: string, const: dtmf}
        digit: {$ref: '#/components/schemas/Digit'}
SpeechSignal:
  allOf:
    - $ref: '#/components/schemas/SignalFields'
    - type: object
      required: [type, text]
      properties:
        type: {type: string, const: speech}
        text: {type: string}
PlaybackFinishedSignal:
  allOf:
    - $ref: '#/components/schemas/SignalFields'
    - type: object
      required: [type, playback_id]
      properties:
        type: {type: string, const: playback_finished}
        playback_id: {$ref: '#/components/schemas/Name'}
HangupSignal:
  allOf:
    - $ref: '#/components/schemas/SignalFields'
    - type: object
      required: [type]
      properties:
        type: {type: string, const: hangup}
        cause: {$ref: '#/components/schemas/Cause'}
Signal:
  description: A trunk's report of what a phone did.
  oneOf:
    - $ref: '#/components/schemas/LegSignal'
    - $ref: '#/components/schemas/DtmfSignal'
    - $ref: '#/components/schemas/SpeechSignal'
    - $ref: '#/components/schemas/PlaybackFinishedSignal'
    - $ref: '#/components/schemas/HangupSignal'
SignalResult:
  type: object
  required: [leg_id, signal_sequence]
  properties:
    leg_id: {$ref: '#/components/schemas/Name'}
    signal_sequence: {$ref: '#/components/schemas/Sequence'}
MessageId: {type: [string, number], description: Matches a WebSocket reply to its request.}
CreateCallMessage:
  type: object
  required: [id, command]
  properties:
    id: {$ref: '#/components/schemas/MessageId'}
    command: {$ref: '#/components/schemas/CreateCallCommand'}
CommandMessage:
  type: object
  required: [id, call_id, command]
  properties:
    id: {$ref: '#/components/schemas/MessageId'}
    call_id: {$ref: '#/components/schemas/Name'}
    command: {$ref: '#/components/schemas/Command'}
LegCommandMessage:
  type: object
  required: [id, leg_id, command]
  properties:
    id: {$ref: '#/components/schemas/MessageId'}
    leg_id: {$ref: '#/components/schemas/Name'}
    command: {$ref: '#/components/schemas/CommandToLeg'}
SignalMessage:
  type: object
  required: [id, call_id, signal]
  properties:
    id: {$ref: '#/components/schemas/MessageId'}
    call_id: {$ref: '#/components/schemas/Name'}
    signal: {$ref: '#/components/schemas/Signal'}
ReplyMessage:
  description: Has the status and body of the HTTP response. `id` is null if the request had no readable id.
  type: object
  required: [id, status, body]
  properties:
    id: {type: [string, number, 'null']}
    status: {type: integer}
    body: {$ref: '#/components/schemas/ReplyBody'}
ReplyBody:
  description: A result if the status is 200, and otherwise a problem.
  oneOf:
    - $ref: '#/components/schemas/CommandResult'
    - $ref: '#/components/schemas/SignalResult'
    - $ref: '#/components/schemas/Problem'

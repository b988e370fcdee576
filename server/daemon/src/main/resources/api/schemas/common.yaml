Name: {type: string, minLength: 1, maxLength: 256}
Names: {type: array, items: {$ref: '#/components/schemas/Name'}}
Time: {type: string, format: date-time}
Count: {type: integer, format: int64, minimum: 0}
Sequence: {type: integer, format: int64, minimum: 1}
Offset: {type: integer, format: int64, minimum: 0, description: A position among all events. It is below 2^53.}
TimeoutMs: {type: integer, minimum: 1, maximum: 604800000}
Attributes: {type: object, additionalProperties: true, description: 'Any JSON values, up to 32 KiB a call.'}
ConferenceRole: {type: string, enum: [participant, monitor, whisper, barge]}
CauseCode: {type: integer, minimum: 1, maximum: 127, description: A Q.850 cause.}
CauseName:
  type: string
  enum: [unallocated_number, normal_clearing, user_busy, no_user_response, no_answer, call_rejected,
    destination_out_of_order, normal_unspecified, congestion, network_out_of_order, temporary_failure,
    recovery_on_timer_expiry]
Cause:
  oneOf: [{$ref: '#/components/schemas/CauseCode'}, {$ref: '#/components/schemas/CauseName'}]
Problem:
  description: An RFC 9457 problem document.
  type: object
  required: [type, title, status, detail, code, outcome]
  properties:
    type: {type: string}
    title: {type: string}
    status: {type: integer}
    detail: {type: string}
    code: {$ref: '#/components/schemas/ErrorCode'}
    outcome: {$ref: '#/components/schemas/Outcome'}
    call_id: {type: string, description: 'The call that has ended or is superseded. In a join it may be `other_call_id`.'}
    successors: {$ref: '#/components/schemas/Names'}
    retry_after_ms: {type: integer, description: 'The whole cluster is overloaded, so wait this long before a retry on any node.'}
    offset_lost: {type: boolean, description: 'With `cursor_expired` for a stream or an acknowledgment: the cause is not retention, but the offset is of another cluster or of events that a restore or recovery has lost.'}
ErrorCode:
  type: string
  enum: [invalid_request, unauthorized, forbidden, not_found, call_not_found, subscription_not_found, partition_not_found,
    node_not_found, trunk_not_found, tenant_not_found, method_not_allowed, request_timeout, invalid_state, call_ended, call_superseded,
    cursor_conflict, consumer_superseded, subscription_conflict, request_expired, cursor_expired,
    request_too_large, request_id_conflict, overloaded, call_offline, unavailable, outcome_unknown]
Outcome:
  description: >-
    `rejected`: final, with no effect. `refused`: this attempt had no effect; retry with the same request id.
    `unknown`: it may have taken effect; retry with the same request id. `expired`: the outcome is no longer stored.
  type: string
  enum: [rejected, refused, unknown, expired]
Digit: {type: string, pattern: '^[0-9*#A-D]$'}

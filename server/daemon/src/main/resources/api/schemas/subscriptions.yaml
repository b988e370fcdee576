Filter:
  description: An event must match one value of every field that is not empty.
  type: object
  properties:
    types: {$ref: '#/components/schemas/Names'}
    agent_ids: {$ref: '#/components/schemas/Names'}
    queues: {$ref: '#/components/schemas/Names'}
    call_ids: {$ref: '#/components/schemas/Names'}
    interaction_ids: {$ref: '#/components/schemas/Names'}
StartPosition: {type: string, enum: [latest, earliest]}
SubscriptionDefinition:
  description: '`start` defaults to `latest`.'
  type: object
  properties:
    filter: {$ref: '#/components/schemas/Filter'}
    start: {$ref: '#/components/schemas/StartPosition'}
    partitions: {type: integer, minimum: 1, maximum: 64, default: 1, description: A call's partition is its shard modulo this number.}
    order: {$ref: '#/components/schemas/Order'}
SubscriptionChange:
  description: An absent property keeps its value. `filter` replaces the whole filter.
  type: object
  minProperties: 1
  properties:
    filter: {$ref: '#/components/schemas/Filter'}
    partitions: {type: integer, minimum: 1, maximum: 64}
    order: {$ref: '#/components/schemas/Order'}
PendingChange:
  description: The definition for the events after `after_offset`. It becomes active once every partition has acknowledged that offset.
  type: object
  required: [after_offset, filter, partitions, order]
  properties:
    after_offset: {$ref: '#/components/schemas/Offset'}
    filter: {$ref: '#/components/schemas/Filter'}
    partitions: {type: integer, minimum: 1}
    order: {$ref: '#/components/schemas/Order'}
Order:
  description: With `causal`, an event waits until its ancestors in other partitions are acknowledged. With `call`, it never waits.
  type: string
  enum: [causal, call]
  default: causal
PartitionState:
  description: >-
    The state of one partition, or the summary of several. `acked_offset` is the cursor, or the lowest one. `lag_events` counts
    every offset after it, matching or not. A summary has no `partition`, and none of the properties from `gateway` on.
  type: object
  required: [consumer_epoch, acked_offset, acked_above_cursor, lag_events, lag_seconds, connected, blocked]
  properties:
    partition: {$ref: '#/components/schemas/Count'}
    consumer_epoch: {$ref: '#/components/schemas/Count'}
    acked_offset: {$ref: '#/components/schemas/Offset'}
    acked_above_cursor: {$ref: '#/components/schemas/Count'}
    lag_events: {$ref: '#/components/schemas/Count'}
    lag_seconds: {type: number, minimum: 0}
    connected: {type: boolean, description: Whether every partition has a connected consumer.}
    blocked: {type: boolean, description: Whether a consumer's socket is full because the consumer reads too slowly.}
    stalled: {type: boolean, description: 'Whether a consumer has had the event after its cursor for 5 to 10 s without acknowledging it, as when its handler hangs.'}
    last_ack_time: {$ref: '#/components/schemas/Time'}
    gateway: {type: string, description: The node id of the consumer's gateway.}
    client_address: {type: string}
    instance_id: {type: string}
    release_requested: {type: boolean, description: Present if the consumer should release the partition to another instance.}
    awaited_partition: {type: integer, minimum: 0, description: The partition whose acknowledgment the next event waits for.}
Subscription:
  description: The response to an acknowledgment or a seek that names a `partition` has the state of that partition only.
  allOf:
    - $ref: '#/components/schemas/PartitionState'
    - type: object
      required: [name, application, filter, partitions, order, expired]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        application: {$ref: '#/components/schemas/Name'}
        tenant: {type: string, description: 'Absent for the tenant `default`, and `*` if the subscription has the events of all.'}
        filter: {$ref: '#/components/schemas/Filter'}
        partitions: {type: integer, minimum: 1}
        order: {$ref: '#/components/schemas/Order'}
        pending_change: {$ref: '#/components/schemas/PendingChange'}
        shared: {type: boolean, description: Present if the subscription has or had several partitions.}
        expired: {type: boolean}
        partition_states:
          description: Present if there are several partitions.
          type: array
          items: {$ref: '#/components/schemas/PartitionState'}
SubscriptionPage:
  type: object
  required: [subscriptions, has_more]
  properties:
    subscriptions: {type: array, items: {$ref: '#/components/schemas/Subscription'}}
    has_more: {type: boolean}
    next_after: {$ref: '#/components/schemas/Name'}
    match_count: {type: integer, minimum: 0, description: 'With `search`: how many subscriptions match.'}
SeekPartition: {type: integer, minimum: 0, description: The only partition to move. The default is all.}
OffsetSeek:
  type: object
  required: [offset]
  properties:
    offset: {$ref: '#/components/schemas/Offset'}
    partition: {$ref: '#/components/schemas/SeekPartition'}
BoundarySeek:
  type: object
  required: [start]
  properties:
    start: {$ref: '#/components/schemas/StartPosition'}
    partition: {$ref: '#/components/schemas/SeekPartition'}
TimeSeek:
  description: Moves the cursor to just before the first event after `time`.
  type: object
  required: [time]
  properties:
    time: {$ref: '#/components/schemas/Time'}
    partition: {$ref: '#/components/schemas/SeekPartition'}
Seek:
  description: The new cursor.
  oneOf:
    - $ref: '#/components/schemas/OffsetSeek'
    - $ref: '#/components/schemas/BoundarySeek'
    - $ref: '#/components/schemas/TimeSeek'
AcknowledgmentFields:
  type: object
  required: [consumer_epoch]
  properties:
    type: {type: string, const: ack}
    partition: {type: integer, minimum: 0, description: 'Required if the subscription has several, except on the WebSocket of a stream.'}
    consumer_epoch: {$ref: '#/components/schemas/Count'}
OffsetAcknowledgment:
  description: Acknowledges every event up to `offset`.
  allOf:
    - $ref: '#/components/schemas/AcknowledgmentFields'
    - type: object
      required: [offset]
      properties:
        offset: {$ref: '#/components/schemas/Offset'}
        unmatched_event_count: {$ref: '#/components/schemas/UnmatchedEventCount'}
CallsAcknowledgment:
  description: Acknowledges each named call's events up to a sequence.
  allOf:
    - $ref: '#/components/schemas/AcknowledgmentFields'
    - type: object
      required: [calls]
      properties:
        calls: {type: object, additionalProperties: {$ref: '#/components/schemas/Count'}}
Acknowledgment:
  description: An acknowledged event is never sent again.
  oneOf:
    - $ref: '#/components/schemas/OffsetAcknowledgment'
    - $ref: '#/components/schemas/CallsAcknowledgment'
ReadyMessage:
  description: The start of a stream, which only `standby` may precede. `consumer_epoch` is 0 on `/v1/events`.
  type: object
  required: [type, consumer_epoch, after_offset]
  properties:
    type: {type: string, const: ready}
    consumer_epoch: {$ref: '#/components/schemas/Count'}
    after_offset: {$ref: '#/components/schemas/Offset'}
    gateway_url: {type: string, description: 'The URL of the gateway itself, if the `Host` header names it. A client that used it needs no short timeouts.'}
HeartbeatMessage:
  description: Every matching event up to `scanned_offset` has been sent.
  type: object
  required: [type, scanned_offset]
  properties:
    type: {type: string, const: heartbeat}
    scanned_offset: {$ref: '#/components/schemas/Offset'}
    unmatched_event_count: {$ref: '#/components/schemas/UnmatchedEventCount'}
UnmatchedEventCount:
  description: >-
    The number of consecutive events through the offset that do not match the subscription. Repeat a heartbeat's in the acknowledgment of its
    offset, so that a stored offset before those events stays valid once they have expired.
  type: integer
  minimum: 0
StandbyMessage:
  description: Another consumer holds the partition. This message repeats in place of heartbeats until `ready`.
  type: object
  required: [type]
  properties:
    type: {type: string, const: standby}
AckRequestMessage:
  description: Another partition or a pending change waits. Acknowledge the events up to `through_offset` as soon as they are processed.
  type: object
  required: [type, through_offset]
  properties:
    type: {type: string, const: ack_request}
    through_offset: {$ref: '#/components/schemas/Offset'}
    call_ids:
      description: 'Only with `Callswitch-Barriers: client`. The awaited calls, whose events have all been sent. Acknowledge each by call as soon as it is processed.'
      type: array
      items: {type: string}
BarriersMessage:
  description: >-
    Only with `Callswitch-Barriers: client`. Start no event of `call_ids` until a later message of this type omits its call. A message
    frees no call whose first waiting event is after `complete_offset`, which is not an offset to resume after.
  type: object
  required: [type, call_ids, complete_offset]
  properties:
    type: {type: string, const: barriers}
    call_ids: {type: array, items: {type: string}}
    complete_offset: {$ref: '#/components/schemas/Offset'}
ReleaseRequestMessage:
  description: Only with `balance=true`. Finish the running work, acknowledge it, disconnect, and connect again with `standby=true`.
  type: object
  required: [type]
  properties:
    type: {type: string, const: release_request}
ClosingMessage:
  description: The gateway ends the stream. Reconnect, unless `code` is `cursor_expired`. After `unauthorized`, use a new token or ticket.
  type: object
  required: [type, code, reason, retry_ms]
  properties:
    type: {type: string, const: closing}
    code: {$ref: '#/components/schemas/ErrorCode'}
    reason: {type: string}
    retry_ms: {$ref: '#/components/schemas/Count'}
    gateway_url: {type: string, description: 'A gateway with less load. Reconnect to it at once, if it is one of your URLs.'}
SupersededMessage:
  description: This connection has lost the subscription. Do not reconnect.
  type: object
  required: [type, reason]
  properties:
    type: {type: string, const: superseded}
    reason: {type: string, enum: [connect, seek, delete]}
AckedMessage:
  description: WebSocket only. An acknowledgment is saved.
  type: object
  required: [type, acked_offset]
  properties:
    type: {type: string, const: acked}
    acked_offset: {$ref: '#/components/schemas/Offset'}
ErrorMessage:
  description: WebSocket only. An acknowledgment failed, and the stream continues.
  type: object
  required: [type, status, code, detail]
  properties:
    type: {type: string, const: error}
    status: {type: integer}
    code: {$ref: '#/components/schemas/ErrorCode'}
    detail: {type: string}
ControlMessage:
  description: A message of a stream that is not an event. It never has `offset`.
  oneOf:
    - $ref: '#/components/schemas/ReadyMessage'
    - $ref: '#/components/schemas/HeartbeatMessage'
    - $ref: '#/components/schemas/StandbyMessage'
    - $ref: '#/components/schemas/AckRequestMessage'
    - $ref: '#/components/schemas/BarriersMessage'
    - $ref: '#/components/schemas/ReleaseRequestMessage'
    - $ref: '#/components/schemas/ClosingMessage'
    - $ref: '#/components/schemas/SupersededMessage'
    - $ref: '#/components/schemas/AckedMessage'
    - $ref: '#/components/schemas/ErrorMessage'
AnyTicketRequest:
  oneOf: [{$ref: '#/components/schemas/TicketRequest'}, {$ref: '#/components/schemas/CommandTicketRequest'}]
TicketRequest:
  description: '`path` is a percent-encoded path and query, such as `/v1/events?agent_ids=a17`, of an operation that accepts a `ticket`. It needs the `events` scope.'
  type: object
  required: [path]
  properties:
    path: {type: string}
    ttl_seconds: {type: integer, minimum: 1, maximum: 3600, default: 300}
CommandTicketRequest:
  description: Allows `commands` on the calls in which `agent_id` has a leg. It needs the `commands` scope.
  type: object
  required: [agent_id, commands]
  properties:
    agent_id: {$ref: '#/components/schemas/Name'}
    commands:
      description: Types of `Command`, other than `set_fallback`.
      type: array
      minItems: 1
      items: {type: string}
    ttl_seconds: {type: integer, minimum: 1, maximum: 3600, default: 300}
Ticket:
  description: '`path` includes the ticket, so a browser can get it from any gateway with no token. For a command ticket, it is that of the command socket.'
  type: object
  required: [ticket, path, expires_at]
  properties:
    ticket: {type: string}
    path: {type: string}
    expires_at: {$ref: '#/components/schemas/Time'}

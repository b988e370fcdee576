# The server adds the files of schemas/ as components.schemas.
asyncapi: 3.0.0
info:
  title: callswitch
  version: '1'
  description: >-
    Event streams and pipelined commands. Each message is one WebSocket text frame, or the data of one server-sent event.
    In server-sent events, an event is unnamed and its id is its offset, while a control message is named after its
    `type`. `/openapi.json` describes the query parameters and the errors of a connection request.
    With `compression=zstd`, an event stream is a sequence of Zstandard frames of server-sent events. A WebSocket then
    sends whole frames in binary messages, in which every `data:` line is one message.
defaultContentType: application/json
servers:
  webSocket:
    description: WebSocket. A cluster with TLS uses wss.
    host: '{gateway}'
    protocol: ws
    variables:
      gateway: {$ref: '#/components/serverVariables/gateway'}
    security:
      - $ref: '#/components/securitySchemes/token'
      - $ref: '#/components/securitySchemes/ticket'
  serverSentEvents:
    description: Server-sent events. A cluster with TLS uses https.
    host: '{gateway}'
    protocol: http
    variables:
      gateway: {$ref: '#/components/serverVariables/gateway'}
    security:
      - $ref: '#/components/securitySchemes/token'
      - $ref: '#/components/securitySchemes/ticket'
channels:
  events:
    address: /v1/events
    description: Events with no stored cursor.
    messages:
      event: {$ref: '#/components/messages/event'}
      cloudEvent: {$ref: '#/components/messages/cloudEvent'}
      ready: {$ref: '#/components/messages/ready'}
      heartbeat: {$ref: '#/components/messages/heartbeat'}
      closing: {$ref: '#/components/messages/closing'}
      error: {$ref: '#/components/messages/error'}
  subscription:
    address: /v1/subscriptions/{name}/events
    description: One partition's events after its stored cursor, for one consumer at a time.
    parameters:
      name: {description: The subscription's name.}
    messages:
      event: {$ref: '#/components/messages/event'}
      cloudEvent: {$ref: '#/components/messages/cloudEvent'}
      ready: {$ref: '#/components/messages/ready'}
      heartbeat: {$ref: '#/components/messages/heartbeat'}
      closing: {$ref: '#/components/messages/closing'}
      error: {$ref: '#/components/messages/error'}
      superseded: {$ref: '#/components/messages/superseded'}
      standby: {$ref: '#/components/messages/standby'}
      ackRequest: {$ref: '#/components/messages/ackRequest'}
      barriers: {$ref: '#/components/messages/barriers'}
      releaseRequest: {$ref: '#/components/messages/releaseRequest'}
      acked: {$ref: '#/components/messages/acked'}
      acknowledgment: {$ref: '#/components/messages/acknowledgment'}
  commands:
    address: /v1/commands
    description: Commands and signals, on any node. Replies come in any order.
    servers:
      - $ref: '#/servers/webSocket'
    messages:
      createCall: {$ref: '#/components/messages/createCall'}
      command: {$ref: '#/components/messages/command'}
      legCommand: {$ref: '#/components/messages/legCommand'}
      signal: {$ref: '#/components/messages/signal'}
      reply: {$ref: '#/components/messages/reply'}
operations:
  sendEvents:
    action: send
    summary: A gateway sends the matching events in offset order.
    channel: {$ref: '#/channels/events'}
    messages:
      - $ref: '#/channels/events/messages/event'
      - $ref: '#/channels/events/messages/cloudEvent'
      - $ref: '#/channels/events/messages/ready'
      - $ref: '#/channels/events/messages/heartbeat'
      - $ref: '#/channels/events/messages/closing'
      - $ref: '#/channels/events/messages/error'
  sendSubscriptionEvents:
    action: send
    summary: A gateway sends the unacknowledged matching events in offset order.
    channel: {$ref: '#/channels/subscription'}
    messages:
      - $ref: '#/channels/subscription/messages/event'
      - $ref: '#/channels/subscription/messages/cloudEvent'
      - $ref: '#/channels/subscription/messages/ready'
      - $ref: '#/channels/subscription/messages/heartbeat'
      - $ref: '#/channels/subscription/messages/closing'
      - $ref: '#/channels/subscription/messages/superseded'
      - $ref: '#/channels/subscription/messages/standby'
      - $ref: '#/channels/subscription/messages/ackRequest'
      - $ref: '#/channels/subscription/messages/barriers'
      - $ref: '#/channels/subscription/messages/releaseRequest'
  receiveAcknowledgment:
    action: receive
    summary: A gateway saves an acknowledgment that arrives on a WebSocket.
    channel: {$ref: '#/channels/subscription'}
    messages:
      - $ref: '#/channels/subscription/messages/acknowledgment'
    reply:
      channel: {$ref: '#/channels/subscription'}
      messages:
        - $ref: '#/channels/subscription/messages/acked'
        - $ref: '#/channels/subscription/messages/error'
  receiveCommand:
    action: receive
    summary: A node forwards a command or signal to the call's owner.
    channel: {$ref: '#/channels/commands'}
    messages:
      - $ref: '#/channels/commands/messages/createCall'
      - $ref: '#/channels/commands/messages/command'
      - $ref: '#/channels/commands/messages/legCommand'
      - $ref: '#/channels/commands/messages/signal'
    reply:
      channel: {$ref: '#/channels/commands'}
      messages:
        - $ref: '#/channels/commands/messages/reply'
components:
  serverVariables:
    gateway: {description: A gateway's host and port., default: '127.0.0.1:7407'}
  securitySchemes:
    token: {type: http, scheme: bearer}
    ticket: {type: httpApiKey, in: query, name: ticket, description: "A read ticket for a stream, or a command ticket for the command socket."}
  messages:
    event:
      payload: {$ref: '#/components/schemas/CallEvent'}
    cloudEvent:
      summary: Replaces `event` with the query parameter `format=cloudevents`.
      payload: {$ref: '#/components/schemas/CloudEvent'}
    ready:
      payload: {$ref: '#/components/schemas/ReadyMessage'}
    heartbeat:
      payload: {$ref: '#/components/schemas/HeartbeatMessage'}
    closing:
      payload: {$ref: '#/components/schemas/ClosingMessage'}
    superseded:
      payload: {$ref: '#/components/schemas/SupersededMessage'}
    standby:
      payload: {$ref: '#/components/schemas/StandbyMessage'}
    ackRequest:
      payload: {$ref: '#/components/schemas/AckRequestMessage'}
    barriers:
      payload: {$ref: '#/components/schemas/BarriersMessage'}
    releaseRequest:
      payload: {$ref: '#/components/schemas/ReleaseRequestMessage'}
    acked:
      payload: {$ref: '#/components/schemas/AckedMessage'}
    error:
      payload: {$ref: '#/components/schemas/ErrorMessage'}
    acknowledgment:
      payload: {$ref: '#/components/schemas/Acknowledgment'}
    createCall:
      payload: {$ref: '#/components/schemas/CreateCallMessage'}
      correlationId: {location: '$message.payload#/id'}
    command:
      payload: {$ref: '#/components/schemas/CommandMessage'}
      correlationId: {location: '$message.payload#/id'}
    legCommand:
      payload: {$ref: '#/components/schemas/LegCommandMessage'}
      correlationId: {location: '$message.payload#/id'}
    signal:
      payload: {$ref: '#/components/schemas/SignalMessage'}
      correlationId: {location: '$message.payload#/id'}
    reply:
      payload: {$ref: '#/components/schemas/ReplyMessage'}
      correlationId: {location: '$message.payload#/id'}

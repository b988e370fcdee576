# The server adds the files of schemas/ as components.schemas.
openapi: 3.1.0
info:
  title: callswitch
  version: '1'
  description: >-
    Controls calls and delivers their events exactly once, in causal order. Only gateways serve the operations tagged
    `events` and `subscriptions`. `/asyncapi.json` describes the messages of streams and WebSockets. A token reaches
    only its tenant's calls, events and subscriptions. One with the scope `admin` or the tenant `*` acts as another tenant,
    or as all, if the request has the query parameter `tenant` or the header `Callswitch-Tenant`.
servers:
  - url: /
tags:
  - {name: calls, description: Commands and signals. Any node forwards them to the call's owner.}
  - {name: events, description: Events with no stored cursor.}
  - {name: subscriptions, description: Events with a cursor that the cluster stores.}
  - {name: administration, description: "Nodes, settings, tenants and tokens."}
  - {name: node, description: One node's health and API descriptions.}
paths:
  /v1/calls:
    get:
      operationId: findCalls
      summary: Search the retained calls, live or closed
      tags: [events]
      security: [{token: [events]}, {ticket: []}]
      parameters:
        - name: number
          in: query
          description: Any number of the call or of its legs. Punctuation is ignored, and either number may lack its country code or area code.
          schema: {$ref: '#/components/schemas/Name'}
        - {name: agent_id, in: query, schema: {$ref: '#/components/schemas/Name'}}
        - {name: queue, in: query, schema: {$ref: '#/components/schemas/Name'}}
        - {name: interaction_id, in: query, schema: {$ref: '#/components/schemas/Name'}}
        - name: from_time
          in: query
          description: Only calls that started at or after this time.
          schema: {$ref: '#/components/schemas/Time'}
        - name: to_time
          in: query
          description: Only calls that started before this time.
          schema: {$ref: '#/components/schemas/Time'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: '#/components/parameters/after'
      responses:
        '200':
          description: One page of calls, newest first. It may be short although `has_more` is true.
          content: {application/json: {schema: {$ref: '#/components/schemas/CallPage'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: createCall
      summary: Start a call
      description: The type `originate` needs the scope `commands`, and `incoming` needs `trunk`.
      tags: [calls]
      security: [{token: [commands]}, {token: [trunk]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CreateCallCommand'}}}
      responses:
        '200':
          description: The call is saved. A retry returns the same response.
          content: {application/json: {schema: {$ref: '#/components/schemas/CreateCallResult'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/calls/{call_id}:
    parameters:
      - $ref: '#/components/parameters/call_id'
    get:
      operationId: getCall
      summary: Read a call
      tags: [calls]
      security: [{token: [events]}, {token: [commands]}, {token: [trunk]}, {token: [admin]}, {ticket: []}]
      responses:
        '200':
          description: The current state of the call.
          content: {application/json: {schema: {$ref: '#/components/schemas/Call'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/calls/{call_id}/commands:
    parameters:
      - $ref: '#/components/parameters/call_id'
    post:
      operationId: sendCommand
      summary: Send a command
      tags: [calls]
      security: [{token: [commands]}, {commandTicket: []}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Command'}}}
      responses:
        '200':
          description: The result event is saved. A retry returns the same response.
          content: {application/json: {schema: {$ref: '#/components/schemas/CommandResult'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/legs/{leg_id}/commands:
    parameters:
      - {name: leg_id, in: path, required: true, description: A leg id., schema: {$ref: '#/components/schemas/Name'}}
    post:
      operationId: sendLegCommand
      summary: Send a command to a leg's current call
      tags: [calls]
      security: [{token: [commands]}, {commandTicket: []}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CommandToLeg'}}}
      responses:
        '200':
          description: The result event is saved. A retry returns the same response, wherever the leg has moved.
          content: {application/json: {schema: {$ref: '#/components/schemas/CommandResult'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/calls/{call_id}/signals:
    parameters:
      - $ref: '#/components/parameters/call_id'
    post:
      operationId: sendSignal
      summary: Report a phone's signal
      tags: [calls]
      security: [{token: [trunk]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Signal'}}}
      responses:
        '200':
          description: The signal is saved, now or earlier.
          content: {application/json: {schema: {$ref: '#/components/schemas/SignalResult'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/commands:
    get:
      operationId: openCommandSocket
      summary: Pipeline commands and signals over a WebSocket
      tags: [calls]
      security: [{token: [commands]}, {token: [trunk]}, {commandTicket: []}]
      responses:
        '101': {$ref: '#/components/responses/WebSocket'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/shards:
    get:
      operationId: listOwnedShards
      summary: List the shards that this node owns
      description: A hint for routing. Every node accepts every command, and forwards it if another node owns the call.
      tags: [calls]
      security: [{token: [commands]}, {token: [trunk]}]
      parameters:
        - name: site
          in: query
          description: The client's site, which `creation_shards` prefers.
          schema: {type: string}
      responses:
        '200':
          description: The shards, as this node knows them.
          content: {application/json: {schema: {$ref: '#/components/schemas/OwnedShards'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/calls/{call_id}/events:
    parameters:
      - $ref: '#/components/parameters/call_id'
    get:
      operationId: getJournal
      summary: Read one call's events
      tags: [events]
      security: [{token: [events]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/after_sequence'
        - $ref: '#/components/parameters/page_limit'
      responses:
        '200':
          description: One page of retained events.
          content: {application/json: {schema: {$ref: '#/components/schemas/JournalPage'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream events
      tags: [events]
      security: [{token: [events]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/after_offset'
        - $ref: '#/components/parameters/after_time'
        - $ref: '#/components/parameters/last_event_id'
        - $ref: '#/components/parameters/heartbeat_ms'
        - $ref: '#/components/parameters/movable'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/types'
        - $ref: '#/components/parameters/agent_ids'
        - $ref: '#/components/parameters/queues'
        - $ref: '#/components/parameters/call_ids'
        - $ref: '#/components/parameters/interaction_ids'
        - $ref: '#/components/parameters/filter'
      responses:
        '101': {$ref: '#/components/responses/WebSocket'}
        '200': {$ref: '#/components/responses/EventStream'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/snapshot:
    get:
      operationId: getSnapshot
      summary: Read the live calls
      tags: [events]
      security: [{token: [events]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/agent_ids'
        - $ref: '#/components/parameters/queues'
        - $ref: '#/components/parameters/call_ids'
        - $ref: '#/components/parameters/interaction_ids'
        - $ref: '#/components/parameters/filter'
        - $ref: '#/components/parameters/search'
        - $ref: '#/components/parameters/snapshot_limit'
      responses:
        '200':
          description: The calls, and the offset to stream from.
          content: {application/json: {schema: {$ref: '#/components/schemas/Snapshot'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tickets:
    post:
      operationId: createTicket
      summary: Create a short-lived credential for a browser
      tags: [events]
      security: [{token: [events]}, {token: [commands]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AnyTicketRequest'}}}
      responses:
        '200':
          description: The ticket.
          content: {application/json: {schema: {$ref: '#/components/schemas/Ticket'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      summary: List subscriptions
      tags: [subscriptions]
      security: [{token: [events]}, {token: [admin]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/application'
        - name: search
          in: query
          description: Returns one page, with up to 100 subscriptions whose application or name contains this text, largest lag first.
          schema: {type: string, maxLength: 256}
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/page_limit'
      responses:
        '200':
          description: One page of subscriptions.
          content: {application/json: {schema: {$ref: '#/components/schemas/SubscriptionPage'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/subscriptions/{name}:
    parameters:
      - $ref: '#/components/parameters/name'
    put:
      operationId: createSubscription
      summary: Create a subscription
      description: A repeat changes nothing. Another `filter`, `partitions` or `order` is 409 `subscription_conflict`.
      tags: [subscriptions]
      security: [{token: [events]}]
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/SubscriptionDefinition'}}}
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: getSubscription
      summary: Read a cursor and its lag
      tags: [subscriptions]
      security: [{token: [events]}, {token: [admin]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/application'
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
    patch:
      operationId: updateSubscription
      summary: Change the filter or the partitions
      description: >-
        The change applies to the events after the feed's current end. It is the subscription's `pending_change` until every partition
        has acknowledged that offset. The gateways then close its streams, which reconnect. No event is lost or repeated.
      tags: [subscriptions]
      security: [{token: [events]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/application'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SubscriptionChange'}}}
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: deleteSubscription
      summary: Delete a subscription and end its stream
      tags: [subscriptions]
      security: [{token: [events]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/application'
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/subscriptions/{name}/events:
    parameters:
      - $ref: '#/components/parameters/name'
    get:
      operationId: streamSubscription
      summary: Stream a subscription's events
      description: Raises the partition's `consumer_epoch` and supersedes its previous connection.
      tags: [subscriptions]
      security: [{token: [events]}, {ticket: []}]
      parameters:
        - $ref: '#/components/parameters/after_offset'
        - $ref: '#/components/parameters/after_time'
        - $ref: '#/components/parameters/last_event_id'
        - $ref: '#/components/parameters/heartbeat_ms'
        - $ref: '#/components/parameters/movable'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/compression'
        - $ref: '#/components/parameters/instance_id'
        - $ref: '#/components/parameters/attempt'
        - name: Callswitch-Resume-Epoch
          in: header
          description: >-
            The `consumer_epoch` of this instance's last `ready` message. The request gets 409 `consumer_superseded` if another consumer,
            a seek or a deletion has taken the partition since. It requires `instance_id`, and excludes `standby`.
          schema: {type: integer, minimum: 1}
        - name: Callswitch-Barriers
          in: header
          description: >-
            With `client`, a causal partition does not wait at a join. It sends `barriers` messages, and the consumer delays the calls that
            they list.
          schema: {type: string, enum: [gateway, client], default: gateway}
        - name: Callswitch-Sharing
          in: header
          description: With `auto`, a request that names no `partition` gets 400 from a `shared` subscription, even if that has only one.
          schema: {type: string, enum: [none, auto], default: none}
        - name: resume_epoch
          in: query
          description: The same as `Callswitch-Resume-Epoch`, for browsers. The header overrides it.
          schema: {type: integer, minimum: 1}
        - name: partition
          in: query
          description: The partition's index, from 0. Required if the subscription has several.
          schema: {type: integer, minimum: 0, maximum: 63}
        - name: standby
          in: query
          description: Waits until the partition has no consumer, instead of superseding it.
          schema: {type: boolean, default: false}
        - name: balance
          in: query
          description: >-
            Shares the partitions evenly with other values of `instance_id`. The consumer must acknowledge every second and obey
            `release_request`. Without `standby`, the connection can only resume a partition that this instance holds.
          schema: {type: boolean, default: false}
      responses:
        '101': {$ref: '#/components/responses/WebSocket'}
        '200': {$ref: '#/components/responses/EventStream'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/subscriptions/{name}/acks:
    parameters:
      - $ref: '#/components/parameters/name'
    post:
      operationId: acknowledgeEvents
      summary: Acknowledge events
      tags: [subscriptions]
      security: [{token: [events]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Acknowledgment'}}}
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/subscriptions/{name}/seek:
    parameters:
      - $ref: '#/components/parameters/name'
    post:
      operationId: seekSubscription
      summary: Move the cursor of every partition, or of one, and end their streams
      tags: [subscriptions]
      security: [{token: [events]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/application'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Seek'}}}
      responses:
        '200': {$ref: '#/components/responses/Subscription'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Read the cluster's status
      tags: [administration]
      security: [{token: []}, {ticket: []}]
      responses:
        '200':
          description: The status as this node sees it.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterStatus'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/sites:
    post:
      operationId: assignSites
      summary: Assign nodes to sites
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SiteAssignments'}}}
      responses:
        '200': {$ref: '#/components/responses/SiteResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/sites/{site}/drain:
    parameters:
      - $ref: '#/components/parameters/site'
    post:
      operationId: drainSite
      summary: Drain all nodes of a site, and wait until they are safe to stop
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200': {$ref: '#/components/responses/SiteResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/sites/{site}/undrain:
    parameters:
      - $ref: '#/components/parameters/site'
    post:
      operationId: undrainSite
      summary: Return all nodes of a site to service
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200': {$ref: '#/components/responses/SiteResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/nodes/{node_id}:
    parameters:
      - $ref: '#/components/parameters/node_id'
    put:
      operationId: putNode
      summary: Add a node, or change its addresses or site
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NodeDefinition'}}}
      responses:
        '200': {$ref: '#/components/responses/NodeResult'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeNode
      summary: Move a node's replicas and end its membership
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200': {$ref: '#/components/responses/NodeResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/nodes/{node_id}/drain:
    parameters:
      - $ref: '#/components/parameters/node_id'
    post:
      operationId: drainNode
      summary: Drain a node
      description: Returns once the node owns no call and is safe to stop.
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200': {$ref: '#/components/responses/NodeResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/nodes/{node_id}/undrain:
    parameters:
      - $ref: '#/components/parameters/node_id'
    post:
      operationId: undrainNode
      summary: Return a drained node to service
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200': {$ref: '#/components/responses/NodeResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/recovery:
    get:
      operationId: getRecoveryPlan
      summary: List the groups whose majority of disks is lost or copied, and what a recovery may lose
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - name: force
          in: query
          description: Also list the groups that seem intact, as after a rollback of disk snapshots.
          schema: {type: boolean, default: false}
        - name: lost_site
          in: query
          description: A site that is lost for good, so that the plan needs none of its nodes, and removes them. Repeat it for each.
          schema: {type: array, items: {type: string}}
      responses:
        '200':
          description: The current plan. Reading it changes nothing.
          content: {application/json: {schema: {$ref: '#/components/schemas/RecoveryPlan'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: executeRecoveryPlan
      summary: Accept a plan's loss and recover its groups
      tags: [administration]
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RecoveryConfirmation'}}}
      responses:
        '200':
          description: The plan that was started. It has no groups if none is lost. A plan that has changed is 409.
          content: {application/json: {schema: {$ref: '#/components/schemas/RecoveryPlan'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/recovery/moved:
    post:
      operationId: confirmMove
      summary: Confirm that each copied data directory holds its original's last state, so that its node continues
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: The nodes that have opened their copies. A copy that is known to be outdated is 409.
          content: {application/json: {schema: {$ref: '#/components/schemas/MovedNodes'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/backup/events:
    get:
      operationId: readBackupEvents
      summary: Read the next events of a backup
      description: Only gateways serve this, for `callswitch backup`. The body's format is internal to a release.
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - {name: after_offset, in: query, schema: {$ref: '#/components/schemas/Offset'}}
      responses:
        '200':
          description: One binary message.
          content: {application/octet-stream: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/backup/state:
    get:
      operationId: readBackupState
      summary: Read a backup's subscriptions, tokens, settings and live calls
      description: Only gateways serve this, for `callswitch backup`. The body's format is internal to a release.
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: One binary message.
          content: {application/octet-stream: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/settings:
    get:
      operationId: listSettings
      summary: List the cluster's settings
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: The settings, as this node knows them.
          content: {application/json: {schema: {$ref: '#/components/schemas/SettingList'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/settings/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: putSetting
      summary: Change a setting on every node
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SettingChange'}}}
      responses:
        '200':
          description: The change is saved.
          content: {application/json: {schema: {$ref: '#/components/schemas/Setting'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/trunks:
    get:
      operationId: listTrunks
      summary: List the trunks and their instances
      tags: [administration]
      security: [{token: [admin]}, {token: [metrics]}]
      responses:
        '200':
          description: The trunks that were added or have connected, as the reachable switch nodes see them.
          content: {application/json: {schema: {$ref: '#/components/schemas/TrunkList'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/trunks/{trunk}:
    parameters:
      - {name: trunk, in: path, required: true, schema: {type: string}}
    put:
      operationId: addTrunk
      summary: Let commands name a trunk that has not connected yet
      tags: [administration]
      security: [{token: [admin]}]
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/TrunkDefinition'}}}
      responses:
        '200':
          description: The trunk is in the list.
          content: {application/json: {schema: {$ref: '#/components/schemas/TrunkChange'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeTrunk
      summary: Forget a trunk that has stopped
      description: Its key stays valid, and it is added again if it connects.
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: The trunk is removed.
          content: {application/json: {schema: {$ref: '#/components/schemas/TrunkChange'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants:
    get:
      operationId: listTenants
      summary: List tenants
      tags: [administration]
      security: [{token: []}]
      responses:
        '200':
          description: Every tenant for the scope `admin` or `metrics`, and otherwise those that the token reaches.
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantList'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant_id}:
    parameters:
      - {name: tenant_id, in: path, required: true, schema: {$ref: '#/components/schemas/TenantId'}}
    get:
      operationId: getTenant
      summary: Read a tenant's limits
      tags: [administration]
      security: [{token: []}]
      responses:
        '200':
          description: The tenant, if `GET /v1/tenants` lists it for this token.
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: putTenant
      summary: Create a tenant, or replace all of its limits
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - name: restore
          in: query
          description: Accepts the id of a deleted tenant, whose remaining calls, events and subscriptions the tenant then has.
          schema: {type: boolean, default: false}
        - $ref: '#/components/parameters/expected_version'
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/TenantLimits'}}}
      responses:
        '200':
          description: The tenant is saved.
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant that has no token and no trunk
      tags: [administration]
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/expected_version'
      responses:
        '200':
          description: The tenant is deleted.
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantDeletion'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List tokens
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: The tokens, without their secrets.
          content: {application/json: {schema: {$ref: '#/components/schemas/TokenList'}}}
        default: {$ref: '#/components/responses/Problem'}
    post:
      operationId: createToken
      summary: Create a token
      tags: [administration]
      security: [{token: [admin]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/TokenDefinition'}}}
      responses:
        '200':
          description: The token and its secret.
          content: {application/json: {schema: {$ref: '#/components/schemas/NewToken'}}}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tokens/{token_id}:
    parameters:
      - $ref: '#/components/parameters/token_id'
    delete:
      operationId: revokeToken
      summary: Revoke a token and close its streams
      tags: [administration]
      security: [{token: [admin]}]
      responses:
        '200':
          description: The token is revoked.
          content: {application/json: {schema: {$ref: '#/components/schemas/RevocationResult'}}}
        default: {$ref: '#/components/responses/Problem'}
  /healthz:
    get:
      operationId: getLiveness
      summary: Check that the node runs
      tags: [node]
      security: []
      responses:
        '200': {$ref: '#/components/responses/Health'}
        default: {$ref: '#/components/responses/Problem'}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the node has caught up
      tags: [node]
      security: []
      responses:
        '200': {$ref: '#/components/responses/Health'}
        default: {$ref: '#/components/responses/Problem'}
  /servingz:
    get:
      operationId: getServing
      summary: Check that a load balancer should send traffic to the node
      description: Fails when `/readyz` does, and also while the node is drained or sheds its streams because it is slow. It passes if the node is unready only because a group lacks its majority.
      tags: [node]
      security: []
      responses:
        '200': {$ref: '#/components/responses/Health'}
        default: {$ref: '#/components/responses/Problem'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read metrics
      description: Without the `metrics` scope, each subscription metric is one unlabeled series with the maximum.
      tags: [node]
      security: [{}, {token: [metrics]}]
      responses:
        '200':
          description: Metrics in the Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}
  /openapi.json:
    get:
      operationId: getOpenApi
      summary: Read this document
      tags: [node]
      security: []
      responses:
        '200': {$ref: '#/components/responses/Document'}
        default: {$ref: '#/components/responses/Problem'}
  /asyncapi.json:
    get:
      operationId: getAsyncApi
      summary: Read the AsyncAPI document
      tags: [node]
      security: []
      responses:
        '200': {$ref: '#/components/responses/Document'}
        default: {$ref: '#/components/responses/Problem'}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: An application's token. Its scopes are any of `events`, `commands`, `trunk`, `metrics` and `admin`.
    ticket:
      type: apiKey
      in: query
      name: ticket
      description: A ticket from `POST /v1/tickets`, which is valid for one path and filter.
    commandTicket:
      type: apiKey
      in: query
      name: ticket
      description: A ticket from `POST /v1/tickets` for listed commands to one agent's calls. It may also be sent as a bearer token.
  responses:
    Problem:
      description: An error. Its `outcome` says whether the request may have taken effect.
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}
    EventStream:
      description: >-
        Server-sent events. If the request accepts `text/event-stream`, a gateway that is unavailable or overloaded also
        answers 200, with a `closing` message, because an `EventSource` does not reconnect after any other status.
      content: {text/event-stream: {schema: {type: string}}}
    WebSocket:
      description: The connection is now a WebSocket with one JSON message in each text frame.
    Subscription:
      description: The subscription.
      content: {application/json: {schema: {$ref: '#/components/schemas/Subscription'}}}
    SiteResult:
      description: The change is saved, or the drain is complete.
      content: {application/json: {schema: {$ref: '#/components/schemas/SiteResult'}}}
    NodeResult:
      description: The change is complete.
      content: {application/json: {schema: {$ref: '#/components/schemas/NodeResult'}}}
    Health:
      description: The check passed.
      content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
    Document:
      description: A self-contained API description.
      content: {application/json: {schema: {type: object, additionalProperties: true}}}
  parameters:
    call_id:
      name: call_id
      in: path
      required: true
      description: A call id. Commands, signals and reads also take a conference id.
      schema: {$ref: '#/components/schemas/Name'}
    name:
      name: name
      in: path
      required: true
      description: A subscription's name, which belongs to one application.
      schema: {type: string, pattern: '^[A-Za-z0-9_][A-Za-z0-9._:@~-]{0,127}$'}
    node_id:
      name: node_id
      in: path
      required: true
      schema: {$ref: '#/components/schemas/Name'}
    site:
      name: site
      in: path
      required: true
      schema: {$ref: '#/components/schemas/Name'}
    token_id:
      name: token_id
      in: path
      required: true
      schema: {$ref: '#/components/schemas/Name'}
    expected_version:
      name: expected_version
      in: query
      description: The `state_version` of `GET /v1/cluster`. A change that would have an effect on a later state is refused.
      schema: {type: integer, minimum: 0}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: Replaces `request_id`. The id may be quoted as an RFC 8941 string, so `"k1"` is the same as `k1`.
      schema: {type: string, minLength: 1}
    after_offset:
      name: after_offset
      in: query
      description: Start after this offset. The default is a subscription's cursor, or else the newest offset.
      schema: {$ref: '#/components/schemas/Offset'}
    after_time:
      name: after_time
      in: query
      description: With no offset, start at the first event after this time.
      schema: {$ref: '#/components/schemas/Time'}
    start:
      name: start
      in: query
      description: Where a request with no offset starts. `earliest` is the oldest retained event.
      schema: {$ref: '#/components/schemas/StartPosition'}
    last_event_id:
      name: Last-Event-ID
      in: header
      description: Overrides `after_offset`.
      schema: {$ref: '#/components/schemas/Offset'}
    movable:
      name: movable
      in: query
      description: Whether the gateway may close the stream to balance its load. The default is true unless `Host` is the gateway's own address.
      schema: {type: boolean}
    heartbeat_ms:
      name: heartbeat_ms
      in: query
      description: Send a heartbeat after this much idle time.
      schema: {type: integer, minimum: 100, maximum: 60000, default: 1000}
    format:
      name: format
      in: query
      schema: {type: string, enum: [json, cloudevents], default: json}
    compression:
      name: compression
      in: query
      description: With `zstd`, the stream consists of Zstandard frames of server-sent events. A WebSocket sends each frame as a binary message.
      schema: {type: string, enum: [none, zstd], default: none}
    instance_id:
      name: instance_id
      in: query
      description: A random id that a consumer chooses when it starts. Once it is superseded, its connections are refused.
      schema: {type: string, maxLength: 128}
    attempt:
      name: attempt
      in: query
      description: Rises with each connection of `instance_id`, so that a delayed attempt cannot replace a later one.
      schema: {$ref: '#/components/schemas/Count'}
    types:
      name: types
      in: query
      description: Event types.
      schema: {$ref: '#/components/schemas/Names'}
    agent_ids:
      name: agent_ids
      in: query
      description: Agents of the call, including one who leaves in the event.
      schema: {$ref: '#/components/schemas/Names'}
    filter:
      name: filter
      in: query
      description: A `Filter` as JSON, in place of its fields' parameters. Its values may have commas.
      schema: {type: string}
    queues:
      name: queues
      in: query
      description: Queues of the call.
      schema: {$ref: '#/components/schemas/Names'}
    call_ids:
      name: call_ids
      in: query
      description: Calls, and their successors.
      schema: {$ref: '#/components/schemas/Names'}
    interaction_ids:
      name: interaction_ids
      in: query
      description: Interactions, and the successors of their calls.
      schema: {$ref: '#/components/schemas/Names'}
    after_sequence:
      name: after_sequence
      in: query
      description: Return the events after this sequence.
      schema: {$ref: '#/components/schemas/Count'}
    after:
      name: after
      in: query
      description: The `next_after` of the previous page.
      schema: {type: string}
    page_limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}
    search:
      name: search
      in: query
      description: Text that an id, number, queue, agent or attribute value of the call contains, ignoring case.
      schema: {type: string, maxLength: 256}
    snapshot_limit:
      name: limit
      in: query
      description: Shortens `calls`, but not `call_count`.
      schema: {$ref: '#/components/schemas/Count'}
    application:
      name: application
      in: query
      description: Another application, or `*` to list all. Needs the scope `admin`.
      schema: {type: string}

NodeRoles: {type: array, items: {type: string, enum: [switch, sequencer, gateway]}}
Scopes: {type: array, items: {type: string, enum: [events, commands, trunk, admin, metrics]}}
NodeDefinition:
  type: object
  required: [roles, url, peer_address]
  properties:
    roles: {$ref: '#/components/schemas/NodeRoles'}
    url: {type: string}
    peer_address: {type: string}
    site:
      description: The node's zone or region. By default a member keeps its site, and a new node is a site of its own.
      type: string
    failure_domain: {type: string, deprecated: true, description: Another name for `site`.}
ClusterNode:
  allOf:
    - $ref: '#/components/schemas/NodeDefinition'
    - type: object
      required: [id, status, drained, call_count, owned_shard_count, replica_count, consumer_count, feed_offset]
      properties:
        id: {$ref: '#/components/schemas/Name'}
        status:
          type: string
          enum: [online, catching_up, offline, draining, drained, incompatible, unreachable, lost, removing]
        version: {type: string, description: The node's release. It is absent while the node is down.}
        drained: {type: boolean}
        call_count: {$ref: '#/components/schemas/Count'}
        owned_shard_count: {$ref: '#/components/schemas/Count'}
        replica_count: {$ref: '#/components/schemas/Count'}
        consumer_count: {$ref: '#/components/schemas/Count'}
        feed_offset: {$ref: '#/components/schemas/Offset'}
SiteStatus:
  type: object
  required: [name, status, voting_only, node_count, online_node_count, call_count, owned_shard_count, consumer_count, loss_stops]
  properties:
    name: {$ref: '#/components/schemas/Name'}
    status: {type: string, enum: [online, partial, draining, drained, down]}
    voting_only: {type: boolean}
    node_count: {$ref: '#/components/schemas/Count'}
    online_node_count: {$ref: '#/components/schemas/Count'}
    call_count: {$ref: '#/components/schemas/Count'}
    owned_shard_count: {$ref: '#/components/schemas/Count'}
    consumer_count: {$ref: '#/components/schemas/Count'}
    loss_stops:
      description: What works now, and would stop at the loss of this site.
      type: object
      required: [shard_count, feed, controller, streams, cluster]
      properties:
        shard_count: {$ref: '#/components/schemas/Count'}
        feed: {type: boolean}
        controller: {type: boolean}
        streams: {type: boolean, description: The site has all running gateways.}
        cluster: {type: boolean, description: 'The other switch nodes are no majority, and would serve no call.'}
SiteAssignments:
  type: object
  required: [sites]
  properties:
    sites:
      type: array
      minItems: 1
      items:
        type: object
        required: [name]
        properties:
          name: {$ref: '#/components/schemas/Name'}
          nodes:
            description: The ids of the nodes that move to this site. Its other nodes stay.
            type: array
            minItems: 1
            items: {$ref: '#/components/schemas/Name'}
          voting_only: {type: boolean, description: Whether the site leads only while no other can. By default it is unchanged.}
SiteResult:
  type: object
  required: [result]
  properties:
    result: {type: string, enum: [saved, drained, undrained]}
ClusterStatus:
  type: object
  required: [cluster_id, nodes, shard_count, offline_shard_count, controller_leader, feed_leader, feed_offset, warnings]
  properties:
    cluster_id: {$ref: '#/components/schemas/Name'}
    nodes: {type: array, items: {$ref: '#/components/schemas/ClusterNode'}}
    sites:
      description: The sites that an operator has named.
      type: array
      items: {$ref: '#/components/schemas/SiteStatus'}
    shard_count: {$ref: '#/components/schemas/Count'}
    offline_shard_count: {$ref: '#/components/schemas/Count'}
    controller_leader: {type: [string, 'null']}
    feed_leader: {type: [string, 'null']}
    feed_offset: {$ref: '#/components/schemas/Offset'}
    active_format: {$ref: '#/components/schemas/Count'}
    state_version:
      description: Rises with each change of the nodes, tokens or settings.
      type: string
    warnings:
      description: Warnings about the feed and its subscriptions need the scope `admin` or `metrics`.
      type: array
      items: {type: string}
NodeResult:
  type: object
  required: [id, result]
  properties:
    id: {$ref: '#/components/schemas/Name'}
    result: {type: string, enum: [saved, drained, undrained, removed]}
Health:
  type: object
  required: [status]
  properties:
    status: {type: string, enum: [alive, ready]}
    site: {type: string, description: "Present in `/healthz`: the node's site, or empty until it has joined the cluster."}
    degraded:
      description: Present in `/healthz` while the gateway is much slower than the others, so that consumers should leave it.
      type: boolean
    saturated:
      description: Present in `/healthz` while the gateway is short of CPU time, so that consumers should not move to it.
      type: boolean
    probe_delay_ms:
      description: Present in `/healthz` while the node gets over 2,000 probes a second. A client should wait this long before it repeats a periodic probe.
      type: integer
      maximum: 2000
TrunkInstance:
  description: One process of a trunk. Its figures are those of its last heartbeat, and 0 for a process of release 0.3.0.
  type: object
  required: [id, name, site, status, leg_count, unconfirmed_leg_count, signal_count, linked_node_count, uptime_seconds, silence_ms]
  properties:
    id: {type: string, description: The `trunk_instance` of an `incoming` command.}
    name: {type: string, description: 'Its `instance_name`, or empty.'}
    site: {type: string}
    status: {type: string, enum: [active, draining, unreachable]}
    leg_count: {type: integer}
    unconfirmed_leg_count: {type: integer, description: The legs that have a signal which is not saved yet.}
    signal_count: {type: integer, description: Its saved signals.}
    linked_node_count: {type: integer, description: The switch nodes that reach it without a relay.}
    uptime_seconds: {type: integer}
    silence_ms: {type: integer, description: The time since any node had a message from it.}
TrunkStatus:
  type: object
  required: [name, status, lost_leg_count, adopted_leg_count, instances]
  properties:
    name: {type: string}
    tenant: {type: string, description: 'The tenant whose calls may use the trunk, or `*` for all.'}
    status:
      description: '`partial` has an active and an unreachable instance. `draining` and `offline` have no active one.'
      type: string
      enum: [online, partial, draining, offline]
    lost_leg_count: {type: integer, description: The legs that ended with `trunk_lost` since their owners started.}
    adopted_leg_count: {type: integer, description: The legs that changed their instance since their owners started.}
    instances: {type: array, items: {$ref: '#/components/schemas/TrunkInstance'}}
TrunkList:
  type: object
  required: [trunks]
  properties:
    trunks: {type: array, items: {$ref: '#/components/schemas/TrunkStatus'}}
TrunkChange:
  type: object
  required: [name, result]
  properties:
    name: {type: string}
    result: {type: string, enum: [added, removed]}
TrunkDefinition:
  type: object
  properties:
    tenant:
      description: The tenant whose calls may use the trunk, or `*` for all. By default it is unchanged, and `default` for a new trunk.
      type: string
TenantId: {type: string, pattern: '^[a-z0-9][a-z0-9_-]{0,31}$'}
TenantLimits:
  description: Each limit holds for the whole cluster. An absent one does not apply.
  type: object
  properties:
    max_calls: {type: integer, minimum: 0, maximum: 1000000000000, description: Live calls.}
    max_calls_per_second: {type: integer, minimum: 0, maximum: 1000000000000, description: New calls.}
    max_event_bytes_per_second: {type: integer, minimum: 0, maximum: 1000000000000}
    fallback: {$ref: '#/components/schemas/Fallback', description: The fallback of each incoming call that has none.}
Tenant:
  allOf:
    - $ref: '#/components/schemas/TenantLimits'
    - type: object
      required: [id]
      properties:
        id: {$ref: '#/components/schemas/TenantId'}
TenantList:
  type: object
  required: [tenants]
  properties:
    tenants: {type: array, items: {$ref: '#/components/schemas/Tenant'}}
TenantDeletion:
  type: object
  required: [id, result]
  properties:
    id: {$ref: '#/components/schemas/TenantId'}
    result: {type: string, const: deleted}
TokenDefinition:
  type: object
  required: [application, scopes]
  properties:
    application: {type: string, pattern: '^[A-Za-z0-9_.-]{1,64}$'}
    scopes: {$ref: '#/components/schemas/Scopes'}
    tenant:
      description: The tenant whose calls the token reaches, or `*` for all. Only `default` and `*` can have the scopes `admin` and `metrics`.
      type: string
      default: default
    redact:
      description: >-
        What the token and its tickets can neither read nor search. `numbers` covers `from`, `to` and `caller`. `content` covers `attributes`,
        `user_data`, `text`, `media` and keys. A text becomes `[redacted]`, a `digit` `X` and `attributes` empty. Either policy removes `headers`.
      type: array
      items: {type: string, enum: [numbers, content]}
    expires_at: {$ref: '#/components/schemas/Time', description: 'From this time the token and its tickets are refused, and their streams end.'}
Token:
  allOf:
    - $ref: '#/components/schemas/TokenDefinition'
    - type: object
      required: [token_id, created_at]
      properties:
        token_id: {$ref: '#/components/schemas/Name'}
        created_at: {$ref: '#/components/schemas/Time'}
NewToken:
  description: Only this response has the secret `token`.
  allOf:
    - $ref: '#/components/schemas/Token'
    - type: object
      required: [token]
      properties:
        token: {type: string}
TokenList:
  type: object
  required: [tokens]
  properties:
    tokens: {type: array, items: {$ref: '#/components/schemas/Token'}}
Setting:
  type: object
  required: [name, value, default]
  properties:
    name: {type: string}
    value: {type: string}
    default: {type: string}
SettingChange:
  type: object
  required: [value]
  additionalProperties: false
  properties:
    value:
      description: A duration such as `48h`, a size such as `64GiB`, an integer, or `unlimited`.
      type: string
      minLength: 1
      maxLength: 64
OwnedShards:
  type: object
  required: [node_id, application, shard_count, owned_shards, degraded]
  properties:
    application:
      description: The name with which the token's request ids are hashed. That is its application, after `TENANT/` unless its tenant is `default`.
      type: string
    shard_count:
      description: The number of shards, or 0 if the node has yet to learn it.
      type: integer
      minimum: 0
    degraded:
      description: True if the node is or recently was much slower than its peers, so that a client should send its requests to other nodes.
      type: boolean
    node_id: {$ref: '#/components/schemas/Name'}
    creation_shards:
      description: The shards that the request id of a new call should select. They are online, and in `site` unless that owns too few. Empty while this node is offline.
      type: array
      items: {type: integer, minimum: 0}
    offline_shards:
      description: The shards that have no owner, as this node sees it.
      type: array
      items: {type: integer, minimum: 0}
    owned_shards:
      description: The shard of a call or conference is the number between the first letter of its id and the hyphen.
      type: array
      items: {type: integer, minimum: 0}
SettingList:
  type: object
  required: [settings, current]
  properties:
    settings: {type: array, items: {$ref: '#/components/schemas/Setting'}}
    current:
      description: False while the node does not follow the controller, or the settings are not yet seeded.
      type: boolean
RevocationResult:
  type: object
  required: [token_id, result]
  properties:
    token_id: {$ref: '#/components/schemas/Name'}
    result: {type: string, const: revoked}
RecoveryConfirmation:
  type: object
  required: [plan_id]
  properties:
    plan_id: {type: string, pattern: '^[0-9a-f]{16}$'}
    force: {type: boolean, description: Whether the plan was read with `force`.}
    lost_sites: {type: array, minItems: 1, items: {type: string}, description: Each `lost_site` with which the plan was read.}
MovedNodes:
  type: object
  required: [node_ids]
  properties:
    node_ids: {$ref: '#/components/schemas/Names'}
LostGroup:
  description: A shard, the feed or the controller. Its seed keeps the entries through `commit_index`.
  type: object
  required: [name, lost_node_ids, seed_node_id, commit_index]
  properties:
    name: {type: string}
    lost_node_ids: {$ref: '#/components/schemas/Names'}
    seed_node_id: {$ref: '#/components/schemas/Name'}
    commit_index: {$ref: '#/components/schemas/Count'}
RecoveryPlan:
  allOf:
    - $ref: '#/components/schemas/RecoveryConfirmation'
    - type: object
      required: [groups, copied_node_ids, outdated_node_ids, consequences, warnings]
      properties:
        groups: {type: array, items: {$ref: '#/components/schemas/LostGroup'}}
        copied_node_ids: {$ref: '#/components/schemas/Names'}
        outdated_node_ids: {$ref: '#/components/schemas/Names'}
        removed_node_ids: {$ref: '#/components/schemas/Names'}
        consequences: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}}

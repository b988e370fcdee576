# Routing requests across handoffs

## A refusal has to be true

The entry node retries on its own, and the network may duplicate a message. If one copy of an attempt is redirected and
another runs later, the client has been told `call_offline` about a command that took effect.

Each batch therefore has a number and names the receiving process, and a receiver takes each number once. The entry node
counts the attempts that are not known to have had no effect, and refuses only at zero. With the duplicate check removed,
`runsNoDuplicateOfRefusedAttempt` sees the refused command run.

## Retrying against probing

The first router resent all held requests with a backoff. A test that pipelines 200 commands through a handoff found them
out of order, with and without a drain: a node is announced as leader one commit before it serves, so it can redirect the
earlier requests and accept the later ones. Each retry also carried the whole queue.

The router now holds the queue and sends one small probe with that backoff. It costs one round trip per change of owner,
and the same test passes.

## Cases in the join protocol

Each has a test that fails when the rule is removed.

- "No such lock" does not acknowledge a commit. A deposed participant may never have seen the lock; the coordinator would
  forget its decision and then answer the real participant with "abort". The participant acknowledges only once the source
  is closed in its applied state.
- A leg can return to a shard by a second join before that shard learns of the first join's commit. The late commit must
  not overwrite the leg's newer location.

## A wrong test

Four of 400 random fault seeds showed one leg's signals out of order. The test's feed took each shard's events as they
arrived, so a successor's events could precede its source's. With a holdback in that feed and the same assertion, all 400 pass.

## A trunk that reaches only some nodes

Signals could always enter through any node, but an owner judged the trunk's liveness by its own link and ended its legs
after 60 s. Sharing only the liveness would keep those calls without directives: nothing would ring or be released.
Moving the shards away fails once two trunks are cut from different nodes. So after 2.5 s of silence an owner asks the
other switch nodes for the trunk's heartbeat, and sends directives through one that answers. Healthy links carry nothing extra.

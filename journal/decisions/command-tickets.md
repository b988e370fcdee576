# Command tickets

## Problem

A ticket could only read, so each hold from a browser needed a proxy. Tickets were also issued for the command routes, which then refused them.

## Decision

A command ticket signs an agent id and a list of types. The entry node checks the type, and puts the agent in `Command.sender_agent_id`.
The owner checks it against the call's proposed state, in the step that runs the command. The alternatives below were not built.

| Choice | Alternative, and why not |
| --- | --- |
| The owner checks | A read at the entry node costs a round trip, and a transfer between the read and the command lets the former agent act. |
| Any leg of a call that has the agent | Only the agent's own leg would exclude the main use, which is to hold the customer. |
| The check follows the search for an outcome | Otherwise the retry of a hangup or transfer gets 403, since the agent has left. |
| The agent is in the request's key | With the previous choice, an agent could otherwise read another's outcome, or occupy a request id of the server. |
| The 403 is not stored | A stored one would let a ticket fill the outcomes of any call. Like a 404, it can therefore differ on a retry after the agent has joined. |
| The ticket has no scope, and names its routes | A new route that asks for `commands` then refuses it by default. |
| It is also a bearer token | Every SDK sends it with no change, and it stays out of URLs. |

A closed call has no legs, so a ticket of any agent of the tenant learns that it has ended, and the ids of its successors, and that rejection is stored.
A join locks its other call before the check of that call.

## Values with a comma

A filter's parameter is split at commas after percent-decoding. Splitting before it would change the meaning of `a%2Cb`, which the released SDKs send for two values.
So the parameter `filter` takes the whole filter as JSON, and the SDKs use it only for a value with a comma. A gateway of 0.3.0 refuses it as unknown.

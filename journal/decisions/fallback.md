# Fallbacks

## Problem

With its application down, a caller heard 94 s of silence, and an unclaimed call was still unanswered after 11 minutes.

## Design

A fallback and its deadline are fields of the call's state, which `FallbackReducer` derives from events. Each step is one entry with one event that consumes the step.
So exactly-once needs no request id and no new recovery path, and a gateway's copy of the state equals the owner's.

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| All commands in one entry, or one each | One each. `play` followed by `hangup` must wait for the prompt, and a rejected command leaves a half-edited transition. | One entry, which is atomic but cuts every prompt off |
| A rejected command | The event `fallback.skipped` | No event: the owner's state would then differ from the one that gateways derive |
| The deadline | Beside `getNextDeadlineMicros` | Inside it. Overdue timers fire before a command, so a fallback would have beaten the returning application. |
| The commands' legs | The customer's, chosen when the step runs | Leg ids, which a creation does not know yet |

A split by a fallback has no outcome, and an entry without one passed no request ids to its successors. It now takes the application key of its source
(`FallbackScenariosTest.passesOutcomesToSuccessorOfItsTransfer`).

A call without a fallback pays one test of a field for each event. A call with one rewrites 9 bytes at each command.

**A tenant's default.** The owner adds it at the creation, after the entry node has computed the fingerprint, so a retry is not a conflict once the default has changed. It applies to `incoming` only:
a default is written for callers, and would otherwise answer or transfer an agent's consultation or a dialer's ringing call.

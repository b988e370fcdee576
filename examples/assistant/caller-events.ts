import { setTimeout } from "node:timers/promises";
import { type CallEvent, type CallswitchClient, CallswitchError, type Leg } from "@callswitch/sdk";
import { isParty } from "../support/parties.js";

const JOURNAL_TIMEOUT_MS = 5000;
const JOURNAL_RETRY_MS = 100;

/** Returns the events of `callId` through at least `minSequence`, after those of the calls in `queue` that `legId` was in before. */
export async function readLineage(
  client: CallswitchClient,
  callId: string,
  legId: string,
  queue: string,
  minSequence = 0,
): Promise<CallEvent[]> {
  const events = await readJournal(client, callId, minSequence);
  const first = events[0];
  if (first?.type !== "call.joined" && first?.type !== "call.created") return events;
  if (!first.data.legs.some(({ leg_id }) => leg_id === legId))
    return events.some(({ leg_id }) => leg_id === legId) ? events : [];
  if (first.queue !== queue) return events;
  const sourceIds =
    first.type === "call.joined"
      ? first.data.sources.filter((source) => source.queue === queue).map(({ call_id }) => call_id)
      : [first.data.source_call_id];
  for (const sourceId of sourceIds)
    if (sourceId) events.unshift(...(await readLineage(client, sourceId, legId, queue)));
  return events;
}

/** Returns the last of `events` that are all in `queue`, and during which no party other than `legId` had answered. */
export function selectCallerEvents(events: CallEvent[], legId: string, queue: string): CallEvent[] {
  let legs: Pick<Leg, "leg_id" | "role" | "answered_at">[] = [];
  let startIndex = 0;
  for (const [index, event] of events.entries()) {
    const leg = legs.find(({ leg_id }) => leg_id === event.leg_id);
    if (event.type === "call.created" || event.type === "call.joined") legs = structuredClone(event.data.legs);
    else if (event.type === "leg.created") legs.push({ leg_id: event.leg_id, role: "participant" });
    else if (event.type === "leg.answered" && leg) leg.answered_at = event.time;
    else if (event.type === "leg.role_changed" && leg) leg.role = event.data.role;
    else if (event.type === "leg.hangup") legs = legs.filter((other) => other !== leg);
    const hasConversation = legs.some((other) => other.leg_id !== legId && other.answered_at && isParty(other));
    if (hasConversation || (event.queue !== queue && event.type !== "call.dequeued")) startIndex = index + 1;
  }
  return events.slice(startIndex);
}

/** Waits for `minSequence`, because the journal's gateway may be behind that of the stream. */
async function readJournal(client: CallswitchClient, callId: string, minSequence: number): Promise<CallEvent[]> {
  for (let waitedMs = 0; waitedMs < JOURNAL_TIMEOUT_MS; waitedMs += JOURNAL_RETRY_MS) {
    const events = await client.getJournal(callId, { timeoutMs: JOURNAL_TIMEOUT_MS });
    if ((events.at(-1)?.sequence ?? 0) >= minSequence) return events;
    await setTimeout(JOURNAL_RETRY_MS);
  }
  throw new CallswitchError("unavailable", "refused", `The journal of ${callId} lacks sequence ${minSequence}.`);
}

import { setTimeout } from "node:timers/promises";
import type { Call, CallEvent, Command } from "@callswitch/sdk";
import { createClient, getPartitionCount } from "../support/client.js";
import { handleRequestError } from "../support/errors.js";
import { findOnlyParty } from "../support/parties.js";
import { FALLBACK_QUEUE, GATHER_TIMEOUT_MS, MAX_ATTEMPT_COUNT, MENU_PROMPT, RULES } from "./rules.js";

const NAME = "assistant";
const REQUEST_OPTIONS = { timeoutMs: 5000 };
const RECONCILIATION_INTERVAL_MS = 5000;

const client = createClient();
await client.createSubscription(NAME, {
  filter: { queues: [NAME] },
  start: "earliest",
  partitions: getPartitionCount(),
  order: "call",
});
// The event of an unavailable call is acknowledged with no command, so that it delays no other. reconcileCall retries it.
const consumer = client.consumeSubscription(NAME, (event) => handleEvent(event).catch(handleRequestError), {
  concurrency: 64,
  standby: true,
});
await Promise.all([consumer.done, reconcileCallsPeriodically()]);

async function handleEvent(event: CallEvent): Promise<void> {
  const command = event.leg_id && (await selectCommand(event, event.leg_id));
  if (!command || findCallerLegId(await client.getCall(event.call_id, REQUEST_OPTIONS)) !== event.leg_id) return;
  await client.sendCommand(event.call_id, { ...command, request_id: formatRequestId(event) }, REQUEST_OPTIONS);
  console.log(`${event.call_id}: ${command.type}`);
}

/** A call keeps its `queue` after a transfer to an agent, so only a caller who is alone is the assistant's. */
function findCallerLegId({ queue, legs }: Call): string | undefined {
  const party = findOnlyParty(legs);
  return queue === NAME && !party?.agent_id ? party?.leg_id : undefined;
}

function formatRequestId({ call_id, sequence }: CallEvent): string {
  return `${call_id}.${sequence}`;
}

async function reconcileCallsPeriodically(): Promise<never> {
  for (;;) {
    await setTimeout(RECONCILIATION_INTERVAL_MS);
    const snapshot = await client.getSnapshot({ queues: [NAME] }).catch(handleRequestError);
    const calls = snapshot?.calls.filter(findCallerLegId) ?? [];
    await Promise.all(calls.map(({ call_id }) => reconcileCall(call_id).catch(handleRequestError)));
  }
}

/** Handles the events whose commands have no result, since the caller entered the queue or last spoke to another party. */
async function reconcileCall(callId: string): Promise<void> {
  const journal = await readEventsInQueue(callId);
  const requestIds = new Set(journal.map((event) => event.request_id));
  const startIndex =
    journal.findLastIndex(
      (event) => (event.type === "leg.hangup" && event.data.answered_at) || event.type === "leg.role_changed",
    ) + 1;
  for (const event of journal.slice(startIndex)) {
    if (!requestIds.has(formatRequestId(event))) await handleEvent(event).catch(handleRequestError);
  }
}

/** Returns the call's events through `lastSequence`, without those from before it last entered the assistant's queue. */
async function readEventsInQueue(callId: string, lastSequence = Infinity): Promise<CallEvent[]> {
  const events = (await client.getJournal(callId, REQUEST_OPTIONS)).filter(({ sequence }) => sequence <= lastSequence);
  return events.slice(events.findLastIndex(({ type, queue }) => queue !== NAME && type !== "call.dequeued") + 1);
}

/** Depends only on the call's events up to `event`, so a redelivered event yields the same command. */
async function selectCommand(event: CallEvent, leg_id: string): Promise<Command | undefined> {
  const playMenu: Command = { type: "play", leg_id, text: MENU_PROMPT };
  const createTransfer = (queue: string): Command => ({ type: "blind_transfer", leg_id, queue });
  switch (event.type) {
    case "call.created":
      return event.data.reason === "incoming" ? { type: "answer", leg_id } : undefined;
    case "leg.answered":
      return playMenu;
    case "playback.finished":
      return event.data.reason === "completed"
        ? { type: "gather", leg_id, max_digits: 1, timeout_ms: GATHER_TIMEOUT_MS }
        : undefined;
    case "speech.transcribed": {
      const rule = RULES.find(({ keywords }) => keywords.test(event.data.text));
      return rule && createTransfer(rule.queue);
    }
    case "dtmf.received": {
      // The digit may precede the gather.
      const rule = RULES.find(({ digit }) => digit === event.data.digit);
      return rule && createTransfer(rule.queue);
    }
    case "gather.finished": {
      const rule = RULES.find(({ digit }) => digit === event.data.digits);
      if (rule) return createTransfer(rule.queue);
      const attemptCount = await countAttempts(event.call_id, leg_id, event.sequence);
      return attemptCount < MAX_ATTEMPT_COUNT ? playMenu : createTransfer(FALLBACK_QUEUE);
    }
    default:
      return undefined;
  }
}

/** Counts the finished gathers of `legId`, also in the calls that it was in before a join or split. */
async function countAttempts(callId: string, legId: string, lastSequence?: number): Promise<number> {
  const events = await readEventsInQueue(callId, lastSequence);
  let attemptCount = events.filter(({ type, leg_id }) => type === "gather.finished" && leg_id === legId).length;
  for (const sourceId of findSourceCallIds(events[0], legId)) attemptCount += await countAttempts(sourceId, legId);
  return attemptCount;
}

/** Returns the calls from which `event` may have moved `legId`. */
function findSourceCallIds(event: CallEvent | undefined, legId: string): string[] {
  if (event?.type !== "call.joined" && event?.type !== "call.created") return [];
  if (!event.data.legs.some(({ leg_id }) => leg_id === legId)) return [];
  if (event.type === "call.created") return event.data.source_call_id ? [event.data.source_call_id] : [];
  return event.data.sources.filter(({ queue }) => queue === NAME).map(({ call_id }) => call_id);
}

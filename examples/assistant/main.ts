import { setTimeout } from "node:timers/promises";
import { type Call, type CallEvent, CallswitchError, type Command, type Leg } from "@callswitch/sdk";
import { createClient, getPartitionCount } from "../support/client.js";
import { handleRequestError } from "../support/errors.js";
import { findOnlyParty } from "../support/parties.js";
import { readLineage, selectCallerEvents } from "./caller-events.js";
import { FALLBACK_QUEUE, GATHER_TIMEOUT_MS, MAX_ATTEMPT_COUNT, MENU_PROMPT, RULES } from "./rules.js";

const NAME = "assistant";
const REQUEST_OPTIONS = { timeoutMs: 5000 };
const RECONCILIATION_INTERVAL_MS = 5000;
const HANDLED_TYPES: CallEvent["type"][] = [
  "call.created",
  "call.enqueued",
  "leg.answered",
  "playback.finished",
  "speech.transcribed",
  "dtmf.received",
  "gather.finished",
];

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
  const legId = findSubjectLegId(event);
  if (!legId || !HANDLED_TYPES.includes(event.type)) return;
  const events = await readCallerEvents(event.call_id, legId, event.sequence);
  const index = events.findIndex((other) => formatRequestId(other) === formatRequestId(event));
  if (index >= 0) await respondToEvent(event.call_id, legId, event, events.slice(0, index));
}

function findSubjectLegId(event: CallEvent): string | undefined {
  return findEnteringParty(event)?.leg_id ?? event.leg_id;
}

/** Returns the only party of a call that `event` moves into its queue. */
function findEnteringParty(event: CallEvent): Leg | undefined {
  if (event.type === "call.enqueued") return findOnlyParty(event.data.call?.legs ?? []);
  return event.type === "call.created" && event.data.reason === "blind_transfer"
    ? findOnlyParty(event.data.legs)
    : undefined;
}

/** Sends the command of `event` to `callId`, which is the event's call or a successor of it. */
async function respondToEvent(
  callId: string,
  legId: string,
  event: CallEvent,
  earlierEvents: CallEvent[],
): Promise<void> {
  const command = selectCommand(event, legId, earlierEvents);
  if (!command || findCallerLegId(await client.getCall(callId, REQUEST_OPTIONS)) !== legId) return;
  try {
    await client.sendCommand(callId, { ...command, request_id: formatRequestId(event) }, REQUEST_OPTIONS);
    console.log(`${callId}: ${command.type}`);
  } catch (error) {
    // After a change of the rules or the expiry of a gather, an event can yield another command. Its first one stands.
    if (!(error instanceof CallswitchError && error.code === "request_id_conflict")) throw error;
  }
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
    await Promise.all((snapshot?.calls ?? []).map((call) => reconcileCall(call).catch(handleRequestError)));
  }
}

/** Handles the caller's events whose commands have no result. */
async function reconcileCall(call: Call): Promise<void> {
  const legId = findCallerLegId(call);
  if (!legId) return;
  const events = await readCallerEvents(call.call_id, legId);
  const requestIds = new Set(events.map((event) => event.request_id));
  for (const [index, event] of events.entries()) {
    if (findSubjectLegId(event) === legId && !requestIds.has(formatRequestId(event)))
      await respondToEvent(call.call_id, legId, event, events.slice(0, index)).catch(handleRequestError);
  }
}

/** Returns the events since `legId` entered the queue or last spoke to another party, also from before a join or split. */
async function readCallerEvents(callId: string, legId: string, minSequence?: number): Promise<CallEvent[]> {
  return selectCallerEvents(await readLineage(client, callId, legId, NAME, minSequence), legId, NAME);
}

/** Depends only on the caller's events up to `event`, so a redelivered event yields the same command. */
function selectCommand(event: CallEvent, leg_id: string, earlierEvents: CallEvent[]): Command | undefined {
  const playMenu: Command = { type: "play", leg_id, text: MENU_PROMPT };
  const createTransfer = (queue: string): Command => ({ type: "blind_transfer", leg_id, queue });
  switch (event.type) {
    case "call.created":
    case "call.enqueued": {
      if (event.type === "call.created" && event.data.reason === "incoming") return { type: "answer", leg_id };
      const leg = findEnteringParty(event);
      const playbacks = event.type === "call.created" ? event.data.playbacks : event.data.call?.playbacks;
      // The end of a running gather or playback causes the next command.
      if (leg?.answered_at)
        return leg.gather || playbacks?.some((playback) => playback.leg_id === leg_id) ? undefined : playMenu;
      return leg?.direction === "inbound" ? { type: "answer", leg_id } : undefined;
    }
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
      const attemptCount = earlierEvents.filter(
        (other) => other.type === "gather.started" && other.leg_id === leg_id,
      ).length;
      // This gather started in another queue, or during a conversation, so its digits do not count.
      if (attemptCount === 0) return playMenu;
      const rule = RULES.find(({ digit }) => digit === event.data.digits);
      if (rule) return createTransfer(rule.queue);
      return attemptCount < MAX_ATTEMPT_COUNT ? playMenu : createTransfer(FALLBACK_QUEUE);
    }
    default:
      return undefined;
  }
}

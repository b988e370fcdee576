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

/** Handles the events whose commands have no result, from the time at which the caller was last left alone. */
async function reconcileCall(callId: string): Promise<void> {
  const journal = await client.getJournal(callId, REQUEST_OPTIONS);
  const requestIds = new Set(journal.map((event) => event.request_id));
  const startIndex = journal.findLastIndex(({ type }) => type === "leg.hangup" || type === "leg.role_changed") + 1;
  for (const event of journal.slice(startIndex)) {
    // The journal also has the events that the subscription's filter omits.
    if (event.queue === NAME && !requestIds.has(formatRequestId(event)))
      await handleEvent(event).catch(handleRequestError);
  }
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
      return (await countAttempts(event)) < MAX_ATTEMPT_COUNT ? playMenu : createTransfer(FALLBACK_QUEUE);
    }
    default:
      return undefined;
  }
}

async function countAttempts(event: CallEvent): Promise<number> {
  const journal = await client.getJournal(event.call_id, REQUEST_OPTIONS);
  return journal.filter(
    ({ type, leg_id, sequence }) => type === "gather.finished" && leg_id === event.leg_id && sequence <= event.sequence,
  ).length;
}

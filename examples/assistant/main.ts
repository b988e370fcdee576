import { type CallEvent, CallswitchError, type Command } from "@callswitch/sdk";
import { createClient, getPartitionCount } from "../support/client.js";
import { FALLBACK_QUEUE, GATHER_TIMEOUT_MS, MAX_ATTEMPT_COUNT, MENU_PROMPT, RULES } from "./rules.js";

const NAME = "assistant";
/** The errors of a command whose caller has hung up or moved since the event. */
const STALE_COMMAND_CODES = ["call_ended", "call_superseded", "invalid_state", "request_expired"];

const client = createClient();
await client.createSubscription(NAME, {
  filter: { queues: [NAME] },
  start: "earliest",
  partitions: getPartitionCount(),
  order: "call",
});
await client.consumeSubscription(NAME, handleEvent, { concurrency: 64, standby: true }).done;

async function handleEvent(event: CallEvent): Promise<void> {
  const command = event.leg_id && (await selectCommand(event, event.leg_id));
  if (!command) return;
  try {
    await client.sendCommand(event.call_id, { ...command, request_id: `${event.call_id}.${event.sequence}` });
    console.log(`${event.call_id}: ${command.type}`);
  } catch (error) {
    if (!(error instanceof CallswitchError && STALE_COMMAND_CODES.includes(error.code))) throw error;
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
  const journal = await client.getJournal(event.call_id);
  return journal.filter(({ type, sequence }) => type === "gather.finished" && sequence <= event.sequence).length;
}

import { setTimeout } from "node:timers/promises";
import { CallswitchError } from "@callswitch/sdk";
import { createClient } from "../support/client.js";
import { Wallboard, WALLBOARD_EVENT_TYPES } from "./wallboard.js";

const client = createClient();
let wallboard = new Wallboard([]);
let connected = false;

function printFigures(): void {
  const queues = wallboard.computeFigures();
  if (!process.stdout.isTTY) return console.log(JSON.stringify({ connected, queues }));
  console.clear();
  console.log(connected ? "Live" : "Out of date: reconnecting");
  console.table(
    queues.map((figures) => ({
      Queue: figures.queue,
      Calls: figures.callCount,
      Waiting: figures.waitingCount,
      "Longest wait (s)": figures.waitingSince ? Math.round((Date.now() - Date.parse(figures.waitingSince)) / 1000) : 0,
      "Agents talking": figures.talkingAgentCount,
    })),
  );
}

async function followEvents(): Promise<void> {
  const snapshot = await client.getSnapshot();
  wallboard = new Wallboard(snapshot.calls);
  await client.consumeEvents((event) => wallboard.handleEvent(event), {
    afterOffset: snapshot.offset,
    filter: { types: WALLBOARD_EVENT_TYPES },
    onConnected: () => (connected = true),
    onRetry: () => (connected = false),
  }).done;
}

setInterval(printFigures, 1000);
for (;;) {
  // The SDK resumes the stream by itself. A new snapshot is needed only if the first fails or the cursor expires.
  await followEvents().catch((error: unknown) => {
    if (!(error instanceof CallswitchError && (error.retryable || error.code === "cursor_expired"))) throw error;
  });
  connected = false;
  await setTimeout(1000);
}

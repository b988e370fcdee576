import { setTimeout } from "node:timers/promises";
import { CallswitchError, type EventConsumer, type Snapshot } from "@callswitch/sdk";
import { createClient } from "../support/client.js";
import { handleRequestError } from "../support/errors.js";
import { Wallboard, WALLBOARD_EVENT_TYPES } from "./wallboard.js";

const MAX_AGE_MS = 5000;

const client = createClient();
let wallboard = new Wallboard([]);
let consumer: EventConsumer | undefined;
let connected = false;
/** The figures include every event that was published before this time. */
let currentAsOfMs = -Infinity;

function printFigures(): void {
  const queues = wallboard.computeFigures();
  const isLive = connected && performance.now() - currentAsOfMs < MAX_AGE_MS;
  if (!process.stdout.isTTY) return console.log(JSON.stringify({ connected: isLive, queues }));
  console.clear();
  console.log(isLive ? "Live" : `Out of date: ${connected ? "catching up" : "reconnecting"}`);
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
  consumer = client.consumeEvents((event) => wallboard.handleEvent(event), {
    afterOffset: snapshot.offset,
    filter: { types: WALLBOARD_EVENT_TYPES },
    onConnected: () => (connected = true),
    onRetry: () => (connected = false),
  });
  await consumer.done;
}

/** Compares offsets instead of event times, so it works with no events and with a wrong clock. */
async function measureLag(): Promise<never> {
  for (;;) {
    const requestTimeMs = performance.now();
    const snapshot = await client.sendRequest<Snapshot>("GET", "/v1/snapshot?limit=0").catch(handleRequestError);
    while (snapshot && (consumer?.processedOffset ?? -1) < snapshot.offset) await setTimeout(50);
    if (snapshot) currentAsOfMs = requestTimeMs;
    await setTimeout(Math.max(0, requestTimeMs + 1000 - performance.now()));
  }
}

setInterval(printFigures, 1000);
void measureLag();
for (;;) {
  // The SDK resumes the stream by itself. A new snapshot is needed only if the first fails or the cursor expires.
  await followEvents().catch((error: unknown) => {
    if (!(error instanceof CallswitchError && (error.retryable || error.code === "cursor_expired"))) throw error;
  });
  connected = false;
  await setTimeout(1000);
}

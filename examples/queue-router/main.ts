import { setTimeout } from "node:timers/promises";
import { CallswitchError } from "@callswitch/sdk";
import { createClient } from "../support/client.js";
import { QueueRouter, ROUTING_EVENT_TYPES } from "./queue-router.js";

const ROUTING_INTERVAL_MS = 50;

const [queue, ...agentArguments] = process.argv.slice(2);
if (!queue || agentArguments.length === 0 || !agentArguments.every((argument) => /^[^=]+=[^=]+$/.test(argument))) {
  throw new Error("Usage: main.ts QUEUE AGENT_ID=NUMBER...");
}
const numbersByAgentId = new Map(agentArguments.map((argument) => argument.split("=") as [string, string]));

const client = createClient();
// Unfiltered, because an agent can be busy with a call of another queue.
const snapshot = await client.getSnapshot();
const router = new QueueRouter(client, queue, numbersByAgentId, snapshot.calls);
client.consumeEvents((event) => router.handleEvent(event), {
  afterOffset: snapshot.offset,
  filter: { types: ROUTING_EVENT_TYPES },
});
console.log(`Routing ${queue} to ${numbersByAgentId.size} agents`);

for (;;) {
  await router.routeCalls().catch((error: unknown) => {
    // A 409 means that the call changed after it was read. The next iteration reads it again.
    if (!(error instanceof CallswitchError && (error.retryable || error.status === 409))) throw error;
    console.warn(error.message);
  });
  await setTimeout(ROUTING_INTERVAL_MS);
}

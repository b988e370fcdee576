import { createClient } from "../support/client.js";
import { handleRequestError } from "../support/errors.js";
import { ROUTING_EVENT_TYPES } from "./live-calls.js";
import { QueueRouter } from "./queue-router.js";

const ROUTING_INTERVAL_MS = 50;
const HISTORY_OPTIONS = { timeoutMs: 10_000 };
const HISTORY_CONCURRENCY = 32;
/** An agent's calls can overlap, so the newest one need not be the last that ended. */
const RECENT_CALL_COUNT = 5;

const [queue, ...agentArguments] = process.argv.slice(2);
if (!queue || agentArguments.length === 0 || !agentArguments.every((argument) => /^[^=]+=[^=]+$/.test(argument))) {
  throw new Error("Usage: main.ts QUEUE AGENT_ID=NUMBER...");
}
const numbersByAgentId = new Map(agentArguments.map((argument) => argument.split("=") as [string, string]));

const client = createClient();
// Unfiltered, because an agent can be busy with a call of another queue.
const snapshot = await client.getSnapshot();
const lastBusyMsByAgentId = new Map([...numbersByAgentId.keys()].map((agentId) => [agentId, Infinity]));
const router = new QueueRouter(client, queue, numbersByAgentId, lastBusyMsByAgentId, snapshot.calls);
let isConnected = false;
const consumer = client.consumeEvents((event) => router.handleEvent(event), {
  afterOffset: snapshot.offset,
  filter: { types: ROUTING_EVENT_TYPES },
  onConnected: () => (isConnected = true),
  onRetry: (error) => {
    isConnected = false;
    console.warn(error.message);
  },
});
console.log(`Routing ${queue} to ${numbersByAgentId.size} agents`);

// Without events, the router cannot know which agents are busy.
setInterval(() => isConnected && router.routeCalls(), ROUTING_INTERVAL_MS);
// A permanent failure of the stream ends the process, and a supervisor restarts it.
await Promise.all([consumer.done, loadLastBusyTimes([...numbersByAgentId.keys()])]);

/** Each batch of agents gets calls as soon as it is read, so the delay of the first offer does not grow with their number. */
async function loadLastBusyTimes(agentIds: string[]): Promise<void> {
  try {
    for (let index = 0; index < agentIds.length; index += HISTORY_CONCURRENCY) {
      const batch = agentIds.slice(index, index + HISTORY_CONCURRENCY);
      initializeLastBusyTimes(batch, await Promise.all(batch.map(readLastBusyTime)));
    }
  } catch (error) {
    handleRequestError(error);
    initializeLastBusyTimes(agentIds, []);
  }
}

/** Keeps the time of a hangup that the router has received meanwhile. */
function initializeLastBusyTimes(agentIds: string[], timesMs: number[]): void {
  for (const [index, agentId] of agentIds.entries())
    if (lastBusyMsByAgentId.get(agentId) === Infinity) lastBusyMsByAgentId.set(agentId, timesMs[index] ?? 0);
}

async function readLastBusyTime(agent_id: string): Promise<number> {
  const endTimesMs = [0];
  let callCount = 0;
  for await (const { legs } of client.findCalls({ agent_id, limit: RECENT_CALL_COUNT }, HISTORY_OPTIONS)) {
    for (const leg of legs) if (leg.agent_id === agent_id && leg.ended_at) endTimesMs.push(Date.parse(leg.ended_at));
    if (++callCount === RECENT_CALL_COUNT) break;
  }
  return Math.min(Date.now(), Math.max(...endTimesMs));
}

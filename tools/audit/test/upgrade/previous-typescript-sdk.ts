import assert from "node:assert/strict";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type * as Sdk from "@callswitch/sdk";
import type { ClusterFile } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";

const QUEUE = "previous-sdk";
const FLOW_INTERVAL_MS = 200;

/**
 * Bridges and ends calls with the TypeScript SDK of the release at `launcherPath`, until `stopSignal`. Its parallel consumer of two
 * causal partitions must handle exactly the events of each call's journal, in order.
 */
export async function runPreviousTypeScriptSdk(
  launcherPath: string,
  cluster: ClusterFile,
  stopSignal: AbortSignal,
): Promise<void> {
  const sdk = (await import(join(launcherPath, "../sdk/typescript/src/index.ts"))) as typeof Sdk;
  const client = new sdk.CallswitchClient({
    urls: cluster.nodes.filter((node) => node.id.startsWith("gateway")).map((node) => node.url),
    token: cluster.token,
    commandTransport: "websocket",
    requestTimeoutMs: 120_000,
  });
  const offsetsByCallId = new Map<string, number[]>();
  const callIds: string[] = [];

  function handleEvent({ call_id, offset }: Sdk.CallEvent): void {
    offsetsByCallId.set(call_id, [...(offsetsByCallId.get(call_id) ?? []), offset]);
  }

  async function createAnsweredCall(): Promise<string> {
    const { call_id, leg_id } = await client.createCall({ type: "incoming", to: "800", trunk: "manual", queue: QUEUE });
    await client.sendCommand(call_id, { type: "answer", leg_id });
    return call_id;
  }

  try {
    await client.createSubscription(QUEUE, { filter: { queues: [QUEUE] }, partitions: 2 });
    const consumer = client.consumeSubscription(QUEUE, handleEvent, { concurrency: 4, onRetry: () => {} });
    while (!stopSignal.aborted) {
      const [callId, otherCallId] = await Promise.all([createAnsweredCall(), createAnsweredCall()]);
      const joined = await client.sendCommand(callId, { type: "bridge", other_call_id: otherCallId });
      await client.sendCommand(joined.call_id, { type: "hangup" });
      callIds.push(callId, otherCallId, joined.call_id);
      await sleep(FLOW_INTERVAL_MS);
    }
    for (const callId of callIds) {
      const offsets = (await client.getJournal(callId)).map((event) => event.offset);
      await Promise.race([
        consumer.done,
        waitUntil(`the events of ${callId}`, () => offsetsByCallId.get(callId)?.at(-1) === offsets.at(-1)),
      ]);
      assert.deepEqual(offsetsByCallId.get(callId), offsets, callId);
    }
    await consumer.stop();
    assert.equal(offsetsByCallId.size, callIds.length);
  } finally {
    await client.close();
  }
}

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { waitUntil } from "@callswitch/testing";
import type { EventHandler } from "../src/index.js";
import { Latch } from "./support/latch.js";
import { formatMessages, sendJson, startMockNode, startStream } from "./support/mock-node.js";
import { MODES, startConsumer } from "./support/modes.js";
import { listOffsets } from "./support/offsets.js";

function createEvent(offset: number, call_id: string, interaction_id = call_id) {
  return { offset, call_id, interaction_id, sequence: offset };
}

function createBarriers(call_ids: string[], complete_offset: number) {
  return { type: "barriers", call_ids, complete_offset };
}

async function consumePartition(
  context: TestContext,
  handler: EventHandler,
  mode: (typeof MODES)[number] = "parallel",
) {
  const streams: ServerResponse[] = [];
  const { client, requests } = await startMockNode(context, (response, request) =>
    request.body ? sendJson(response) : streams.push(response) && startStream(response, request),
  );
  const consumer = startConsumer(client, mode, handler, { partition: 1, ackIntervalMs: 600_000 });
  const takeStream = () => waitUntil("the consumer connects", () => streams.shift());
  return { consumer, requests, takeStream };
}

for (const mode of MODES) {
  test(`a ${mode} consumer ${mode === "parallel" ? "takes" : "leaves"} the gateway's barriers`, async (context) => {
    const { requests, takeStream } = await consumePartition(context, () => undefined, mode);
    await takeStream();
    assert.equal(requests[0]!.headers["callswitch-barriers"], mode === "parallel" ? "client" : undefined);
  });
}

test("delays only a listed call, across a reconnect, and keeps its offsets unprocessed", async (context) => {
  const offsets: number[] = [];
  const { consumer, takeStream } = await consumePartition(context, ({ offset }) => offsets.push(offset));
  (await takeStream()).end(
    formatMessages(createBarriers(["a"], 9), createEvent(2, "a"), createEvent(3, "a"), createEvent(4, "b")),
  );

  const resumed = await takeStream();
  resumed.write(formatMessages(createBarriers([], 1), createEvent(5, "b")));
  await waitUntil("the other call is handled", () => offsets.includes(5));
  assert.deepEqual([offsets, consumer.processedOffset], [[4, 5], 1]);

  resumed.write(formatMessages(createBarriers([], 5)));
  await waitUntil("the listed call is handled", () => consumer.processedOffset === 5);
  assert.deepEqual(offsets, [4, 5, 2, 3]);
});

test("reads the message that frees a call behind more events than it buffers", async (context) => {
  const { consumer, takeStream } = await consumePartition(context, () => undefined);
  const stream = await takeStream();
  stream.write(formatMessages(createBarriers(["a"], 1), createEvent(1, "a")));
  for (const offset of listOffsets(1, 20_000)) stream.write(formatMessages(createEvent(offset, "successor", "a")));
  stream.write(formatMessages(createBarriers([], 20_000)));

  await waitUntil("every event is handled", () => consumer.processedOffset === 20_000);
});

test("acknowledges only an awaited call ahead of a slow one", async (context) => {
  const latch = new Latch();
  const { requests, takeStream } = await consumePartition(context, ({ offset }) => offset === 1 && latch.released);
  const request = { type: "ack_request", through_offset: 3, call_ids: ["a", "c"] };
  (await takeStream()).write(formatMessages(createEvent(1, "a"), createEvent(2, "b"), createEvent(3, "c"), request));

  const calls = await waitUntil("a call is acknowledged", () => requests.find(({ body }) => body?.calls)?.body?.calls);
  latch.release();
  assert.deepEqual(calls, { c: 3 });
});

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { waitUntil } from "@callswitch/testing";
import type { CallEvent, EventHandler, FailureOptions } from "../src/index.js";
import { Latch } from "./support/latch.js";
import { formatMessages, sendJson, startMockNode, startStream } from "./support/mock-node.js";
import { MODES, startConsumer } from "./support/modes.js";
import { formatEvents } from "./support/offsets.js";

/** Fails for offset 2. */
function throwFailure({ offset }: CallEvent): void {
  if (offset === 2) throw new Error("Offset 2 is invalid");
}

for (const mode of MODES) {
  /** Consumes three events of one call. */
  async function consumeEvents(context: TestContext, options: FailureOptions, handler: EventHandler) {
    context.mock.method(console, "warn", () => undefined);
    const { client } = await startMockNode(context, (response, request) => {
      if (request.body) return sendJson(response);
      startStream(response, request);
      return response.write(formatEvents(0, 3));
    });
    const offsets: number[] = [];
    const recordCall: EventHandler = (event, signal) => offsets.push(event.offset) && handler(event, signal);
    const consumer = startConsumer(client, mode, recordCall, { retryDelayMs: 1, ...options });
    const waitForLastEvent = () => waitUntil("the last event is handled", () => consumer.processedOffset === 3);
    return { consumer, offsets, waitForLastEvent };
  }

  test(`a ${mode} consumer retries only the failed event, before the next of its call`, async (context) => {
    let callCount = 0;
    const { offsets, waitForLastEvent } = await consumeEvents(
      context,
      { maxAttempts: 3, onDeadLetter: () => assert.fail("The third attempt succeeded") },
      (event) => ++callCount < 4 && throwFailure(event),
    );
    await waitForLastEvent();
    assert.deepEqual(offsets, [1, 2, 2, 2, 3]);
  });

  test(`a ${mode} consumer with no onDeadLetter stops after the last attempt`, async (context) => {
    const { consumer, offsets } = await consumeEvents(context, { maxAttempts: 2 }, throwFailure);
    await assert.rejects(consumer.done, /Offset 2 is invalid/);
    assert.deepEqual([offsets, consumer.processedOffset], [[1, 2, 2], 1]);
  });

  test(`a ${mode} consumer continues once onDeadLetter has succeeded`, async (context) => {
    const deadLetters: unknown[] = [];
    const onDeadLetter = (events: CallEvent[], error: unknown) =>
      deadLetters.push([events.map(({ offset }) => offset), String(error)]);
    const { offsets, waitForLastEvent } = await consumeEvents(context, { maxAttempts: 2, onDeadLetter }, throwFailure);
    await waitForLastEvent();
    assert.deepEqual(offsets, [1, 2, 2, 3]);
    assert.deepEqual(deadLetters, [[[2], "Error: Offset 2 is invalid"]]);
  });

  test(`a ${mode} consumer stops before an event that onDeadLetter refuses`, async (context) => {
    const onDeadLetter = () => Promise.reject(new Error("The queue is down"));
    const { consumer } = await consumeEvents(context, { onDeadLetter }, throwFailure);
    await assert.rejects(consumer.done, /The queue is down/);
    assert.equal(consumer.processedOffset, 1);
  });

  test(`a ${mode} consumer that stops during the retry delay leaves the event unhandled`, async (context) => {
    const { consumer, offsets } = await consumeEvents(context, { maxAttempts: 2, retryDelayMs: 600_000 }, throwFailure);
    await waitUntil("the handler has failed", () => offsets.length === 2);
    await consumer.stop();
    assert.deepEqual([offsets, consumer.processedOffset], [[1, 2], 1]);
  });

  test(`a ${mode} consumer aborts a call at its timeout, and stops although that never ends`, async (context) => {
    const signals: (AbortSignal | undefined)[] = [];
    const { consumer } = await consumeEvents(context, { handlerTimeoutMs: 50 }, (_event, signal) =>
      signals.push(signal) === 2 ? new Latch().released : undefined,
    );
    await assert.rejects(consumer.done, { code: "handler_timeout", message: /offset 2/ });
    assert.deepEqual([signals.map((signal) => signal?.aborted), consumer.processedOffset], [[false, true], 1]);
  });
}

test("a slow call delays only its own events, and a stop repeats no other", async (context) => {
  const lastOffset = 70_000;
  const slowOffsets = [1, 2, lastOffset - 1];
  const { client, requests } = await startMockNode(context, (response, request) => {
    if (request.body) return sendJson(response);
    startStream(response, request);
    for (let offset = 1; offset <= lastOffset; offset++) {
      const id = slowOffsets.includes(offset) ? "slow" : `other${offset % 100}`;
      response.write(formatMessages({ offset, call_id: id, interaction_id: id, sequence: offset }));
    }
    return undefined;
  });
  const latch = new Latch();
  const offsets = new Set<number>();
  const consumer = startConsumer(client, "parallel", async ({ offset }) => {
    if (offset === 1) await latch.released;
    offsets.add(offset);
  });
  await waitUntil("the other calls are handled", () => offsets.size === lastOffset - slowOffsets.length);
  assert.equal(consumer.processedOffset, 0);

  const done = consumer.stop();
  latch.release();
  await done;

  // More events follow offset 2 than a subscription can have acknowledged by call, so the stop has to handle it.
  assert.deepEqual(
    slowOffsets.filter((offset) => offsets.has(offset)),
    [1, 2],
  );
  const acknowledgments = requests.flatMap(({ body }) => body?.calls ?? (body?.offset || []));
  assert.deepEqual(acknowledgments.slice(-2), [lastOffset - 2, { other0: lastOffset }]);
});

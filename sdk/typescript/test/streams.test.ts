import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { Readable } from "node:stream";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { waitUntil } from "@callswitch/testing";
import { Latch } from "./support/latch.js";
import {
  formatMessages,
  type Responder,
  sendJson,
  sendProblem,
  startMockNode,
  startStream,
} from "./support/mock-node.js";
import { listOffsets } from "./support/offsets.js";

function createEvent(offset: number, text = "é😀") {
  return {
    offset,
    call_id: `c${offset}`,
    interaction_id: `i${offset}`,
    sequence: 1,
    type: "future.type",
    future_field: 1,
    data: { text },
  };
}

test("resumes after a disconnect at any byte of an event, and passes unknown types and fields through", async (context) => {
  const eventByteCount = Buffer.byteLength(formatMessages(createEvent(100)));
  const { client } = await startMockNode(context, (response, request) => {
    const offset = startStream(response, request) + 1;
    if (offset > eventByteCount) return;
    response.write(formatMessages({ type: "future_control" }, createEvent(offset)));
    response.end(Buffer.from(formatMessages(createEvent(offset + 1))).subarray(0, offset - 1));
  });
  const events: unknown[] = [];

  const consumer = client.consumeEvents((event) => events.push(event), { onRetry: () => undefined });
  await waitUntil("every event is handled", () => consumer.processedOffset === eventByteCount);

  assert.deepEqual(
    events,
    listOffsets(0, eventByteCount).map((offset) => createEvent(offset)),
  );
});

/** Returns a Zstandard frame with one raw block of under 256 bytes. */
function createZstdFrame(text: string): Buffer {
  const content = Buffer.from(text);
  const header = Buffer.from([0x28, 0xb5, 0x2f, 0xfd, 0x20, content.length, 0, 0, 0]);
  header.writeUIntLE((content.length << 3) | 1, 6, 3);
  return Buffer.concat([header, content]);
}

test("handles each Zstandard frame at its last byte, without waiting for another frame", async (context) => {
  const messages = [{ type: "ready", consumer_epoch: 0, after_offset: 0 }, createEvent(1), createEvent(2)];
  const { client, requests } = await startMockNode(context, async (response) => {
    response.writeHead(200, { "content-type": "text/event-stream", "content-encoding": "zstd" });
    for (const byte of Buffer.concat(messages.map((message) => createZstdFrame(formatMessages(message))))) {
      response.write(await setTimeout(1, Buffer.of(byte)));
    }
  });
  const events: unknown[] = [];

  client.consumeEvents((event) => events.push(event), { compression: "zstd" });
  await waitUntil("both events are handled", () => events.length === 2);

  assert.deepEqual(events, messages.slice(1));
  assert.deepEqual(
    requests.map(({ url }) => url.searchParams.get("compression")),
    ["zstd"],
  );
});

test("resumes from a heartbeat after a closing message, and stops on cursor_expired", async (context) => {
  const { client, requests } = await startMockNode(context, (response, request): void => {
    if (requests.length > 1) return sendProblem(response, 410, "cursor_expired", "expired");
    startStream(response, request);
    response.write(
      formatMessages(
        createEvent(3),
        { type: "heartbeat", scanned_offset: 9 },
        { type: "closing", code: "cursor_expired", retry_ms: 1 },
      ),
    );
  });
  const offsets: number[] = [];

  await assert.rejects(client.consumeEvents(({ offset }) => offsets.push(offset)).done, { code: "cursor_expired" });

  assert.deepEqual(offsets, [3]);
  assert.deepEqual(
    requests.map(({ url }) => url.searchParams.get("after_offset")),
    [null, "9"],
  );
});

test("a parallel consumer resumes after its received events, and repeats none", async (context) => {
  const latch = new Latch();
  const { client, requests } = await startMockNode(context, (response, request): void => {
    const events = listOffsets(startStream(response, request), 4 * requests.length).map((offset) =>
      createEvent(offset),
    );
    response.write(formatMessages(...events));
    if (requests.length === 1) response.end();
  });
  const offsets: number[] = [];

  const consumer = client.consumeEvents(
    async ({ offset }) => {
      offsets.push(offset);
      if (offset === 2) await latch.released;
    },
    { concurrency: 4 },
  );
  await waitUntil("offset 8 is handled", () => offsets.includes(8));
  const offsetWhileBlocked = consumer.processedOffset;
  latch.release();
  await consumer.stop();

  assert.deepEqual([offsetWhileBlocked, consumer.processedOffset], [1, 8]);
  assert.equal(requests[1]?.url.searchParams.get("after_offset"), "4");
  assert.deepEqual(offsets, listOffsets(0, 8));
});

test("ignores the rejection of an acknowledgment that its own reconnect superseded", async (context) => {
  let stream: ServerResponse;
  let delayedResponse: ServerResponse;
  const { client, requests } = await startMockNode(context, (response, request) => {
    if (request.body?.consumer_epoch === 1) {
      delayedResponse = response;
      stream.end();
    } else if (request.body) sendJson(response);
    else if (startStream((stream = response), request) === 0) response.write(formatMessages(createEvent(1)));
  });

  const consumer = client.consumeSubscription("billing", () => undefined, {
    ackIntervalMs: 10,
    onConnected: ({ consumerEpoch }) =>
      consumerEpoch === 2 && sendProblem(delayedResponse, 409, "consumer_superseded", "rejected"),
  });
  await waitUntil("epoch 2 acknowledges", () => requests.some(({ body }) => body?.consumer_epoch === 2));

  await assert.doesNotReject(consumer.stop());
});

for (const concurrency of [1, 4]) {
  test(`a blocked handler stops reading but keeps its connection, with concurrency ${concurrency}`, async (context) => {
    const eventCount = 100_000;
    let sentCount = 0;
    let connectionCount = 0;
    function* generateMessages() {
      // Events of other interactions would not wait for the blocked handler.
      while (sentCount < eventCount)
        yield formatMessages({ ...createEvent(++sentCount, "x".repeat(1000)), interaction_id: "i" });
      // The stream ends here, and the consumer then reconnects.
      connectionCount ||= requests.length;
    }
    const { client, requests } = await startMockNode(context, (response, request) => {
      startStream(response, request);
      Readable.from(generateMessages()).pipe(response);
    });
    const latch = new Latch();
    const idleTimeoutMs = 2000;

    const consumer = client.consumeEvents(({ offset }) => offset === 1 && latch.released, {
      concurrency,
      idleTimeoutMs,
    });
    await setTimeout(1.5 * idleTimeoutMs);
    const bufferedCount = sentCount;
    latch.release();
    await waitUntil("every event is handled", () => consumer.processedOffset === eventCount);

    assert.ok(bufferedCount < eventCount / 2, `The consumer and its socket buffered ${bufferedCount} events`);
    assert.equal(connectionCount, 1);
  });
}

test("resumes if the connection closes while a slow handler has paused reading", async (context) => {
  const eventCount = 8;
  const { client } = await startMockNode(context, async (response, request) => {
    const offset = startStream(response, request) + 1;
    if (offset > eventCount) return;
    response.write(formatMessages(createEvent(offset)));
    // Each connection sends more padding, so that one of them ends just as the client's buffers become full.
    for (let index = 0; index < offset; index++) response.write(await setTimeout(5, ":".repeat(32_768)));
    response.end();
  });
  const offsets: number[] = [];

  const consumer = client.consumeEvents(async ({ offset }) => offsets.push(await setTimeout(200, offset)), {
    onRetry: () => undefined,
  });
  await waitUntil("every event is handled", () => consumer.processedOffset === eventCount);

  assert.deepEqual(offsets, listOffsets(0, eventCount));
});

test("rejects an offset that a database driver returned as a string", async (context) => {
  const { client } = await startMockNode(context, () => assert.fail("No request is expected"));
  const afterOffset = "7" as unknown as number;
  assert.throws(() => client.consumeEvents(() => undefined, { afterOffset }), /afterOffset .* not the string 7/);
});

test("moves to the suggested gateway, but never to a URL that is not configured", async (context) => {
  const visitedUrls: string[] = [];
  const respond: Responder = (response, request) => {
    startStream(response, request);
    const suggestedUrl = suggestedUrls[visitedUrls.length];
    visitedUrls.push(request.url.origin);
    if (!suggestedUrl) return;
    response.end(formatMessages({ type: "closing", code: "unavailable", gateway_url: suggestedUrl() }));
  };
  const nodes = await Promise.all([1, 2, 3, 4].map(() => startMockNode(context, respond)));
  const [unknownUrl, ...urls] = nodes.map((node) => node.url);
  const findNextUrl = () => urls[(urls.indexOf(visitedUrls[0]!) + 1) % urls.length];
  const suggestedUrls = [findNextUrl, () => unknownUrl];
  const { client } = await startMockNode(context, respond, { urls });

  const consumer = client.consumeEvents(() => undefined, { onRetry: assert.fail });
  await waitUntil("the stream has moved twice", () => visitedUrls.length === 3);
  await consumer.stop();

  assert.equal(visitedUrls[1], findNextUrl());
  assert.ok(urls.includes(visitedUrls[2]!) && visitedUrls[2] !== visitedUrls[1]);
});

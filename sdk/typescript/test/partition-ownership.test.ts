import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { waitUntil } from "@callswitch/testing";
import { consumeWithTickets } from "../src/index.js";
import { Latch } from "./support/latch.js";
import { formatMessages, sendJson, sendProblem, startMockNode, startStream } from "./support/mock-node.js";
import { MODES, startConsumer } from "./support/modes.js";
import { formatEvents } from "./support/offsets.js";

for (const mode of MODES) {
  test(`a ${mode} consumer lets the event loop run during a backlog of synchronous handlers`, async (context) => {
    const { client } = await startMockNode(context, (response, request) => {
      if (request.body) return sendJson(response);
      startStream(response, request);
      return response.write(formatEvents(0, 100));
    });
    let runLength = 0;
    let maxRunLength = 0;

    const consumer = startConsumer(client, mode, () => {
      if (runLength === 0) setImmediate(() => (runLength = 0));
      maxRunLength = Math.max(maxRunLength, ++runLength);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2);
    });
    await waitUntil("every event is handled", () => consumer.processedOffset === 100);

    assert.ok(maxRunLength <= 12, `${maxRunLength} handlers ran in one turn of the event loop`);
  });
}

test("starts no handler after the session timeout until a keepalive is confirmed, in each mode", async (context) => {
  async function verifyMode(mode: (typeof MODES)[number]): Promise<void> {
    const network = new Latch();
    const offsets: number[] = [];
    const { client } = await startMockNode(context, async (response, request) => {
      if (request.body && offsets.length > 0) await network.released;
      if (request.body) return sendJson(response);
      startStream(response, request);
      return response.write(formatEvents(0, 2));
    });

    const consumer = startConsumer(client, mode, ({ offset }) => offsets.push(offset) === 1 && setTimeout(5000));
    await waitUntil("the first handler ends", () => consumer.processedOffset);
    const offsetsWhileCutOff = await setTimeout(50).then(() => [...offsets]);
    network.release();
    await waitUntil("the second event is handled", () => consumer.processedOffset === 2);

    assert.deepEqual(offsetsWhileCutOff, [1], mode);
  }
  await Promise.all(MODES.map(verifyMode));
});

for (const standby of [false, true]) {
  test(`a stop during a reconnect acknowledges under the new epoch, with standby ${standby}`, async (context) => {
    let consumerEpoch = 0;
    let cursor = 0;
    const refusal = new Latch();
    const { client } = await startMockNode(context, async (response, request) => {
      if (!request.body) {
        if (++consumerEpoch > 1) await refusal.released;
        if (startStream(response, request) === 0) response.end(formatEvents(0, 3));
      } else if (request.body.consumer_epoch === consumerEpoch) {
        cursor = Math.max(cursor, request.body.offset as number);
        sendJson(response);
      } else {
        sendProblem(response, 409, "consumer_superseded", "rejected");
        if (request.body.offset === 3) refusal.release();
      }
    });

    const consumer = startConsumer(client, "serial", () => undefined, { standby, ackIntervalMs: 600_000 });
    await waitUntil("the gateway has saved the reconnect", () => consumerEpoch === 2);
    await consumer.stop();

    assert.equal(cursor, 3);
  });
}

test("the stop of a shared consumer fails if its handled events cannot be acknowledged", async (context) => {
  const { client } = await startMockNode(context, (response, request) => {
    if (request.body?.offset) return sendProblem(response, 409, "consumer_superseded", "rejected");
    if (request.body) return sendJson(response);
    startStream(response, request);
    return response.write(formatEvents(0, 3));
  });

  const consumer = startConsumer(client, "serial", () => undefined, { ackIntervalMs: 600_000 });
  await waitUntil("every event is handled", () => consumer.processedOffset === 3);

  await assert.rejects(Promise.all([consumer.done, consumer.stop()]), { code: "consumer_superseded" });
});

test("names its epoch when it reconnects, and repeats no buffered event that a recovery has renumbered", async (context) => {
  const shift = 1000;
  const { client, requests } = await startMockNode(context, (response, request) => {
    if (request.body) return sendJson(response);
    const afterOffset = startStream(response, request);
    if (request.url.searchParams.get("attempt") === "1") return response.end(formatEvents(0, 3));
    return response.write(formatEvents(afterOffset, 4, shift));
  });
  const reconnect = new Latch();
  const sequences: number[] = [];

  startConsumer(client, "parallel", ({ sequence }) => reconnect.released.then(() => sequences.push(sequence)), {
    onConnected: ({ consumerEpoch }) => consumerEpoch === 2 && reconnect.release(),
  });
  await waitUntil("the last event is handled", () => sequences.includes(4));

  assert.deepEqual(sequences, [1, 2, 3, 4]);
  assert.deepEqual(
    requests.filter(({ body }) => !body).map(({ url }) => url.searchParams.get("resume_epoch")),
    [null, "1"],
  );
});

test("retries a proxy's error while it waits for a partition that it has held", async (context) => {
  const { client } = await startMockNode(context, (response, request) => {
    const attempt = request.url.searchParams.get("attempt");
    if (request.body) return sendJson(response);
    if (attempt === "2") return response.writeHead(404).end();
    startStream(response, request);
    return response.write(
      attempt === "1" ? formatMessages({ type: "superseded", reason: "seek" }) : formatEvents(0, 1),
    );
  });
  const handler = new Latch();

  const consumer = startConsumer(client, "serial", handler.release);

  await assert.doesNotReject(Promise.race([consumer.done, handler.released]));
});

test("holds its partition while the gateway validates a loaded offset", async (context) => {
  const streams: ServerResponse[] = [];
  const keepalive = new Latch();
  const { client } = await startMockNode(context, (response, request) => {
    if (request.body && streams.length === 2) keepalive.release();
    if (request.body) sendJson(response);
    else if (streams.push(response) === 1) startStream(response.on("close", keepalive.release), request);
  });

  startConsumer(client, "serial", () => undefined, { loadOffset: () => 0 });
  await keepalive.released;

  assert.equal(streams[0]?.closed, false);
});

test("connects although the validation of its stored offset takes longer than the idle timeout", async (context) => {
  const { client, requests } = await startMockNode(context, async (response, request) =>
    request.body ? sendJson(response) : startStream(await setTimeout(300, response), request),
  );
  let isConnected = false;

  startConsumer(client, "serial", () => undefined, {
    standby: false,
    afterOffset: 5,
    idleTimeoutMs: 100,
    onConnected: () => (isConnected = true),
  });
  await waitUntil("it connects or has made 10 attempts", () => isConnected || requests.length >= 10);

  assert.ok(isConnected);
});

test("acknowledges while the client is at its limit of pending requests", async (context) => {
  const { client, requests, server } = await startMockNode(
    context,
    (response, request) =>
      request.body ? sendJson(response) : response.write(formatEvents(startStream(response, request), 1)),
    { commandTransport: "websocket" },
  );
  server.on("upgrade", (_request, socket) => context.after(() => socket.on("error", () => undefined).destroy()));
  const consumer = startConsumer(client, "serial", () => undefined, { ackIntervalMs: 600_000 });
  await waitUntil("the event is handled", () => consumer.processedOffset === 1);
  const commands = Array.from({ length: 16_385 }, () => client.sendCommand("c1-1", { type: "hangup" }));
  await assert.rejects(Promise.all(commands), { code: "overloaded" });

  await consumer.stop();

  assert.ok(requests.some(({ body }) => body?.offset === 1));
});

for (const mode of MODES) {
  test(`a ${mode} consumer with a backlog and no acknowledgment due detects its successor`, async (context) => {
    const refusal = new Latch();
    const { client, requests } = await startMockNode(context, (response, request) => {
      if (!request.body) return response.write(formatEvents(startStream(response, request), 2));
      sendProblem(response, 409, "consumer_superseded", "rejected");
      return refusal.release();
    });
    const timeout = setTimeout(20_000, undefined, { ref: false });

    const consumer = startConsumer(client, mode, () => Promise.race([refusal.released, timeout]), {
      standby: false,
      ackIntervalMs: 600_000,
    });

    await assert.rejects(Promise.race([consumer.done, timeout]), { code: "consumer_superseded" });
    assert.deepEqual(requests[1]?.body, { consumer_epoch: 1, offset: 0 });
  });
}

test("consumes the added partitions of a subscription that was created again", async (context) => {
  let partitionCount = 2;
  const partitions: number[] = [];
  const { client } = await startMockNode(context, (response, request) => {
    if (!request.url.pathname.endsWith("/events")) return sendJson(response, { partitions: partitionCount });
    if (!request.url.searchParams.has("partition")) return sendProblem(response, 400, "invalid_request", "rejected");
    return startStream(response, request);
  });
  const consumer = startConsumer(client, "serial", () => undefined, {
    standby: false,
    onAssigned: ({ partition }) => void partitions.push(partition),
  });
  await consumer.waitUntilReady();

  partitionCount = 4;
  await waitUntil("four partitions are assigned", () => partitions.length >= 4);
  await consumer.stop();

  assert.deepEqual(partitions.sort(), [0, 1, 2, 3]);
});

test("names no epoch when it reconnects with the ticket of a standby", async (context) => {
  const { requests, server } = await startMockNode(context, (response, request) => {
    startStream(response, request);
    response.end();
  });

  const consumer = consumeWithTickets(() => undefined, {
    urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`],
    getTicketPath: () => Promise.resolve("/v1/subscriptions/billing/events?standby=true&ticket=t"),
    onRetry: () => undefined,
  });
  await waitUntil("it reconnects", () => requests.length >= 2);
  await consumer.stop();

  assert.equal(requests[1]?.url.searchParams.has("resume_epoch"), false);
});

test("resumes at the cursor if its own acknowledgment has moved that past its received events", async (context) => {
  const { client } = await startMockNode(context, (response, request) => {
    if (request.body) return sendJson(response);
    if (request.url.searchParams.has("after_offset")) return sendProblem(response, 409, "cursor_conflict", "rejected");
    startStream(response, request);
    const isFirst = request.url.searchParams.get("attempt") === "1";
    return isFirst ? response.end(formatEvents(0, 1)) : response.write(formatEvents(3, 4));
  });
  const lastEvent = new Latch();
  const offsets: number[] = [];

  const consumer = startConsumer(client, "serial", ({ offset }) => offsets.push(offset) === 2 && lastEvent.release());
  await Promise.race([consumer.done, lastEvent.released]);

  assert.deepEqual(offsets, [1, 4]);
});

test("resumes at the cursor again after a lost ready message", async (context) => {
  let consumerEpoch = 0;
  let connectionCount = 0;
  const { client } = await startMockNode(context, (response, request) => {
    if (request.body?.consumer_epoch === consumerEpoch) return sendJson(response);
    if (request.body) return sendProblem(response, 409, "consumer_superseded", "rejected");
    if (request.url.searchParams.has("after_offset")) return sendProblem(response, 409, "cursor_conflict", "rejected");
    consumerEpoch = Number(request.url.searchParams.get("attempt"));
    if (++connectionCount === 2) return response.writeHead(200, { "content-type": "text/event-stream" }).end();
    startStream(response, request);
    return connectionCount === 1 ? response.end(formatEvents(0, 1)) : response.write(formatEvents(3, 4));
  });
  const lastEvent = new Latch();
  const offsets: number[] = [];

  const consumer = startConsumer(client, "serial", ({ offset }) => offsets.push(offset) === 2 && lastEvent.release(), {
    standby: false,
  });
  await Promise.race([consumer.done, lastEvent.released]);

  assert.deepEqual(offsets, [1, 4]);
});

test("stops extending the timeout of a stored offset's validation while the gateway answers nothing", async (context) => {
  const { client } = await startMockNode(context, () => undefined);
  const messages: string[] = [];

  startConsumer(client, "serial", () => undefined, {
    standby: false,
    afterOffset: 5,
    idleTimeoutMs: 20,
    onRetry: ({ message }) => messages.push(message),
  });
  await waitUntil("six attempts have failed", () => messages.length >= 6);

  assert.match(messages[5]!, /No response in 80 ms/);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { waitUntil } from "@callswitch/testing";
import { ExactNumber } from "../src/index.js";
import { formatJson, parseJson } from "../src/json.js";
import { Endpoints } from "../src/transport/endpoints.js";
import {
  formatMessages,
  type Responder,
  sendJson,
  sendProblem,
  startMockNode,
  startStream,
} from "./support/mock-node.js";

// The test runner fails a test on an uncaught exception or an unhandled rejection, either of which would end an application.

const EVENT = { offset: 1, type: "leg.held" };
const ignore = () => undefined;

/** Sends a whole response on a keep-alive connection, as a drained gateway or a proxy does. */
function sendCompleteStream(...messages: object[]): Responder {
  return (response) =>
    response.writeHead(200, { "content-type": "text/event-stream" }).end(formatMessages(...messages));
}

test("a consumer continues after a drained gateway's refusal and a proxy's errors", async (context) => {
  const responders: Responder[] = [
    sendCompleteStream({ type: "closing", code: "unavailable", retry_ms: 600_000 }),
    (response) => response.writeHead(503, { "content-type": "text/html" }).end("No server is available"),
    (response) => response.writeHead(503, { "content-type": "application/problem+json" }).end('{"status":503}'),
    sendCompleteStream({ type: "ready", consumer_epoch: 0, after_offset: 0 }),
    (response) => response.writeHead(404).end("No route"),
    (response, request) => startStream(response, request) || response.write(formatMessages(EVENT)),
  ];
  const { client } = await startMockNode(context, (response, request) => responders.shift()?.(response, request));

  const consumer = client.consumeEvents(() => void consumer.stop(), { onRetry: ignore });
  await consumer.done;

  assert.equal(consumer.processedOffset, 1);
});

test("a consumer that is superseded through a proxy logs that if nothing reads done", async (context) => {
  const logError = context.mock.method(console, "error", ignore);
  const { client } = await startMockNode(context, sendCompleteStream({ type: "superseded", reason: "seek" }));

  client.consumeSubscription("billing", ignore);

  const call = await waitUntil("the error is logged", () => logError.mock.calls[0]);
  assert.match(call.arguments.join(" "), /superseded by a seek/);
});

test("stop() in a handler ends a response that has arrived whole", async (context) => {
  const { client } = await startMockNode(context, sendCompleteStream(EVENT));

  const consumer = client.consumeEvents(() => void consumer.stop());

  await assert.doesNotReject(consumer.done);
});

for (const listener of ["onConnected", "onRetry"]) {
  test(`a rejected ${listener} stops the consumer with its error`, async (context) => {
    const { client } = await startMockNode(
      context,
      sendCompleteStream({ type: "ready", consumer_epoch: 0, after_offset: 0 }),
    );
    const failure = new Error("The database is down");

    await assert.rejects(client.consumeEvents(ignore, { [listener]: () => Promise.reject(failure) }).done, failure);
  });
}

test("a consumer with one URL leaves an unresponsive stream and unresponsive attempts after short timeouts", async (context) => {
  const { client, requests } = await startMockNode(
    context,
    (response, request): unknown => requests.length === 1 && startStream(response, request),
  );
  const timeouts: (string | undefined)[] = [];

  client.consumeEvents(ignore, { onRetry: ({ message }) => timeouts.push(/in (\d+) ms/.exec(message)?.[1]) });
  await waitUntil("three attempts time out", () => timeouts.length >= 3);

  assert.deepEqual(timeouts.slice(0, 3), ["1200", "400", "400"]);
  assert.equal(requests[0]?.url.searchParams.get("heartbeat_ms"), "500");
});

test("short attempts continue after one slow response, and end while most are slow", () => {
  const endpoints = new Endpoints(["http://127.0.0.1"]);

  endpoints.reportSuccess(5000);
  assert.equal(endpoints.allowsShortAttempts, true);
  for (let count = 0; count < 5; count++) endpoints.reportSuccess(500);
  assert.equal(endpoints.allowsShortAttempts, false);
});

test("a command goes to the addressed call until that answers call_superseded", async (context) => {
  const responders: Responder[] = [
    (response) => sendProblem(response, 504, "outcome_unknown", "unknown"),
    (response) => response.destroy(),
    (response) => sendProblem(response, 409, "call_superseded", "rejected"),
  ];
  const { client, requests } = await startMockNode(context, (response, request) =>
    responders.shift()!(response, request),
  );

  await assert.rejects(client.sendCommand("c1", { type: "hangup" }), { code: "call_superseded", outcome: "rejected" });

  assert.deepEqual(
    requests.map(({ url }) => url.pathname),
    Array(3).fill("/v1/calls/c1/commands"),
  );
});

test("WebSocket commands use HTTP behind a proxy that removes the Upgrade header", async (context) => {
  const { client, requests } = await startMockNode(
    context,
    (response, { body }) => (body ? sendJson(response) : sendProblem(response, 400, "invalid_request", "rejected")),
    { commandTransport: "websocket" },
  );

  await client.sendCommand("c1", { type: "hangup" });
  await client.sendCommand("c2", { type: "hangup" });

  assert.deepEqual(
    requests.map(({ url }) => url.pathname),
    ["/v1/commands", "/v1/calls/c1/commands", "/v1/calls/c2/commands"],
  );
});

test("an attribute's number is an ExactNumber only if a number would round it, and is sent back unchanged", () => {
  const texts = ["9007199254740993", "-0.12345678901234567891", "1E+400", "1E-400", `9.${"9".repeat(997)}E+1006`];
  const others = [9007199254740991, 0.30000000000000004, 1e-7, 0, '":9007199254740993\\'];
  const json = `{"attributes":{"a":${JSON.stringify(others)},"b":[${texts.join(",")}]},"offset":1800000000000000}`;

  const parsed = parseJson(json) as object;

  assert.deepEqual(parsed, {
    attributes: { a: others, b: texts.map((text) => new ExactNumber(text)) },
    offset: 1.8e15,
  });
  assert.equal(formatJson(parsed), json);
  assert.equal(formatJson({ id: 2n ** 64n }), '{"id":18446744073709551616}');
  assert.throws(() => formatJson({ score: NaN }), /"score" must be a finite number/);
});

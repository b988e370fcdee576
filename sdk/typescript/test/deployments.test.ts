import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
import type { CallswitchError } from "../src/index.js";
import { type Responder, sendJson, sendProblem, startMockNode, startStream } from "./support/mock-node.js";

test("the manual's getTicketPath fails at a server error, so that the consumer retries it", async () => {
  const manual = readFileSync(`${ROOT_DIRECTORY}docs/applications/typescript-sdk.md`, "utf8");
  const source = /getTicketPath: (async.*?),\n}\);/s.exec(manual)![1]!;
  const fetch = () => Promise.resolve(new Response("Bad Gateway", { status: 502 }));

  await assert.rejects(async () => (runInNewContext(source, { fetch }) as () => Promise<string>)(), /502/);
});

test("a deletion that a proxy has repeated is not reported as rejected", async (context) => {
  // The response to a DELETE is that of the proxy's second attempt.
  const { client } = await startMockNode(context, (response) =>
    response.req.method === "DELETE"
      ? sendProblem(response, 404, "subscription_not_found", "rejected")
      : sendJson(response),
  );

  const outcome = await client.deleteSubscription("billing").catch((error: CallswitchError) => error.outcome);

  assert.notEqual(outcome, "rejected", "The deletion took effect");
});

/** Each response takes 1.3 s, as on a new TLS connection with a round trip of 430 ms. The client has its default timeouts. */
function startDistantNode(context: TestContext, respond: Responder) {
  const respondAfterDelay: Responder = (response, request) => setTimeout(1300).then(() => respond(response, request));
  return startMockNode(context, respondAfterDelay, { attemptTimeoutMs: undefined });
}

test("once a stream has shown that its only URL is slow, a reconnect and a request each take one attempt", async (context) => {
  const { client, requests } = await startDistantNode(context, (response, request) => {
    if (request.url.pathname !== "/v1/events") return sendJson(response);
    startStream(response, request);
    response.end();
  });
  const requestCounts: number[] = [];
  const consumer = client.consumeEvents(() => undefined, {
    onConnected: () => requestCounts.push(requests.length),
    onRetry: () => undefined,
  });
  await waitUntil("the stream has reconnected", () => requestCounts.length >= 2);
  await consumer.stop();
  await client.getSubscription("billing");

  assert.equal(requestCounts[1]! - requestCounts[0]!, 1);
  assert.equal(requests.filter(({ url }) => url.pathname !== "/v1/events").length, 1);
});

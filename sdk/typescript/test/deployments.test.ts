import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { ROOT_DIRECTORY, testExpectedFailure } from "@callswitch/testing";
import type { CallswitchError } from "../src/index.js";
import { sendJson, sendProblem, startMockNode, startStream } from "./support/mock-node.js";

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

testExpectedFailure(
  "a consumer with several URLs connects to a gateway of release 0.1.0",
  { bug: "sdks-10", message: "invalid_request" },
  async (context) => {
    const { url } = await startMockNode(context, (response, request) =>
      request.url.searchParams.has("movable")
        ? sendProblem(response, 400, "invalid_request", "rejected")
        : startStream(response, request),
    );
    const { client } = await startMockNode(context, () => undefined, { urls: [`${url}/a`, `${url}/b`] });

    await client.consumeEvents(() => undefined).waitUntilReady();
  },
);

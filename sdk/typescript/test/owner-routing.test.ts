import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { waitUntil } from "@callswitch/testing";
import { CallswitchClient, type ClientOptions } from "../src/index.js";
import { sendJson, sendProblem, startMockNode } from "./support/mock-node.js";

/** Starts two nodes, of which the client prefers the first. A command's `sequence` is the index of its node. */
async function startNodes(context: TestContext, options: Partial<ClientOptions> = {}) {
  const owner = { shards: [12], offline: false, peerDegraded: false };
  const first = await startMockNode(context, (response, { url }) => {
    if (url.pathname !== "/v1/shards") sendJson(response, { sequence: 0 });
    else if (owner.peerDegraded) sendJson(response, { owned_shards: [], degraded: true });
    else sendProblem(response, 404, "not_found", "rejected");
  });
  const second = await startMockNode(context, (response, { url }) => {
    if (url.pathname === "/v1/shards") sendJson(response, { owned_shards: owner.shards });
    else if (owner.offline) sendProblem(response, 503, "call_offline", "refused");
    else sendJson(response, { sequence: 1 });
  });
  const random = context.mock.method(Math, "random", () => 0);
  const client = new CallswitchClient({
    urls: [first.url, second.url],
    token: "token",
    attemptTimeoutMs: 30_000,
    ...options,
  });
  random.mock.restore();
  context.after(() => client.close());
  const findNodeIndex = async (callId: string) => (await client.sendCommand(callId, { type: "hangup" })).sequence;
  return { client, owner, ownerRequests: second.requests, findNodeIndex };
}

test("sends to a call's owner, and follows a move of its shard", async (context) => {
  const { owner, findNodeIndex } = await startNodes(context);
  await waitUntil("the owner gets a command", async () => (await findNodeIndex("c12-3f")) === 1);
  assert.deepEqual(await Promise.all(["f12-1", "c1-2", "unknown"].map(findNodeIndex)), [1, 0, 0]);

  owner.shards = [1];
  await waitUntil("the move is known", async () => (await findNodeIndex("c12-3f")) === 0);
  assert.equal(await findNodeIndex("c1-2"), 1);
});

test("retries elsewhere after the owner fails, and then avoids it", async (context) => {
  const { owner, ownerRequests, findNodeIndex } = await startNodes(context);
  await waitUntil("the owner gets a command", async () => (await findNodeIndex("c12-3f")) === 1);
  owner.offline = true;
  ownerRequests.length = 0;

  assert.deepEqual([await findNodeIndex("c12-3f"), await findNodeIndex("c12-3f")], [0, 0]);
  assert.equal(ownerRequests.length, 1);
});

test("leaves a node that reports that it is degraded", async (context) => {
  const { owner, findNodeIndex } = await startNodes(context);
  assert.equal(await findNodeIndex("c1-2"), 0);
  owner.peerDegraded = true;
  await waitUntil("the other node forwards a command", async () => (await findNodeIndex("c1-2")) === 1);
});

test("sends creations to a node that owns shards", async (context) => {
  const { client, owner } = await startNodes(context);
  owner.shards = [0];
  const createCall = () => client.createCall({ type: "originate", to: "100" });
  assert.equal((await createCall()).sequence, 0);
  await waitUntil("the owner gets a creation", async () => (await createCall()).sequence === 1);
});

test("asks for no shards without ownerRouting", async (context) => {
  const { ownerRequests, findNodeIndex } = await startNodes(context, { ownerRouting: false });
  for (let count = 0; count < 30; count++) await findNodeIndex("c12-3f");
  assert.deepEqual(ownerRequests, []);
});

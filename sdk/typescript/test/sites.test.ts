import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test, type TestContext } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { waitUntil } from "@callswitch/testing";
import { CallswitchClient, type ClientOptions } from "../src/index.js";
import { formatMessages, sendJson, sendProblem, startMockNode, startStream } from "./support/mock-node.js";

const ORIGINATE = { type: "originate", to: "100" } as const;

function computeShard(requestId: unknown): number {
  const input = Buffer.from(`dialer\u00ff${String(requestId)}`, "latin1");
  return Number(BigInt.asUintN(3, createHash("sha256").update(input).digest().readBigInt64BE(8)));
}

function formatShards(online: number[], offline: number[]) {
  return { application: "dialer", shard_count: 8, creation_shards: online, offline_shards: offline };
}

/** The first request id's shard is offline. Like a node, the mock refuses it later than an attempt's timeout. */
async function startOutage(context: TestContext, options: Partial<ClientOptions> & { losesFirstAttempt?: boolean }) {
  const requestIds: unknown[] = [];
  const { client } = await startMockNode(
    context,
    async (response, { url, body }) => {
      if (url.pathname === "/v1/shards") {
        const shard = computeShard(requestIds[0]);
        return sendJson(response, formatShards([(shard + 1) % 8], [shard]));
      }
      requestIds.push(body?.request_id);
      if (options.losesFirstAttempt && requestIds.length === 1) return response.destroy();
      if (body?.request_id !== requestIds[0] || requestIds.length > 2) return sendJson(response, { sequence: 1 });
      await waitForDelay(1700);
      sendProblem(response, 503, "call_offline", "refused");
    },
    { attemptTimeoutMs: 1000, ...options },
  );
  return { client, requestIds };
}

test("creates calls on the shards of its site, or beside a related call", async (context) => {
  const { client, requests } = await startMockNode(
    context,
    (response, { url }) => sendJson(response, url.pathname === "/v1/shards" ? formatShards([3, 999], [5]) : {}),
    { site: "us east" },
  );
  await client.createCall(ORIGINATE);

  assert.equal(requests[0]?.url.searchParams.get("site"), "us east");
  assert.equal(computeShard(requests.find(({ body }) => body)?.body?.request_id), 3);
  const shards = ["c6-3f", "c5-3f", "c77-3f"].map((callId) => computeShard(client.generateCreationId(callId)));
  assert.deepEqual(shards, [6, 3, 3]);
});

test("replaces a generated id that its offline shard has refused", async (context) => {
  const { client, requestIds } = await startOutage(context, {});
  await client.createCall(ORIGINATE);
  assert.deepEqual(requestIds.map(computeShard).slice(1), [(computeShard(requestIds[0]) + 1) % 8]);
});

test("keeps an id that may have taken effect, or that the application chose", async (context) => {
  const lost = await startOutage(context, { losesFirstAttempt: true, attemptTimeoutMs: 30_000 });
  const chosen = await startOutage(context, { attemptTimeoutMs: 30_000 });
  await Promise.all([lost.client.createCall(ORIGINATE), chosen.client.createCall({ ...ORIGINATE, request_id: "r" })]);
  assert.deepEqual(lost.requestIds, Array(3).fill(lost.requestIds[0]));
  assert.deepEqual(chosen.requestIds, ["r", "r", "r"]);
});

test("fails over from its site, and returns with its stream", async (context) => {
  let isEastUp = false;
  const startNode = (site: string) =>
    startMockNode(context, (response, request) => {
      if (site === "east" && !isEastUp) return response.destroy();
      if (request.url.pathname !== "/v1/events") return sendJson(response, { site });
      startStream(response, request);
      const timer = setInterval(() => response.write(formatMessages({ type: "heartbeat", offset: 8 })), 50);
      response.on("close", () => clearInterval(timer));
    });
  const [west, east] = await Promise.all([startNode("west"), startNode("east")]);
  const client = new CallswitchClient({ urls: [west.url, east.url], token: "token", site: "east" });
  context.after(() => client.close());
  client.consumeEvents(() => {}, { afterOffset: 7 });
  assert.deepEqual(await client.getCluster(), { site: "west" });
  await waitUntil("west has the stream", () => west.requests.some(({ url }) => url.pathname === "/v1/events"));

  east.requests.length = 0;
  isEastUp = true;

  const findStream = () => east.requests.find(({ url }) => url.pathname === "/v1/events");
  await waitUntil("east has the stream", () => findStream() !== undefined);
  assert.equal(findStream()?.url.searchParams.get("movable"), "false");
  assert.deepEqual(await client.getCluster(), { site: "east" });
});

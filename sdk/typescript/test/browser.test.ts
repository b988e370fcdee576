import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, test, type TestContext } from "node:test";
import { launchChromium, listenOnFreePort, startCluster, waitUntil } from "@callswitch/testing";
import { CallswitchClient } from "../src/index.js";
import { Latch } from "./support/latch.js";
import { listOffsets } from "./support/offsets.js";

const PAGE = `<!doctype html><script type="module">
  import { consumeWithTickets } from "/sdk.js";
  const consumer = consumeWithTickets((event) => handleSequence(event.sequence), { ...await getOptions(), getTicketPath });
  document.title = await consumer.waitUntilReady().then(() => "ready", (error) => error.code);
  consumer.done.catch((error) => (document.title = error.code));
</script>`;

const pageServer = createServer((request, response) => {
  const isScript = request.url === "/sdk.js";
  response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
  response.end(isScript ? readFileSync(new URL("../dist/browser.js", import.meta.url)) : PAGE);
});
const pageUrl = await listenOnFreePort(pageServer);
const cluster = await startCluster({ switchCount: 1, gatewayCount: 1, settings: { "http.cors_origins": [pageUrl] } });
const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
const browser = await launchChromium();
// The tabs of one context share a connection pool.
const browserContext = await browser.newContext();
after(async () => {
  await Promise.all([browser.close(), client.close(), cluster.stop()]);
  pageServer.close();
});

/** Opens a tab that consumes an agent's events, and resolves once its consumer is ready or has failed. */
async function openTab(context: TestContext, agentId: string, options: object = {}, handlerResult?: Promise<void>) {
  const page = await browserContext.newPage();
  context.after(() => page.close());
  const tab = { status: "", sequences: [] as number[], frameCount: 0, closedSocketCount: 0 };
  page.on("websocket", (socket) => {
    socket.on("framereceived", () => tab.frameCount++).on("close", () => tab.closedSocketCount++);
  });
  await page.exposeFunction("getOptions", () => ({ urls: cluster.gatewayUrls, ...options }));
  await page.exposeFunction("getTicketPath", async () => (await client.createTicket({ agent_ids: [agentId] })).path);
  await page.exposeFunction("handleSequence", (sequence: number) => {
    tab.sequences.push(sequence);
    return handlerResult;
  });
  await page.goto(pageUrl);
  tab.status = await waitUntil("the consumer is ready or has failed", () => page.title());
  return tab;
}

async function callAgent(agent_id: string): Promise<string> {
  const call = { type: "originate", trunk: "manual", to: "200", agent_id, ring_timeout_ms: 600_000 } as const;
  return (await client.createCall(call)).call_id;
}

test("eight tabs consume from one gateway, although a browser allows it six HTTP connections", async (context) => {
  const tabs = [];
  while (tabs.length < 8) tabs.push(await openTab(context, "tabs"));

  await callAgent("tabs");

  for (const { sequences } of tabs) {
    await waitUntil("the tab has an event", () => sequences.length > 0);
    assert.deepEqual(sequences, [1]);
  }
});

test("the transport sse opens no WebSocket", async (context) => {
  const tab = await openTab(context, "sse", { transport: "sse" });

  await callAgent("sse");

  await waitUntil("the tab has an event", () => tab.sequences.length > 0);
  assert.equal(tab.frameCount, 0);
});

test("a refused WebSocket upgrade stops the consumer with the gateway's error", async (context) => {
  assert.equal((await openTab(context, "refused", { afterOffset: Number.MAX_SAFE_INTEGER })).status, "invalid_request");
});

test("a blocked handler closes its WebSocket, and then gets every event once", async (context) => {
  const eventCount = 400;
  const latch = new Latch();
  const tab = await openTab(context, "blocked", {}, latch.released);
  const callId = await callAgent("blocked");

  for (let sequence = 2; sequence <= eventCount; sequence++) {
    await client.sendCommand(callId, { type: "set_attributes", attributes: { text: `${sequence}`.padEnd(30_000) } });
  }
  await waitUntil("the WebSocket is closed", () => tab.closedSocketCount > 0);
  latch.release();

  await waitUntil("every event is handled", () => tab.sequences.includes(eventCount));
  assert.deepEqual(tab.sequences, listOffsets(0, eventCount));
});

async function openTicketPage(context: TestContext, urls: readonly string[], getTicketPath: () => unknown) {
  const page = await browserContext.newPage();
  context.after(() => page.close());
  await page.exposeFunction("getOptions", () => ({ urls }));
  await page.exposeFunction("getTicketPath", getTicketPath);
  await page.exposeFunction("handleSequence", () => undefined);
  await page.goto(pageUrl);
  return page;
}

test("a reconnecting WebSocket does not take a recreated subscription", async (context) => {
  const path = "/v1/subscriptions/recreated";
  const createSubscription = () => client.createSubscription("recreated", { filter: { agent_ids: ["recreated"] } });
  const readEpoch = async () => (await client.sendRequest<{ consumer_epoch: number }>("GET", path)).consumer_epoch;
  await createSubscription();
  const recreation = new Latch();
  let isReady = false;
  const reconnection = new Latch();
  const page = await openTicketPage(context, cluster.gatewayUrls, async (): Promise<string> => {
    if (isReady) {
      reconnection.release();
      await recreation.released;
    }
    const request = { path: `${path}/events`, ttl_seconds: isReady ? 60 : 3 };
    return (await client.sendRequest<{ path: string }>("POST", "/v1/tickets", request)).path;
  });
  assert.equal(await waitUntil("the consumer is ready", () => page.title()), "ready");
  isReady = true;
  await reconnection.released;

  await client.sendRequest("DELETE", path);
  await createSubscription();
  recreation.release();

  await waitUntil("it fails or reconnects", async () => (await page.title()) !== "ready" || (await readEpoch()) > 0);
  assert.equal(await readEpoch(), 0);
  assert.equal(await page.title(), "consumer_superseded");
});

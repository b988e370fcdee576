import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, test, type TestContext } from "node:test";
import { type CallEvent, CallswitchClient, type ControlMessage, type Ticket } from "@callswitch/sdk";
import { launchChromium, listenOnFreePort, repeatUntilStopped, startCluster, waitUntil } from "@callswitch/testing";
import { EventSource as NodeEventSource } from "eventsource";
import WebSocket from "ws";
import { parseWebSocketMessages } from "./support/checked-channels.js";

const pageServer = createServer((_, response) =>
  response.setHeader("content-type", "text/html").end("<!doctype html>"),
);
const pageUrl = await listenOnFreePort(pageServer);
const cluster = await startCluster({ switchCount: 1, settings: { "http.cors_origins": [pageUrl] } });
const [gatewayUrl, ...otherGatewayUrls] = cluster.gatewayUrls as [string, ...string[]];
const client = new CallswitchClient({ urls: otherGatewayUrls, token: cluster.token });
const authorization = `Bearer ${cluster.token}`;
const browser = await launchChromium();
after(async () => {
  await Promise.all([browser.close(), client.close(), cluster.stop()]);
  pageServer.close();
});

/** Connects to `path` until the test ends, and returns a function that lists the received offsets. */
type ClientFactory = (context: TestContext, path: string) => OffsetReader | Promise<OffsetReader>;
type OffsetReader = () => number[] | Promise<number[]>;

async function connectChromium(context: TestContext, path: string): Promise<OffsetReader> {
  const ticket = await client.sendRequest<Ticket>("POST", "/v1/tickets", { path });
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(pageUrl);
  const handle = await page.evaluateHandle((url) => {
    const offsets: number[] = [];
    new EventSource(url).onmessage = ({ data }) => offsets.push((JSON.parse(data as string) as CallEvent).offset);
    return offsets;
  }, gatewayUrl + ticket.path);
  return () => handle.jsonValue();
}

function connectEventSource(context: TestContext, path: string): OffsetReader {
  const offsets: number[] = [];
  const source = new NodeEventSource(gatewayUrl + path, {
    fetch: (url, request) => fetch(url, { ...request, headers: { ...request.headers, authorization } }),
  });
  context.after(() => source.close());
  source.onmessage = ({ data }) => offsets.push((JSON.parse(data as string) as CallEvent).offset);
  return () => offsets;
}

/** `ws` does not reconnect by itself, so this is the loop that an application needs. */
function connectWebSocket(context: TestContext, path: string): OffsetReader {
  const offsets: number[] = [];
  let socket: WebSocket;
  let stopped = false;
  function openSocket(): void {
    if (stopped) return;
    const url = new URL(gatewayUrl + path);
    if (offsets.length > 0) url.searchParams.set("after_offset", String(offsets.at(-1)));
    socket = new WebSocket(url, { headers: { authorization } })
      .on("message", (data: Buffer, isBinary) => {
        assert.equal(isBinary, url.searchParams.has("compression"));
        for (const message of parseWebSocketMessages<CallEvent | ControlMessage>(data, isBinary)) {
          if ("offset" in message) offsets.push(message.offset);
        }
      })
      .on("error", () => socket.terminate())
      .on("close", () => setTimeout(openSocket, 100));
  }
  openSocket();
  context.after(() => {
    stopped = true;
    socket.terminate();
  });
  return () => offsets;
}

const CLIENT_FACTORIES: Record<string, ClientFactory> = {
  chromium: connectChromium,
  eventsource: connectEventSource,
  ws: connectWebSocket,
};

test("Chromium, eventsource and ws resume across a gateway's crash and restart with no gap or repeat", async (context) => {
  const { offset: startOffset } = await client.getSnapshot();
  const { call_id } = await client.createCall({ type: "originate", trunk: "manual", to: "200" });
  const readers = new Map<string, OffsetReader>();
  for (const [name, connectClient] of Object.entries(CLIENT_FACTORIES)) {
    await client.createSubscription(name, { start: "earliest" });
    for (const path of ["/v1/events?after_offset=0", `/v1/subscriptions/${name}/events`]) {
      readers.set(`${name} on ${path}`, await connectClient(context, path));
    }
  }
  // The eventsource package uses the fetch of Node.js 20, which has no Zstandard decoder.
  for (const name of ["chromium", "ws"]) {
    readers.set(
      `${name} with zstd`,
      await CLIENT_FACTORIES[name]!(context, "/v1/events?after_offset=0&compression=zstd"),
    );
  }
  // The cluster has one call, so its sequence counts the offsets.
  let lastOffset = startOffset + 1;
  const stopTraffic = repeatUntilStopped(async () => {
    const attributes = { text: "é\n😀".repeat((lastOffset - startOffset) % 500) };
    lastOffset = startOffset + (await client.sendCommand(call_id, { type: "set_attributes", attributes })).sequence;
  });
  context.after(stopTraffic);
  async function waitForOffset(offset: number): Promise<void> {
    for (const [name, readOffsets] of readers) {
      await waitUntil(`${name} has offset ${offset}`, async () => (await readOffsets()).includes(offset));
    }
  }

  await waitForOffset(startOffset + 20);
  for (const signal of ["SIGKILL", "SIGTERM"] as const) {
    await cluster.killNode(gatewayUrl, signal);
    const offsetAtExit = lastOffset;
    await waitUntil("events are saved while the gateway is down", () => lastOffset > offsetAtExit + 20);
    await cluster.restartNode(gatewayUrl);
    await waitForOffset(lastOffset + 20);
  }
  await stopTraffic();
  await waitForOffset(lastOffset);

  const expectedOffsets = Array.from({ length: lastOffset - startOffset }, (_, index) => startOffset + index + 1);
  for (const [name, readOffsets] of readers) assert.deepEqual(await readOffsets(), expectedOffsets, name);
});

test("Chromium opens a stream only from a listed origin and with the ticket's own filter", async (context) => {
  const { path } = await client.createTicket({ agent_ids: ["a17"] });
  const page = await browser.newPage();
  context.after(() => page.close());
  async function openStream(origin: string, streamPath: string): Promise<unknown> {
    await page.goto(origin);
    return page.evaluate(async (url) => {
      const source = new EventSource(url);
      const event = await new Promise<Event>((resolve) => (source.onopen = source.onerror = resolve));
      source.close();
      return event.type;
    }, gatewayUrl + streamPath);
  }

  assert.equal(await openStream(pageUrl, path), "open");
  assert.equal(await openStream(pageUrl, path.replace("a17", "a18")), "error");
  assert.equal(await openStream(pageUrl.replace("127.0.0.1", "localhost"), path), "error");
});

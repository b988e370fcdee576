import assert from "node:assert/strict";
import { connect, createServer } from "node:net";
import { after, test, type TestContext } from "node:test";
import { listenOnFreePort, startCluster, waitUntil } from "@callswitch/testing";
import { type CallEvent, CallswitchClient, type ClientOptions } from "../src/index.js";

const MANUAL_CALL = { type: "originate", trunk: "manual", to: "200" } as const;
const cluster = await startCluster({ gatewayCount: 1 });
const gatewayUrl = cluster.gatewayUrls[0]!;
after(() => cluster.stop());

/** Returns a client that starts with the first of its URLs. */
function createClient(context: TestContext, options: Partial<ClientOptions> = {}): CallswitchClient {
  const random = context.mock.method(Math, "random", () => 0);
  const client = new CallswitchClient({ urls: [gatewayUrl], token: cluster.token, ...options });
  random.mock.restore();
  context.after(() => client.close());
  return client;
}

/** Relays connections to `url`, but calls `onReply` instead of relaying a command's reply. */
function startReplyInterceptor(context: TestContext, url: string, onReply: () => void): Promise<string> {
  const server = createServer((downstream) => {
    const upstream = connect(Number(new URL(url).port), "127.0.0.1");
    downstream.pipe(upstream);
    upstream.on("data", (data) => (data.includes('"sequence"') ? onReply() : downstream.write(data)));
    upstream.on("error", () => downstream.destroy()).on("close", () => downstream.destroy());
    downstream.on("error", () => upstream.destroy());
  });
  context.after(() => server.close());
  return listenOnFreePort(server);
}

async function endCallAndGetJournal(client: CallswitchClient, callId: string): Promise<CallEvent[]> {
  const { sequence } = await client.sendCommand(callId, { type: "hangup" });
  return waitUntil(`the journal of ${callId} is complete`, async () => {
    const events = await client.getJournal(callId).catch(() => []);
    return events.length === sequence ? events : undefined;
  });
}

for (const commandTransport of ["http", "websocket"] as const) {
  test(`${commandTransport}: controls a call, and reports rejections`, async (context) => {
    const client = createClient(context, { commandTransport });
    const { call_id, leg_id } = await client.createCall(MANUAL_CALL);
    assert.deepEqual(await client.sendSignal(call_id, { type: "answer", leg_id, signal_sequence: 1 }), {
      leg_id,
      signal_sequence: 1,
    });
    assert.equal((await client.getCall(call_id)).legs[0]?.state, "answered");
    await assert.rejects(client.sendCommand(call_id, { type: "play", text: "x".repeat(5_000_000) }), {
      code: "request_too_large",
    });

    const { successors } = await client.sendCommand(call_id, { type: "blind_transfer", leg_id, to: "300" });

    await assert.rejects(client.sendCommand(call_id, { type: "hangup" }), {
      status: 409,
      code: "call_superseded",
      outcome: "rejected",
      successors,
    });
    await assert.rejects(createClient(context, { commandTransport, token: "wrong" }).createCall(MANUAL_CALL), {
      code: "unauthorized",
    });
  });

  test(`${commandTransport}: a command takes effect once if its owner dies before the reply arrives`, async (context) => {
    const observer = createClient(context);
    const { call_id } = await observer.createCall(MANUAL_CALL);
    const { owner } = await observer.getCall(call_id);
    let ownerExit: Promise<void> | undefined;
    const ownerUrl = await startReplyInterceptor(context, cluster.getNode(owner).url, () => {
      ownerExit ??= cluster.killNode(owner);
    });
    const client = createClient(context, {
      commandTransport,
      commandUrls: [ownerUrl, gatewayUrl],
      attemptTimeoutMs: 10_000,
    });

    const result = await client.sendCommand(call_id, { type: "dial", to: "300" });

    assert.ok(ownerExit, `${owner} sent no reply`);
    await ownerExit;
    const journal = await endCallAndGetJournal(observer, call_id);
    assert.deepEqual(
      journal
        .filter(({ type }) => type === "leg.created")
        .map((event) => [event.request_id, event.sequence, event.leg_id]),
      [[result.request_id, result.sequence, result.leg_id]],
    );
    assert.notEqual(journal.at(-1)?.owner, owner);
    await cluster.restartNode(owner);
  });

  test(`${commandTransport}: concurrent commands fail over from an unresponsive node, and each takes effect once`, async (context) => {
    const client = createClient(context, {
      commandTransport,
      commandUrls: [cluster.getNode("switch-1").url, gatewayUrl],
    });
    const { call_id } = await client.createCall(MANUAL_CALL);
    // The larger count also needs two journal pages.
    const commandCount = commandTransport === "http" ? 50 : 1500;

    cluster.pauseNode("switch-1");
    const results = await Promise.all(
      Array.from({ length: commandCount }, (_, index) =>
        client.sendCommand(call_id, { type: "set_attributes", attributes: { index } }),
      ),
    );
    await cluster.resumeNode("switch-1");

    const journal = await endCallAndGetJournal(client, call_id);
    assert.equal(journal.filter(({ type }) => type === "call.attributes_changed").length, commandCount);
    results.forEach(({ sequence }, index) => assert.deepEqual(journal[sequence - 1]?.data, { attributes: { index } }));
  });
}

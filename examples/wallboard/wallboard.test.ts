import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";
import { startProxy } from "../support/test-proxy.js";
import { Wallboard } from "./wallboard.js";

const { cluster, client, startExample } = await startFixture();

async function enqueueCaller(queue: string) {
  const caller = await client.createCall({ type: "incoming", from: "+15550100", to: "800" });
  await client.sendCommand(caller.call_id, { type: "answer", leg_id: caller.leg_id });
  await client.sendCommand(caller.call_id, { type: "enqueue", queue });
  return caller;
}

test("its snapshot and stream give the figures of a later snapshot, also across an outage", async () => {
  const [first, second] = [await enqueueCaller("sales"), await enqueueCaller("sales")];
  const wallboard = startExample("wallboard");
  await wallboard.waitForOutput(/"connected":true.*"sales","callCount":2,"waitingCount":2/);
  await cluster.killNode("gateway-1");
  await wallboard.waitForOutput(/"connected":false.*"sales"/);
  await cluster.restartNode("gateway-1");

  const agent = await client.createCall({ type: "originate", to: "2041", agent_id: "a17" });
  await client.sendCommand(first.call_id, { type: "bridge", other_call_id: agent.call_id });
  await client.sendCommand(second.call_id, { type: "enqueue", queue: "support" });
  await client.sendCommand((await enqueueCaller("sales")).call_id, { type: "hangup" });
  await client.sendCommand((await enqueueCaller("sales")).call_id, { type: "dial", to: "2042", agent_id: "a18" });
  const { call_id, leg_id } = await enqueueCaller("support");
  await client.sendCommand(call_id, { type: "blind_transfer", leg_id, agent_id: "a19" });

  const calls = await waitUntil("every agent has answered", async () => {
    const { calls } = await client.getSnapshot();
    return calls.flatMap(({ legs }) => legs).filter((leg) => leg.agent_id && leg.answered_at).length === 3
      ? calls
      : undefined;
  });
  const expected = new Wallboard(calls).computeFigures();
  assert.deepEqual(
    expected.map((row) => [row.queue, row.callCount, row.waitingCount, row.talkingAgentCount]),
    [
      ["sales", 2, 0, 2],
      ["support", 2, 1, 1],
    ],
  );
  await wallboard.waitForOutput(new RegExp(JSON.stringify(expected).replace(/\W/g, "\\$&")));
});

test("says that it is out of date while its stream is connected but behind", async (context) => {
  let isBehind = true;
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, async ({ url }, response) => {
    const offset = Number(/after_offset=(\d+)/.exec(url!)?.[1]);
    if (!offset || !isBehind) return;
    response.writeHead(200, { "content-type": "text/event-stream" });
    response.write(`data: {"type":"ready","consumer_epoch":0,"after_offset":${offset}}\n\n`);
    while (isBehind && !response.destroyed) {
      response.write(`data: {"type":"heartbeat","scanned_offset":${offset}}\n\n`);
      await setTimeout(50);
    }
    response.end();
  });
  const wallboard = startExample("wallboard", [], environment);
  context.after(() => wallboard.stop());
  await wallboard.waitForOutput(/"connected":true/);

  await enqueueCaller("delayed");

  await wallboard.waitForOutput(/"connected":true.*\n(\{"connected":false.*\n){3}/);
  isBehind = false;
  await wallboard.waitForOutput(/(\{"connected":true.*"delayed".*\n){8}/);
});

test("with a wrong token, it exits with a plain message", async () => {
  const wallboard = startExample("wallboard", [], { CALLSWITCH_TOKEN: "wrong" });

  await assert.rejects(
    wallboard.waitForOutput(/"connected":true/),
    /status 1:\nThe cluster refused CALLSWITCH_TOKEN: .*\n$/,
  );
});

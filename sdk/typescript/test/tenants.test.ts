import assert from "node:assert/strict";
import { after, test } from "node:test";
import { startCluster, waitUntil } from "@callswitch/testing";
import { type CallEvent, CallswitchClient } from "../src/index.js";

const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
const options = { urls: cluster.gatewayUrls, token: cluster.token };
const admin = new CallswitchClient(options);
after(() => admin.close().then(() => cluster.stop()));

for (const commandTransport of ["http", "websocket"] as const) {
  test(`an operator's client acts as its tenant in streams and in commands over ${commandTransport}`, async (context) => {
    const tenant = commandTransport;
    await admin.sendRequest("PUT", `/v1/tenants/${tenant}`, {});
    const client = new CallswitchClient({ ...options, tenant, commandTransport });
    context.after(() => client.close());
    const events: CallEvent[] = [];
    await client.consumeEvents((event) => void events.push(event)).waitUntilReady();

    const creation = { type: "originate", trunk: "manual", to: "100" } as const;
    const foreignCall = await admin.createCall(creation);
    const call = await client.createCall(creation);

    await assert.rejects(client.sendCommand(foreignCall.call_id, { type: "hangup" }), { code: "call_not_found" });
    await waitUntil("an event arrives", () => events.length > 0);
    assert.deepEqual([events[0]!.call_id, events[0]!.tenant], [call.call_id, tenant]);
  });
}

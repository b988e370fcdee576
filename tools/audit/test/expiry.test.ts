import assert from "node:assert/strict";
import { test } from "node:test";
import { waitUntil } from "../src/wait.js";
import { Application, assertProblem } from "./support/application.js";
import { Cluster } from "./support/cluster.js";

const RETENTION_SETTINGS = ["cluster_settings.event_retention", "cluster_settings.request_id_lifetime"];

test("expired outcomes and events are 410, and retention waits for a subscription", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.remove());
  await cluster.start(...RETENTION_SETTINGS.map((key) => `--set=${key}=1s`));
  const api = new Application(cluster);
  const path = "/v1/subscriptions/billing";
  await api.requireSuccess("PUT", path, {});
  const liveCall = await api.createCall();
  await api.waitForResultEvent(liveCall);
  const { call_id } = await api.createCall();
  const hangup = { type: "hangup", request_id: "hangup" };
  await api.sendCommand(call_id, hangup);

  await waitUntil("the outcome's expiry", async () => (await api.sendCommand(call_id, hangup)).status !== 200);
  assertProblem(await api.sendCommand(call_id, hangup), 410, "request_expired", "expired");

  const stream = await api.openStream("sse", `${path}/events`);
  const offset = stream.ready.after_offset! + 4;
  assert.equal((await stream.readThrough(offset)).length, 4);
  await api.requireSuccess("POST", `${path}/acks`, { consumer_epoch: stream.ready.consumer_epoch, offset });
  const readJournal = () => api.sendRequest("GET", `/v1/calls/${call_id}/events`);
  await waitUntil("the events' expiry", async () => (await readJournal()).status !== 200);
  assert.equal((await readJournal()).status, 410);
  for (const transport of ["sse", "websocket"] as const) {
    await assert.rejects(api.openStream(transport, "/v1/events?after_offset=0"), /410 cursor_expired/);
  }

  const readLiveJournal = async (afterSequence: number) => {
    const page = await api.requireSuccess(
      "GET",
      `/v1/calls/${liveCall.call_id}/events?after_sequence=${afterSequence}`,
    );
    return { eventCount: (page.events as unknown[]).length, truncated: page.truncated };
  };
  assert.deepEqual(await readLiveJournal(0), { eventCount: 0, truncated: true });
  await api.sendCommand(liveCall.call_id, { type: "set_attributes", attributes: { step: 1 } });
  for (const transport of ["sse", "websocket"] as const) {
    const earliest = await api.openStream(transport, "/v1/events?start=earliest");
    assert.deepEqual(
      (await earliest.readThrough(offset + 1)).map((event) => event.sequence),
      [2],
    );
  }
  assert.deepEqual(await readLiveJournal(0), { eventCount: 1, truncated: true });
  assert.deepEqual(await readLiveJournal(1), { eventCount: 1, truncated: false });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Call, Signal } from "@callswitch/sdk";
import { countPartitionsByInstance, waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";
import { simulateOfflineCalls, startProxy } from "../support/test-proxy.js";

const { cluster, client, startExample } = await startFixture();
let assistant = startExample("assistant");

/** Starts a call on the manual trunk, and returns the caller's actions. */
async function callAssistant({ queue = "assistant" } = {}) {
  const { call_id, leg_id } = await client.createCall({
    type: "incoming",
    trunk: "manual",
    to: "800",
    queue,
  });
  let signalCount = 0;
  const sendSignal = (fields: Partial<Signal>) =>
    client.sendSignal(call_id, { ...fields, leg_id, signal_sequence: ++signalCount } as Signal);
  const waitForValue = <T>(description: string, select: (call: Call) => T) =>
    waitUntil(description, async () => (await client.getSnapshot({ call_ids: [call_id] })).calls.map(select)[0]);
  const waitForMenu = () => waitForValue("the menu plays", (call) => call.playbacks?.[0]?.playback_id);
  return {
    callId: call_id,
    legId: leg_id,
    sendSignal,
    waitForMenu,
    waitForQueue: () => waitForValue("the caller is in a queue", (call) => call.queue_stay?.queue),
    async assertTransferToSales() {
      assert.equal(await this.waitForQueue(), "sales");
      const results = (await client.getJournal(call_id)).filter((event) => event.request_id).map((event) => event.type);
      assert.deepEqual(results, ["call.created", "leg.answered", "playback.started", "gather.started", "call.split"]);
    },
    async hearMenu() {
      await sendSignal({ type: "playback_finished", playback_id: await waitForMenu() });
      await waitForValue("a gather starts", (call) => call.legs[0]?.gather);
    },
  };
}

test("transfers by a spoken keyword, after another caller has hung up", async () => {
  await (await callAssistant()).sendSignal({ type: "hangup" });
  const caller = await callAssistant();
  await caller.hearMenu();
  await caller.sendSignal({ type: "speech", text: "My router is broken" });
  assert.equal(await caller.waitForQueue(), "support");
});

test("repeats the menu once, then transfers to the operator", async () => {
  const caller = await callAssistant();
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  assert.equal(await caller.waitForQueue(), "operator");
});

test("ignores a digit that was pressed in another queue", async () => {
  const { call_id, leg_id } = await client.createCall({ type: "incoming", trunk: "manual", to: "800", queue: "ivr" });
  await client.sendCommand(call_id, { type: "answer", leg_id });
  await client.sendSignal(call_id, { type: "dtmf", digit: "1", leg_id, signal_sequence: 1 });

  await client.sendCommand(call_id, { type: "enqueue", queue: "assistant" });
  // The assistant reconciles its calls every 5 s.
  await setTimeout(8000);

  assert.ok((await client.getJournal(call_id)).every(({ type }) => type !== "call.split"));
  await client.sendCommand(call_id, { type: "hangup" });
});

test("transfers by a digit that is pressed during the menu", async () => {
  const caller = await callAssistant();
  await caller.waitForMenu();
  await caller.sendSignal({ type: "dtmf", digit: "2" });
  assert.equal(await caller.waitForQueue(), "support");
});

for (const type of ["blind_transfer", "dial"] as const) {
  test(`sends no command to a call that has an agent after ${type}`, async () => {
    const caller = await callAssistant();
    const playback_id = await caller.waitForMenu();
    const target = { to: "2041", agent_id: "a17" };
    const command = type === "dial" ? { type, ...target } : { type, ...target, leg_id: caller.legId };
    const { leg_id, successors } = await client.sendCommand(caller.callId, command);
    const callId = successors?.[0] ?? caller.callId;
    await client.sendSignal(callId, { type: "answer", leg_id: leg_id!, signal_sequence: 1 });
    await caller.sendSignal({ type: "playback_finished", playback_id });
    await caller.sendSignal({ type: "speech", text: "What is the price?" });
    const { offset } = await waitUntil("the speech is published", async () =>
      (await client.getJournal(callId)).find(({ type }) => type === "speech.transcribed"),
    );
    await waitUntil(
      "the assistant has handled the speech",
      async () => (await client.getSubscription("assistant")).acked_offset >= offset,
    );

    assert.deepEqual(
      (await client.getJournal(callId)).slice(-3).map(({ type }) => type),
      ["leg.answered", "playback.finished", "speech.transcribed"],
    );
  });
}

test("still serves a caller whom a supervisor monitors", async () => {
  const caller = await callAssistant();
  await caller.waitForMenu();
  const supervisor = await client.createCall({ type: "originate", to: "2099", agent_id: "supervisor" });
  await client.sendCommand(caller.callId, { type: "conference", other_call_id: supervisor.call_id, role: "monitor" });
  await caller.sendSignal({ type: "speech", text: "I need help" });
  await waitUntil("the caller is in the queue", async () =>
    (await client.getSnapshot({ queues: ["support"] })).calls.some((call) => call.queue_stay?.leg_id === caller.legId),
  );
});

test("ignores the digits and gathers of a caller's previous queue", async (context) => {
  await assistant.kill();
  const caller = await callAssistant({ queue: "ivr" });
  const gather = { type: "gather", leg_id: caller.legId, max_digits: 1 } as const;
  await client.sendCommand(caller.callId, { type: "answer", leg_id: caller.legId });
  await client.sendCommand(caller.callId, gather);
  await caller.sendSignal({ type: "dtmf", digit: "1" });
  await client.sendCommand(caller.callId, { type: "enqueue", queue: "assistant" });
  let snapshotCount = 0;
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, ({ url }) => {
    if (url!.startsWith("/v1/snapshot")) snapshotCount++;
  });
  const instance = startExample("assistant", [], environment);
  context.after(() => instance.kill().finally(() => (assistant = startExample("assistant"))));

  await waitUntil("a reconciliation has finished", () => snapshotCount >= 2);
  assert.equal((await client.getJournal(caller.callId)).at(-1)!.type, "call.enqueued");

  await client.sendCommand(caller.callId, gather);
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  await caller.waitForMenu();
});

test("continues the menu after a dial that is not answered", async () => {
  const caller = await callAssistant();
  await caller.hearMenu();
  const { leg_id } = await client.sendCommand(caller.callId, { type: "dial", to: "2041", agent_id: "a18" });
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  const { offset } = await waitUntil("the gather's end is published", async () =>
    (await client.getJournal(caller.callId)).find(({ type }) => type === "gather.finished"),
  );
  await waitUntil(
    "the assistant has skipped the gather's end",
    async () => (await client.getSubscription("assistant")).acked_offset >= offset,
  );
  await client.sendSignal(caller.callId, { type: "hangup", leg_id: leg_id!, signal_sequence: 1 });

  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  assert.equal(await caller.waitForQueue(), "operator");
});

test("counts the attempts from before a supervisor has joined", async () => {
  const caller = await callAssistant();
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  await caller.waitForMenu();
  const supervisor = await client.createCall({ type: "originate", to: "2099", agent_id: "supervisor" });
  await client.sendCommand(caller.callId, { type: "conference", other_call_id: supervisor.call_id, role: "monitor" });
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  assert.equal(await caller.waitForQueue(), "operator");
});

test("acknowledges past an offline call, and serves it when it returns, also after a restart", async (context) => {
  await assistant.kill();
  context.after(() => (assistant = startExample("assistant")));
  const [offlineCaller, onlineCaller] = [await callAssistant(), await callAssistant()];
  const interceptor = simulateOfflineCalls((callId) => callId === offlineCaller.callId);
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, interceptor);
  const instance = startExample("assistant", [], environment);
  await onlineCaller.waitForMenu();
  const { offset } = await client.getSnapshot();
  await waitUntil(
    "the offline call's event is acknowledged",
    async () => (await client.getSubscription("assistant")).acked_offset >= offset,
  );
  await instance.kill();

  const successor = startExample("assistant");
  await offlineCaller.hearMenu();
  await offlineCaller.sendSignal({ type: "dtmf", digit: "1" });
  await offlineCaller.assertTransferToSales();
  await successor.kill();
});

test("transfers by a digit, and repeats no command when every event is redelivered", async () => {
  const caller = await callAssistant();
  await caller.waitForMenu();
  await assistant.kill();
  await client.seekSubscription("assistant", { offset: 0 });
  await startExample("assistant").waitForOutput(new RegExp(`${caller.callId}: play`));

  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "1" });

  await caller.assertTransferToSales();
});

test("serves every caller once while two of three instances are killed", async () => {
  const others = [startExample("assistant"), startExample("assistant")];
  await waitUntil(
    "three instances share the partitions",
    async () => countPartitionsByInstance(await client.getSubscription("assistant")) === "1,1,2",
  );
  const callers = await Promise.all(Array.from({ length: 24 }, callAssistant));
  await others[0]!.kill();
  await Promise.all(callers.map((caller) => caller.hearMenu()));
  await Promise.all([...callers.map((caller) => caller.sendSignal({ type: "dtmf", digit: "1" })), others[1]!.kill()]);

  for (const caller of callers) await caller.assertTransferToSales();
});

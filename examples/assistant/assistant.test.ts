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

test("plays the menu once to an answered caller who enters the queue, or whose gather does not count", async () => {
  for (const type of ["enqueue", "blind_transfer", "gather"] as const) {
    const { callId, legId: leg_id } = await callAssistant({ queue: "ivr" });
    await client.sendCommand(callId, { type: "answer", leg_id });
    if (type === "gather") await client.sendCommand(callId, { type, leg_id, max_digits: 4 });
    const result = await client.sendCommand(
      callId,
      type === "blind_transfer" ? { type, leg_id, queue: "assistant" } : { type: "enqueue", queue: "assistant" },
    );
    const call_id = result.successors?.[0] ?? callId;
    if (type === "gather") await client.sendCommand(callId, { type: "stop_gather", leg_id });

    await waitUntil(`the menu plays after ${type}`, async () => (await client.getCall(call_id)).playbacks?.length);
    const { offset } = await waitUntil("the menu's start is published", async () =>
      (await client.getJournal(call_id)).find((event) => event.type === "playback.started"),
    );
    await waitUntil(
      "the assistant has caught up",
      async () => (await client.getSubscription("assistant")).acked_offset >= offset,
    );
    assert.equal((await client.getCall(call_id)).playbacks?.length, 1, type);
    await client.sendCommand(call_id, { type: "hangup" });
  }
});

test("starts no second menu for a call that is enqueued during the first", async () => {
  const caller = await callAssistant();
  await caller.waitForMenu();
  await client.sendCommand(caller.callId, { type: "enqueue", queue: "ivr" });
  await client.sendCommand(caller.callId, { type: "dequeue" });
  await client.sendCommand(caller.callId, { type: "enqueue", queue: "assistant" });
  const { offset } = await waitUntil("the return is published", async () =>
    (await client.getJournal(caller.callId)).find(
      ({ type, queue }) => type === "call.enqueued" && queue === "assistant",
    ),
  );
  await waitUntil(
    "the assistant has caught up",
    async () => (await client.getSubscription("assistant")).acked_offset >= offset,
  );

  assert.equal((await client.getCall(caller.callId)).playbacks?.length, 1);
  await client.sendCommand(caller.callId, { type: "hangup" });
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
  await caller.waitForMenu();
  const types = (await client.getJournal(caller.callId)).map(({ type }) => type);
  assert.deepEqual(types.slice(-2), ["call.enqueued", "playback.started"]);

  await caller.hearMenu();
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

test("answers an incoming call that is enqueued after its creation", async () => {
  const caller = await callAssistant({ queue: "ivr" });
  await client.sendCommand(caller.callId, { type: "enqueue", queue: "assistant" });
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "1" });
  await waitUntil("the caller is in sales", async () => (await caller.waitForQueue()) === "sales");
});

/** Returns the ids of the joined call and of the supervisor's leg. */
async function addMonitor(callId: string) {
  const { call_id, leg_id } = await client.createCall({
    type: "originate",
    trunk: "manual",
    to: "2099",
    agent_id: "supervisor",
  });
  await client.sendSignal(call_id, { type: "answer", leg_id, signal_sequence: 1 });
  const joined = await client.sendCommand(callId, { type: "conference", other_call_id: call_id, role: "monitor" });
  return { callId: joined.call_id, legId: leg_id };
}

test("after a restart, continues past a supervisor's join or hangup, and ignores a conversation and another queue's gather", async () => {
  const [joined, monitored, talker] = [await callAssistant(), await callAssistant(), await callAssistant()];
  await Promise.all([joined.hearMenu(), monitored.hearMenu(), talker.waitForMenu()]);
  await assistant.kill();

  await joined.sendSignal({ type: "dtmf", digit: "9" });
  await addMonitor(joined.callId);
  const monitor = await addMonitor(monitored.callId);
  await monitored.sendSignal({ type: "dtmf", digit: "9" });
  await client.sendCommand(monitor.callId, { type: "hangup", leg_id: monitor.legId });
  const agent = await client.sendCommand(talker.callId, { type: "dial", to: "2041", agent_id: "a19" });
  await client.sendSignal(talker.callId, { type: "answer", leg_id: agent.leg_id!, signal_sequence: 1 });
  await talker.sendSignal({ type: "speech", text: "Thanks for your help" });
  await client.sendSignal(talker.callId, { type: "hangup", leg_id: agent.leg_id!, signal_sequence: 2 });
  const moved = await callAssistant({ queue: "ivr" });
  await client.sendCommand(moved.callId, { type: "answer", leg_id: moved.legId });
  await client.sendCommand(moved.callId, { type: "gather", leg_id: moved.legId, max_digits: 4 });
  await moved.sendSignal({ type: "dtmf", digit: "1" });
  await client.sendCommand(moved.callId, { type: "enqueue", queue: "assistant" });
  await client.sendCommand(moved.callId, { type: "stop_gather", leg_id: moved.legId });
  const { offset } = await waitUntil("the gather's end is published", async () =>
    (await client.getJournal(moved.callId)).find(({ type }) => type === "gather.finished"),
  );
  assistant = startExample("assistant");

  await waitUntil(
    "the assistant has caught up",
    async () => (await client.getSubscription("assistant")).acked_offset >= offset,
  );
  for (const { callId } of [talker, moved]) assert.equal((await client.getCall(callId)).status, "active");
  await Promise.all([joined.waitForMenu(), monitored.waitForMenu()]);
});

test("counts every attempt although the journal lags, and continues after a request id conflict", async (context) => {
  const caller = await callAssistant();
  await caller.hearMenu();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  await caller.hearMenu();
  await assistant.kill();
  await caller.sendSignal({ type: "dtmf", digit: "9" });
  const conflictingCaller = await callAssistant();
  let staleReadCount = 0;
  let conflictCount = 0;
  const { environment } = await startProxy(context, cluster.gatewayUrls[0]!, ({ url }, response) => {
    if (url!.startsWith(`/v1/calls/${caller.callId}/events`) && ++staleReadCount <= 3) {
      response.writeHead(200, { "content-type": "application/json" }).end('{"events": [], "has_more": false}');
    } else if (url === `/v1/calls/${conflictingCaller.callId}/commands`) {
      conflictCount++;
      const problem = { status: 422, code: "request_id_conflict", outcome: "rejected", detail: "Another command" };
      response.writeHead(422, { "content-type": "application/problem+json" }).end(JSON.stringify(problem));
    }
  });
  const instance = startExample("assistant", [], environment);
  context.after(() => instance.stop().finally(() => (assistant = startExample("assistant"))));

  await instance.waitForOutput(new RegExp(`${caller.callId}: blind_transfer`));
  assert.equal(await caller.waitForQueue(), "operator");
  assert.equal((await client.getJournal(caller.callId)).filter(({ type }) => type === "playback.started").length, 2);
  await waitUntil("a command has a conflict", () => conflictCount > 0);
  await conflictingCaller.sendSignal({ type: "hangup" });
  await instance.kill();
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

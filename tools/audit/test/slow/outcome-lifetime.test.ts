import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Application, assertProblem } from "../support/application.js";
import { Cluster } from "../support/cluster.js";

test("with default settings, a closed call's outcomes last 14 minutes and a restart, and not 16", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.remove());
  await cluster.start();
  const api = new Application(cluster);
  const dial = { type: "dial", to: "2041", request_id: "dial" };
  async function createDialedCall(requestId: string) {
    const call = await api.createCall({ request_id: requestId });
    return { call, callId: call.call_id, outcome: await api.runCommand(call.call_id, dial) };
  }
  const live = await createDialedCall("live");
  const ended = await createDialedCall("ended");
  const source = await createDialedCall("source");
  const joined = await api.runCommand((await api.createCall()).call_id, {
    type: "conference",
    other_call_id: source.callId,
  });
  await api.runCommand(ended.callId, { type: "hangup" });
  const closedMs = Date.now();
  const waitForMinute = (minute: number) => sleep(closedMs + minute * 60_000 - Date.now());

  await waitForMinute(7);
  await cluster.stop("SIGTERM");
  await cluster.start();

  await waitForMinute(14);
  for (const { callId, outcome } of [live, ended, source])
    assert.deepEqual(await api.runCommand(callId, dial), outcome);
  assert.deepEqual(await api.runCommand(joined.call_id, dial), source.outcome);

  await waitForMinute(16);
  for (const { callId } of [ended, source])
    assertProblem(await api.sendCommand(callId, dial), 410, "request_expired", "expired");
  assert.deepEqual(await api.runCommand(live.callId, dial), live.outcome);
  assert.deepEqual(await api.createCall({ request_id: "ended" }), ended.call);
  // A signal still follows its leg from the expired call.
  await api.sendSignal(source.call, 1, "answer");
  await api.waitForJournal(joined.call_id, "leg.answered");
});

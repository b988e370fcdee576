import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call, Signal } from "@callswitch/sdk";
import { countPartitionsByInstance, waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";

const { client, startExample } = await startFixture();
const assistant = startExample("assistant");

/** Starts a call on the manual trunk, and returns the caller's actions. */
async function callAssistant() {
  const { call_id, leg_id } = await client.createCall({
    type: "incoming",
    trunk: "manual",
    to: "800",
    queue: "assistant",
  });
  let signalCount = 0;
  const sendSignal = (fields: Partial<Signal>) =>
    client.sendSignal(call_id, { ...fields, leg_id, signal_sequence: ++signalCount } as Signal);
  const waitForValue = <T>(description: string, select: (call: Call) => T) =>
    waitUntil(description, async () => (await client.getSnapshot({ call_ids: [call_id] })).calls.map(select)[0]);
  const waitForMenu = () => waitForValue("the menu plays", (call) => call.playbacks?.[0]?.playback_id);
  return {
    callId: call_id,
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

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CREATION, HeavyApplication } from "../support/heavy-application.js";
import { runWithProbe } from "../support/probe.js";

test("one call is transferred 13,000 times", async (context) => {
  const heavy = await HeavyApplication.start(context);
  await runWithProbe(heavy.admin, async () => {
    let callId = (await heavy.createCall()).call_id;
    let agentLegId = (await heavy.runCommand(callId, { type: "dial", to: "2041" })).leg_id;
    for (let count = 0; count < 13_000; count++) {
      const consultation = await heavy.createCall();
      const transfer = { type: "attended_transfer", other_call_id: callId, drop_leg_ids: [agentLegId] };
      callId = (await heavy.runCommand(consultation.call_id, transfer)).call_id;
      agentLegId = consultation.leg_id;
    }
  });
});

test("a call with a million commands is joined", async (context) => {
  const heavy = await HeavyApplication.start(context);
  await runWithProbe(heavy.admin, async () => {
    const { call_id: callId } = await heavy.createCall();
    const update = { type: "set_attributes", attributes: { key: 1 } };
    assert.deepEqual(await heavy.repeatCommand(callId, update, 1_000_000, 256), { 200: 1_000_000 });
    await heavy.runCommand((await heavy.createCall()).call_id, { type: "bridge", other_call_id: callId });
  });
});

test("700,000 invalid commands make only their own call refuse", async (context) => {
  const heavy = await HeavyApplication.start(context, "--shards=1");
  await runWithProbe(heavy.admin, async () => {
    const call = await heavy.createCall();
    const counts = await heavy.repeatCommand(call.call_id, { type: "unhold", leg_id: call.leg_id }, 700_000, 256);
    assert.deepEqual(Object.keys(counts), ["409", "429"]);
    await heavy.runCommand((await heavy.createCall()).call_id, { type: "dial", to: "2041" });
    await heavy.runCommand(call.call_id, { type: "hangup" });
  });
});

test("50,000 calls with 32 KiB of attributes are refused before the memory runs out", async (context) => {
  const heavy = await HeavyApplication.start(context);
  await runWithProbe(heavy.admin, async () => {
    const counts = await heavy.repeatCommand(
      undefined,
      { ...CREATION, attributes: { crm: "x".repeat(32_700) } },
      50_000,
      16,
    );
    assert.deepEqual(Object.keys(counts), ["200", "429"]);
    // The pending snapshots are saved meanwhile.
    await sleep(10_000);
    await heavy.admin.waitForAllShards();
  });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { HeavyApplication } from "../support/heavy-application.js";
import { readMetric, runWithProbe } from "../support/probe.js";

/** The run has 20 periods, and request ids live for 15 of them. */
const PERIOD_SECONDS = Number(process.env.CHURN_PERIOD_SECONDS ?? 60);
const CONFERENCE_COUNT = 4;
/** Each party moves once a second. */
const PARTY_COUNT = 20;

test("parties that move between conferences, at 20 joins/s, leave latency and memory flat", async (context) => {
  const heavy = await HeavyApplication.start(
    context,
    `--set=cluster_settings.request_id_lifetime=${15 * PERIOD_SECONDS}s`,
  );
  await runWithProbe(heavy.admin, async (logStatus) => {
    const conferenceIds: string[] = [];
    while (conferenceIds.length < CONFERENCE_COUNT) {
      const join = { type: "conference", other_call_id: (await heavy.createCall()).call_id };
      conferenceIds.push((await heavy.runCommand((await heavy.createCall()).call_id, join)).conference_id);
    }
    const startMs = Date.now();
    const waitForSecond = (second: number) => sleep(Math.max(0, startMs + 1000 * second - Date.now()));

    async function moveParty(partyIndex: number) {
      const party = await heavy.createCall();
      let callId = party.call_id;
      for (let second = 0; second < 20 * PERIOD_SECONDS; second++) {
        const conferenceId = conferenceIds[(partyIndex + second) % CONFERENCE_COUNT];
        await heavy.runCommand(conferenceId, { type: "conference", other_call_id: callId });
        await waitForSecond(second + partyIndex / PARTY_COUNT);
        callId = (await heavy.runCommand(conferenceId, { type: "leave_conference", leg_id: party.leg_id }))
          .successors[0]!;
      }
    }

    const memoryBytes: number[] = [];
    async function sampleMemory() {
      for (let period = 1; period <= 20; period++) {
        await waitForSecond(period * PERIOD_SECONDS);
        memoryBytes[period] = Math.max(...(await readMetric(heavy.admin, "shard_memory_bytes")));
        await logStatus(`${period * PERIOD_SECONDS} s`);
      }
    }

    await Promise.all([sampleMemory(), ...Array.from({ length: PARTY_COUNT }, (_, index) => moveParty(index))]);
    assert.ok(memoryBytes[20]! < 1.02 * memoryBytes[16]!, memoryBytes.join());
  });
});

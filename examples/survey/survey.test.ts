import assert from "node:assert/strict";
import { test } from "node:test";
import type { CallEvent } from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import { startFixture } from "../support/test-fixture.js";

const { client, startExample } = await startFixture();

async function startSurvey(fallbackAfterMs: number) {
  const survey = startExample("survey", [], { FALLBACK_AFTER_MS: String(fallbackAfterMs) });
  await survey.waitForOutput(/Ready/);
  return survey;
}

async function waitForEvent<T extends CallEvent["type"]>(callId: string, type: T) {
  const event = await waitUntil(`${callId} has ${type}`, async () => {
    const events: CallEvent[] = await client.getJournal(callId).catch(() => []);
    return events.find((other) => other.type === type);
  });
  return event as Extract<CallEvent, { type: T }>;
}

async function connectCaller() {
  const agent = await client.createCall({ type: "originate", trunk: "manual", to: "2041", agent_id: "a17" });
  const caller = await client.createCall({ type: "incoming", trunk: "manual", to: "800", queue: "survey" });
  for (const { leg_id } of [agent, caller]) await client.sendLegCommand(leg_id, { type: "answer" });
  const { call_id } = await client.sendCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
  await waitForEvent(call_id, "leg.updated");
  return { callId: call_id, caller, agent };
}

function pressKey({ call_id, leg_id }: { call_id: string; leg_id: string }, digit: string) {
  return client.sendSignal(call_id, { type: "dtmf", leg_id, signal_sequence: 1, digit });
}

test("surveys a caller whose agent hangs up or presses *, and keeps that agent's line", async () => {
  const survey = await startSurvey(600_000);
  for (const parks of [false, true]) {
    const { callId, caller, agent } = await connectCaller();
    await (parks ? pressKey(agent, "*") : client.sendLegCommand(agent.leg_id, { type: "hangup" }));
    const surveyId = parks ? (await waitForEvent(callId, "call.split")).data.targets[0]!.call_id : callId;
    await waitForEvent(surveyId, "playback.started");
    await pressKey(caller, "4");

    assert.deepEqual((await waitForEvent(surveyId, "call.attributes_changed")).data.attributes, { score: "4" });
    await waitForEvent(surveyId, "call.ended");
    if (parks) await client.sendLegCommand(agent.leg_id, { type: "hangup" });
  }
  await survey.stop();
});

test("the fallback ends the call if the program is down when the agent hangs up", async () => {
  const survey = await startSurvey(200);
  const { callId, caller, agent } = await connectCaller();
  await survey.kill();
  await client.sendLegCommand(agent.leg_id, { type: "hangup" });

  const { playback_id, text } = (await waitForEvent(callId, "playback.started")).data;
  assert.match(text!, /Goodbye/);
  await client.sendSignal(callId, {
    type: "playback_finished",
    leg_id: caller.leg_id,
    signal_sequence: 1,
    playback_id,
  });
  assert.equal((await waitForEvent(callId, "call.ended")).data.by_fallback, true);
});

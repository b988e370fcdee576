import assert from "node:assert/strict";
import { test } from "node:test";
import type { CallReply } from "../../src/client/model.js";
import { type Application, assertProblem } from "../support/application.js";

export function registerCallResultTests(api: Application): void {
  test("a caller's hangup releases the dialed agents, except one with keep_alone", async () => {
    const caller = await api.createAnsweredCall({ type: "incoming" });
    await api.runCommand(caller.call_id, { type: "dial", to: "2041", agent_id: "a1" });
    await api.runCommand(caller.call_id, { type: "dial", to: "2042", agent_id: "a2", keep_alone: true });
    await api.sendSignal(caller, 2, "hangup");
    assert.deepEqual((await api.readCall(caller.call_id)).agent_ids, ["a2"]);
  });

  test("a stay that an agent answered is not abandoned, and can still be dequeued", async () => {
    for (const type of ["hangup", "dequeue"]) {
      const caller = await api.createAnsweredCall({ type: "incoming" });
      await api.runCommand(caller.call_id, { type: "enqueue", queue: "sales" });
      const agent = await api.createAnsweredCall({ agent_id: "a1" });
      const { call_id } = await api.runCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
      await api.runCommand(call_id, { type });
      const journal = await api.waitForJournal(call_id, "call.dequeued");
      const stay = journal.find((event) => event.type === "call.dequeued")!.data;
      assert.deepEqual([stay.abandoned, stay.answered_at], [false, journal[0]!.time]);
      const expectedWaitMs = Date.parse(journal[0]!.time) - Date.parse(String(stay.enqueued_at));
      assert.ok(Math.abs(Number(stay.wait_ms) - expectedWaitMs) <= 1);
    }
  });

  test("the target of an outbound call's transfer sees the customer's normalized number", async () => {
    const { call_id } = await api.createAnsweredCall({ from: "800", agent_id: "a1" });
    for (const to of [" ", "1\n2", "\u202e12"])
      assertProblem(await api.sendCommand(call_id, { type: "dial", to }), 400, "invalid_request");
    const { leg_id } = await api.runCommand(call_id, { type: "dial", to: "+1 (202) 555-0177" });
    const { successors } = await api.runCommand(call_id, { type: "blind_transfer", leg_id, to: "2042" });
    const call = await api.readCall(successors[0]!);
    assert.equal(call.caller, "+12025550177");
    assert.deepEqual(
      (call.legs as CallReply[]).map((leg) => [leg.from, leg.to]),
      [
        ["800", "+12025550177"],
        ["+12025550177", "2042"],
      ],
    );
  });

  test("a sensitive gather that times out halfway masks the remaining digits", async () => {
    const call = await api.createAnsweredCall();
    const digits = [..."49291736502844171"];
    await api.runCommand(call.call_id, {
      type: "gather",
      leg_id: call.leg_id,
      max_digits: 16,
      sensitive: true,
      inter_digit_timeout_ms: 300,
    });
    for (const [index, digit] of digits.entries()) {
      if (index === 8) await api.waitForJournal(call.call_id, "gather.finished");
      const { sequence } = await api.readCall(call.call_id);
      await api.sendSignal(call, index + 2, "dtmf", { digit, sequence });
    }
    await api.runCommand(call.call_id, { type: "hangup" });
    const journal = await api.waitForJournal(call.call_id, "call.ended");
    assert.equal(journal.map((event) => event.data.digit).join(""), `${"X".repeat(16)}1`);
  });

  test("both queues' streams get the enqueue that moves a call, with its context", async () => {
    const call = await api.createCall({ type: "incoming", from: "200", queue: "ivr" });
    const enqueued = await api.waitForResultEvent(
      await api.runCommand(call.call_id, { type: "enqueue", queue: "orders" }),
    );
    const { legs } = await api.readCall(call.call_id);
    const ended = await api.waitForResultEvent(await api.runCommand(call.call_id, { type: "hangup" }));
    const { offset } = await api.waitForResultEvent(call);
    for (const [queue, expectedSequences] of Object.entries({ ivr: [1, 2], orders: [2, 3, 4, 5] })) {
      const stream = await api.openStream("sse", `/v1/events?queues=${queue}&after_offset=${offset - 1}`);
      assert.deepEqual(
        (await stream.readThrough(ended.offset)).map((event) => event.sequence),
        expectedSequences,
      );
    }
    assert.deepEqual([enqueued.other_queue, (enqueued.data.call as CallReply).legs], ["ivr", legs]);
  });
}

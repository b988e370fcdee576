import assert from "node:assert/strict";
import { test } from "node:test";
import { CommandSocket } from "../../src/client/command-socket.js";
import type { CallEvent, Command } from "../../src/client/model.js";
import { type Application, assertProblem } from "../support/application.js";

const getTypes = (events: CallEvent[]) => events.map((event) => event.type);

export function registerCommandTests(api: Application): void {
  test("each command's reply names its result event, and only that event has the request id", async () => {
    const call = await api.createCall({ agent_id: "a17", queue: "sales", from: "200" });
    const { call_id, leg_id } = call;
    const cases: [Command, string][] = [
      [{ type: "answer", leg_id }, "leg.answered"],
      [{ type: "hold", leg_id }, "leg.held"],
      [{ type: "unhold", leg_id }, "leg.unheld"],
      [{ type: "mute", leg_id }, "leg.muted"],
      [{ type: "unmute", leg_id }, "leg.unmuted"],
      [{ type: "dial", to: "300", agent_id: "a18", ring_timeout_ms: 600_000 }, "leg.created"],
      [{ type: "play", media: "welcome.wav" }, "playback.started"],
      [{ type: "gather", leg_id, max_digits: 4, terminator: "#", timeout_ms: 600_000 }, "gather.started"],
      [{ type: "send_dtmf", leg_id, digits: "12#" }, "dtmf.sent"],
      [{ type: "start_recording" }, "recording.started"],
      [{ type: "pause_recording" }, "recording.paused"],
      [{ type: "resume_recording" }, "recording.resumed"],
      [{ type: "stop_recording" }, "recording.stopped"],
      [{ type: "start_recording" }, "recording.started"],
      [{ type: "set_attributes", attributes: { tier: 1 } }, "call.attributes_changed"],
      [{ type: "enqueue", queue: "sales" }, "call.enqueued"],
      [{ type: "dequeue" }, "call.dequeued"],
      [{ type: "enqueue", queue: "support" }, "call.enqueued"],
      [{ type: "hangup" }, "call.ended"],
    ];
    for (const [index, [command, expectedType]] of cases.entries()) {
      const reply = await api.useNode(api.cluster.file.nodes[index % 6]!.id).runCommand(call_id, command);
      const event = await api.waitForResultEvent(reply);
      assert.deepEqual([event.type, event.request_id], [expectedType, reply.request_id]);
      assert.match(event.time, /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z$/);
      assert.ok(event.agent_ids?.includes("a17"));
    }
    const journal = await api.waitForJournal(call_id, "call.ended");
    assert.equal(journal.filter((event) => event.request_id).length, cases.length + 1);
    assert.ok(journal.every((event) => Boolean(event.application) === Boolean(event.request_id)));
    assert.deepEqual(getTypes(journal.filter((event) => event.data.reason === "hangup")).sort(), [
      "call.dequeued",
      "call.ended",
      "gather.finished",
      "leg.hangup",
      "leg.hangup",
      "playback.finished",
      "recording.stopped",
    ]);
    assert.equal((await api.readCall(call_id)).status, "ended");
  });

  test("each signal has one event, however often it is sent", async () => {
    const call = await api.createCall();
    const { playback_id } = await api.runCommand(call.call_id, { type: "play", text: "Hello" });
    const signals = Object.entries({
      ringing: {},
      answer: {},
      hold: {},
      unhold: {},
      dtmf: { digit: "5" },
      speech: { text: "é\n\ndata: 😀" },
      playback_finished: { playback_id },
      hangup: { cause: 17 },
    });
    for (const [index, [type, fields]] of signals.entries()) {
      assert.deepEqual(
        await api.sendSignal(call, index + 1, type, fields),
        await api.sendSignal(call, index + 1, type, fields),
      );
    }
    await api.sendSignal(call, 9, "answer");
    const events = (await api.waitForJournal(call.call_id, "call.ended")).slice(2);
    assert.deepEqual(getTypes(events), [
      "leg.ringing",
      "leg.answered",
      "leg.held",
      "leg.unheld",
      "dtmf.received",
      "speech.transcribed",
      "playback.finished",
      "leg.hangup",
      "call.ended",
    ]);
    assert.equal(events[5]!.data.text, "é\n\ndata: 😀");
    assert.deepEqual([events[7]!.data.cause, events[7]!.data.hung_up_by], [17, "phone"]);
  });

  test("simulated phones answer, are busy or time out", async () => {
    const cases = [
      [{ max_duration_ms: 5000 }, 102],
      [{ to: "busy" }, 17],
      [{ to: "no-answer", ring_timeout_ms: 300 }, 19],
    ] as const;
    for (const [fields, expectedCause] of cases) {
      const call = await api.createCall({ trunk: undefined, ...fields });
      const events = await api.waitForJournal(call.call_id, "call.ended");
      assert.equal(events.at(-2)!.data.cause, expectedCause);
      assert.equal(getTypes(events).includes("leg.answered"), expectedCause === 102);
    }
  });

  test("a bridge supersedes its sources, merges their state and releases the last party", async () => {
    const first = await api.createAnsweredCall({
      attributes: { a: 1, b: 1 },
      queue: "first",
      interaction_id: "customer",
    });
    const second = await api.createAnsweredCall({ attributes: { b: 2, c: 2 }, queue: "second" });
    await api.runCommand(second.call_id, { type: "start_recording" });
    const joined = await api.runCommand(first.call_id, { type: "bridge", other_call_id: second.call_id });
    const event = await api.waitForResultEvent(joined);
    assert.deepEqual(
      [event.type, event.sequence, event.queue, event.interaction_id],
      ["call.joined", 1, "first", "customer"],
    );
    assert.deepEqual(event.data.attributes, { a: 1, b: 1, c: 2 });
    assert.deepEqual(
      event.data.sources!.map((source) => source.last_sequence),
      [2, 3],
    );
    for (const { call_id } of [first, second]) {
      const reply = await api.sendCommand(call_id, { type: "hangup" });
      assertProblem(reply, 409, "call_superseded");
      const { status, successors } = await api.readCall(call_id);
      assert.deepEqual([status, successors, reply.body.successors], ["superseded", [joined.call_id], [joined.call_id]]);
    }
    const lateJoin = await api.sendCommand((await api.createCall()).call_id, {
      type: "bridge",
      other_call_id: second.call_id,
    });
    assert.deepEqual([lateJoin.body.call_id, lateJoin.body.successors], [second.call_id, [joined.call_id]]);
    await api.sendSignal(second, 2, "hangup");
    assert.deepEqual(getTypes(await api.waitForJournal(joined.call_id, "call.ended")), [
      "call.joined",
      "leg.hangup",
      "leg.hangup",
      "recording.stopped",
      "call.ended",
    ]);
  });

  test("an attended transfer completes while its target rings", async () => {
    const [caller, consultation] = [await api.createAnsweredCall(), await api.createAnsweredCall({ agent_id: "a1" })];
    const agent = await api.runCommand(caller.call_id, { type: "dial", to: "1", agent_id: "a1" });
    const target = await api.runCommand(consultation.call_id, { type: "dial", to: "2", agent_id: "a2" });
    await api.sendSignal(target, 1, "ringing");
    const drop_leg_ids = [agent.leg_id, consultation.leg_id];
    const joined = await api.runCommand(caller.call_id, {
      type: "attended_transfer",
      other_call_id: consultation.call_id,
      drop_leg_ids,
    });
    await api.sendSignal(target, 2, "answer");
    const events = await api.waitForJournal(joined.call_id, "leg.answered");
    assert.deepEqual(getTypes(events), ["call.joined", "leg.hangup", "leg.hangup", "leg.answered"]);
    assert.deepEqual(
      events.slice(1).map((event) => event.leg_id),
      [...drop_leg_ids, target.leg_id],
    );
    assert.deepEqual([events[2]!.agent_ids!.sort(), events[3]!.agent_ids], [["a1", "a2"], ["a2"]]);
  });

  test("a conference id is accepted wherever a call id is", async () => {
    const [host, guest, outsider] = await Promise.all([
      api.createAnsweredCall(),
      api.createAnsweredCall(),
      api.createAnsweredCall(),
    ]);
    const { conference_id } = await api.runCommand(host.call_id, {
      type: "conference",
      other_call_id: guest.call_id,
      role: "whisper",
    });
    const split = await api.waitForResultEvent(
      await api.runCommand(conference_id, { type: "leave_conference", leg_id: guest.leg_id }),
    );
    assert.equal(split.data.sources![0]!.last_sequence, split.sequence);
    const { call_id } = await api.readCall(conference_id);
    assert.equal(call_id, split.data.targets![1]!.call_id);
    await api.sendSignal({ ...host, call_id: conference_id }, 2, "hold");
    const journal = await api.waitForJournal(call_id, "leg.held");
    assert.deepEqual(getTypes(journal), ["call.created", "leg.held"]);
    assert.deepEqual(await api.waitForJournal(conference_id, "leg.held"), journal);
    const stream = await api.openStream(
      "sse",
      `/v1/events?call_ids=${conference_id}&after_offset=${journal[0]!.offset}`,
    );
    assert.deepEqual(await stream.readThrough(journal[1]!.offset), [journal[1]]);
    await api.runCommand(outsider.call_id, { type: "conference", other_call_id: conference_id });
  });

  test("pipelined WebSocket commands run in order", async (context) => {
    const { call_id } = await api.createCall();
    const socket = new CommandSocket(api.url, api.token, 30_000);
    context.after(() => socket.close());
    const sequences = Array.from({ length: 1200 }, (_, index) => index + 2);
    const replies = await Promise.all(
      sequences.map((sequence) =>
        socket.sendMessage({
          call_id,
          command: { type: "set_attributes", request_id: `r${sequence}`, attributes: { sequence } },
        }),
      ),
    );
    assert.equal(replies.find((reply) => reply.body.sequence === undefined)?.body, undefined);
    assert.deepEqual(
      replies.map((reply) => reply.body.sequence),
      sequences,
    );
  });
}

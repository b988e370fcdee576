import assert from "node:assert/strict";
import { test } from "node:test";
import { AddressRules } from "../src/checker/address-rules.js";
import { FallbackRules } from "../src/checker/fallback-rules.js";
import { Violations } from "../src/checker/violations.js";
import type { CallEvent, CallReply } from "../src/client/model.js";

function createEvent(callId: string, type: string, fields: object = {}, timeMs = 0): CallEvent {
  return { call_id: callId, type, time: new Date(timeMs).toISOString(), data: {}, ...fields } as CallEvent;
}

function createSuccession(callId: string, type: string, sourceIds: string[], legIdsByTarget: Record<string, string[]>) {
  const targets = Object.entries(legIdsByTarget).map(([call_id, leg_ids]) => ({ call_id, leg_ids }));
  return createEvent(callId, type, { data: { sources: sourceIds.map((call_id) => ({ call_id })), targets } });
}

/** Calls a and b join into c, which splits into d and e. */
function checkAddress(
  address: { callId: string } | { legId: string },
  body: Partial<CallReply>,
  events: CallEvent[] = [],
) {
  const violations = new Violations();
  const rules = new AddressRules(violations);
  rules.addEvent(createSuccession("c", "call.joined", ["a", "b"], { c: ["a1", "b1"] }));
  rules.addEvent(createSuccession("c", "call.split", ["c"], { d: ["a1"], e: ["b1"] }));
  for (const event of events) rules.addEvent(event);
  const command = { type: "play", request_id: "r", follow_successors: true };
  const reply = { status: body.code ? 409 : 200, body: body as CallReply };
  rules.addCommand({ kind: "command", ...address, command, url: "", startMs: 0, endMs: 0, reply });
  rules.checkResults();
  return violations.counts;
}

test("a following command must run in a call that its address resolved to", () => {
  assert.deepEqual(checkAddress({ callId: "a" }, { call_id: "c" }), {});
  assert.deepEqual(checkAddress({ legId: "a1" }, { call_id: "d" }), {});
  assert.deepEqual(checkAddress({ callId: "a" }, { call_id: "d" }), { address: 1 });
  assert.deepEqual(checkAddress({ legId: "a1" }, { call_id: "e" }), { address: 1 });
});

test("only a split stops a following command, and only one with no leg", () => {
  const code = "call_superseded";
  assert.deepEqual(checkAddress({ callId: "a" }, { code, call_id: "c" }), {});
  assert.deepEqual(checkAddress({ callId: "a" }, { code, call_id: "a" }), { address: 1 });
  assert.deepEqual(checkAddress({ legId: "a1" }, { code, call_id: "c" }), { address: 1 });
});

test("neither a peer's hangup releases a kept leg, nor park any leg", () => {
  const checkRelease = (keep_alone: boolean, reason: string) =>
    checkAddress({ callId: "a" }, { call_id: "c" }, [
      createEvent("d", "leg.updated", { leg_id: "a1", data: { keep_alone } }),
      createEvent("d", "leg.hangup", { leg_id: "a1", data: { reason } }),
    ]);
  assert.deepEqual(checkRelease(false, "peer_hangup"), {});
  assert.deepEqual(checkRelease(true, "peer_hangup"), { kept_leg: 1 });
  assert.deepEqual(checkRelease(false, "park"), { kept_leg: 1 });
});

function checkFallback(...events: CallEvent[]) {
  const violations = new Violations();
  const rules = new FallbackRules(violations);
  rules.addCommand({
    command: { type: "set_fallback", request_id: "r", fallback: { commands: [{ type: "hangup" }] } },
  });
  rules.addEvent(createEvent("a", "fallback.set", { request_id: "r", data: { fallback: { after_ms: 100 } } }));
  for (const event of events) rules.addEvent(event);
  rules.checkResults();
  return violations.counts;
}

test("a fallback must run exactly once, unless a command interrupts it", () => {
  const start = createEvent("a", "fallback.started", {}, 100);
  const step = createEvent("a", "call.ended", { data: { by_fallback: true } }, 100);
  assert.deepEqual(checkFallback(start, step), {});
  assert.deepEqual(checkFallback(createEvent("a", "call.ended", { request_id: "other" })), {});
  const earlyStart = createEvent("a", "fallback.started", {}, 99);
  for (const events of [[], [start], [step], [start, start, step], [start, step, step], [earlyStart, step]])
    assert.deepEqual(checkFallback(...events), { fallback_once: 1 });
});

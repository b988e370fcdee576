import assert from "node:assert/strict";
import { test } from "node:test";
import { FeedRules } from "../src/checker/feed-rules.js";
import { createMatcher } from "../src/checker/filter-model.js";
import { Violations } from "../src/checker/violations.js";
import type { CallEvent } from "../src/client/model.js";

const BILL = { answered_at: "2027-01-08T09:00:01Z", ended_at: "2027-01-08T09:00:53Z", talk_ms: 52_000, hold_ms: 0 };
const CREATION = { type: "call.created" };
const ESTIMATE = { type: "leg.hangup", data: { ...BILL, reason: "trunk_lost", estimated: true } };
const SENSITIVE_GATHER = { type: "gather.started", data: { gather_id: "g", sensitive: true, max_digits: 2 } };
const TIMEOUT = { type: "gather.finished", data: { gather_id: "g", reason: "timeout" } };

function createCorrection(data: object = {}, call_id = "c1-b") {
  return {
    type: "bill.corrected",
    call_id,
    sequence: 1,
    data: { ...BILL, source_call_id: "c1-a", estimated: false, ...data },
  };
}

function createKey(digit: string) {
  return { type: "dtmf.received", data: { digit } };
}

function createEvents(events: readonly object[]): CallEvent[] {
  const header = { call_id: "c1-a", leg_id: "a", epoch: 1, owner: "s", time: "2027-01-08T09:01:10Z", data: {} };
  return [CREATION, ...events].map(
    (event, index) => ({ ...header, offset: index + 1, sequence: index + 1, ...event }) as CallEvent,
  );
}

for (const [name, events, expectedRule] of [
  ["a correction", [ESTIMATE, createCorrection()], undefined],
  ["a second correction", [ESTIMATE, createCorrection(), createCorrection({}, "c1-c")], "bill_correction"],
  ["a correction before its hangup", [createCorrection()], "bill_correction"],
  ["a correction in another shard", [ESTIMATE, createCorrection({}, "c2-b")], "bill_correction"],
  ["a correction of another call", [ESTIMATE, createCorrection({ source_call_id: "c1-z" })], "bill_correction"],
  ["an estimated correction", [ESTIMATE, createCorrection({ estimated: true })], "bill_correction"],
  ["a correction with a wrong talk time", [ESTIMATE, createCorrection({ talk_ms: 2000 })], "bill_correction"],
  [
    "a clear key after the last masked one",
    [SENSITIVE_GATHER, createKey("X"), createKey("X"), createKey("4")],
    undefined,
  ],
  ["a clear key after a sensitive gather's timeout", [SENSITIVE_GATHER, TIMEOUT, createKey("4")], "masking"],
  ["clear speech under masking", [SENSITIVE_GATHER, { type: "speech.transcribed", data: { text: "4" } }], "masking"],
] as const) {
  test(`${name} violates ${expectedRule ?? "no rule"}`, () => {
    const violations = new Violations();
    const rules = new FeedRules(violations);

    for (const event of createEvents(events)) rules.checkEvent(event);

    assert.deepEqual(Object.keys(violations.counts), expectedRule ? [expectedRule] : []);
  });
}

test("a filter by call matches the correction of that call's hangup", () => {
  const correction = createEvents([createCorrection()])[1]!;

  assert.deepEqual(
    ["c1-a", "c1-z"].map((callId) => createMatcher({ call_ids: [callId] })(correction)),
    [true, false],
  );
});

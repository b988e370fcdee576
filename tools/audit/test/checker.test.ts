import assert from "node:assert/strict";
import { test } from "node:test";
import { crc32 } from "node:zlib";
import { BillRules } from "../src/checker/bill-rules.js";
import { Checker } from "../src/checker/checker.js";
import type { Rule } from "../src/checker/violations.js";
import type { CallEvent, CallReply } from "../src/client/model.js";
import type { HistoryRecord } from "../src/history.js";

const ANSWERED_BILL = { answered_at: "2027-01-08T09:00:00Z", ended_at: "2027-01-08T09:00:05Z" };

function createAttempt(status: number, body: Partial<CallReply>, startMs = 0) {
  return { url: "", startMs, endMs: startMs + 1, reply: { status, body: body as CallReply } };
}

function createCommand(requestId: string, status: number, body: Partial<CallReply>): HistoryRecord {
  return { kind: "command", command: { type: "play", request_id: requestId }, ...createAttempt(status, body) };
}

function createSignal(sequence: number): HistoryRecord {
  return {
    kind: "signal",
    callId: "b",
    signal: { type: "answer", leg_id: "b1", signal_sequence: sequence },
    ...createAttempt(200, {}),
  };
}

function createReady(epoch: number, afterOffset: number): HistoryRecord {
  return {
    kind: "control",
    consumer: "all",
    control: { type: "ready", consumer_epoch: epoch, after_offset: afterOffset },
  };
}

/** A valid history: calls a and b join into c, which splits into d. */
class Fixture {
  readonly events = (
    [
      ["a", 1, "call.created", { leg_id: "a1" }],
      ["b", 1, "call.created", { leg_id: "b1" }],
      ["b", 2, "leg.answered", { leg_id: "b1", signal_sequence: 1 }],
      ["a", 2, "playback.started", { request_id: "play", data: { playback_id: "p" } }],
      [
        "c",
        1,
        "call.joined",
        {
          data: {
            sources: [
              { call_id: "a", last_sequence: 2 },
              { call_id: "b", last_sequence: 2 },
            ],
            targets: [{ call_id: "c", leg_ids: ["a1", "b1"] }],
          },
        },
      ],
      [
        "c",
        2,
        "call.split",
        { data: { sources: [{ call_id: "c", last_sequence: 2 }], targets: [{ call_id: "d", leg_ids: ["a1", "b1"] }] } },
      ],
      ["d", 1, "call.created", { data: { source_call_id: "c" } }],
      ["d", 2, "playback.finished", { data: { playback_id: "p" } }],
      ["d", 3, "leg.hangup", { leg_id: "b1", signal_sequence: 2, data: ANSWERED_BILL }],
      ["d", 4, "leg.hangup", { leg_id: "a1" }],
      ["d", 5, "call.ended", {}],
    ] as [string, number, string, Partial<CallEvent>][]
  ).map(([call_id, sequence, type, fields], index): CallEvent => ({
    offset: index + 1,
    call_id,
    sequence,
    type,
    epoch: 2,
    owner: "switch-1",
    time: "2027-01-08T09:00:00Z",
    interaction_id: "audit-1",
    data: {},
    ...fields,
  }));
  readonly deliveredOffsets = this.events.map((event) => event.offset);
  readonly records = [createCommand("play", 200, { call_id: "a", sequence: 2 }), createSignal(1), createSignal(2)];
  alteredOffset = 0;
  readerTenant = "default";

  changeEvent(offset: number, fields: Partial<CallEvent>): void {
    Object.assign(this.events[offset - 1]!, fields);
  }

  replacePlaybackWithGather(expiresAt: string): void {
    const data = { gather_id: "g", expires_at: expiresAt };
    this.changeEvent(4, { type: "gather.started", data });
    this.changeEvent(8, { type: "gather.finished", data });
  }

  swapWithNext(offset: number): void {
    this.events.splice(
      offset - 1,
      2,
      { ...this.events[offset]!, offset },
      { ...this.events[offset - 1]!, offset: offset + 1 },
    );
  }

  findViolations() {
    const checker = new Checker();
    const documents = this.events.map((event) => JSON.stringify(event));
    checker.addRecord({
      kind: "consumer",
      consumer: "all",
      filter: { tenant: this.readerTenant },
      resumesFromCursor: true,
    });
    checker.addRecord(createReady(1, 0));
    for (const json of documents) checker.addRecord({ kind: "event", json, timeMs: 100 });
    for (const offset of this.deliveredOffsets) {
      const checksum = crc32(offset === this.alteredOffset ? "{}" : documents[offset - 1]!);
      checker.addRecord({ kind: "delivery", consumer: "all", offset, checksum });
    }
    checker.addRecord({ kind: "snapshot", offset: 4, sequenceSum: 4 });
    checker.addRecord({ kind: "journal", callId: "a", offsets: [1, 4] });
    for (const record of this.records) checker.addRecord(record);
    return checker.finishCheck().violations;
  }
}

const PLANTED_VIOLATIONS: [Rule, string, (fixture: Fixture) => unknown][] = [
  ["offset_order", "a skipped offset", (fixture) => fixture.changeEvent(11, { offset: 12 })],
  ["call_sequence", "a skipped sequence", (fixture) => fixture.changeEvent(11, { sequence: 6 })],
  ["causal_order", "a join before its source's last event", (fixture) => fixture.swapWithNext(4)],
  ["causal_order", "a target before its split", (fixture) => fixture.swapWithNext(6)],
  [
    "causal_order",
    "an event after its call's join",
    (fixture) => fixture.changeEvent(8, { call_id: "a", sequence: 3 }),
  ],
  ["tenant_isolation", "a join of two tenants", (fixture) => fixture.changeEvent(1, { tenant: "acme" })],
  [
    "tenant_isolation",
    "a command in another tenant's call",
    (fixture) => Object.assign(fixture.records[0]!, { tenant: "acme" }),
  ],
  ["tenant_isolation", "a delivery to another tenant", (fixture) => (fixture.readerTenant = "acme")],
  [
    "tenant_isolation",
    "a read by another tenant",
    (fixture) =>
      fixture.records.push({
        kind: "foreign",
        action: { kind: "read", tenant: "acme", callId: "a" },
        reply: createAttempt(200, { sequence: 1 }).reply,
      }),
  ],
  ["single_owner", "two owners in one epoch", (fixture) => fixture.changeEvent(3, { owner: "switch-2" })],
  ["single_owner", "a decreasing epoch", (fixture) => fixture.changeEvent(3, { epoch: 1 })],
  ["one_hangup", "a second hangup", (fixture) => fixture.changeEvent(8, { type: "leg.hangup", leg_id: "a1" })],
  ["one_hangup", "a missing hangup", (fixture) => fixture.changeEvent(10, { type: "leg.held" })],
  ["one_hangup", "a call that never ends", (fixture) => fixture.changeEvent(11, { type: "call.attributes_changed" })],
  ["one_closing_event", "a playback that never finishes", (fixture) => fixture.changeEvent(8, { type: "dtmf.sent" })],
  [
    "one_closing_event",
    "a playback that finishes twice",
    (fixture) => fixture.changeEvent(4, { type: "playback.finished" }),
  ],
  [
    "bill_time",
    "a lost leg with an exact bill",
    (fixture) => fixture.changeEvent(10, { data: { reason: "trunk_lost" } }),
  ],
  [
    "bill_time",
    "a peer that is billed past its cause",
    (fixture) => {
      fixture.changeEvent(9, { data: { ...ANSWERED_BILL, reason: "hangup" } });
      fixture.changeEvent(10, { data: { reason: "peer_hangup", ended_at: "2027-01-08T09:00:40Z" } });
    },
  ],
  [
    "bill_time",
    "a leg that is billed past its call's deadline, but not past its gather's",
    (fixture) => {
      fixture.changeEvent(7, { data: { source_call_id: "c", expires_at: "2027-01-08T09:00:05Z" } });
      fixture.replacePlaybackWithGather("2027-01-08T09:01:00Z");
      fixture.changeEvent(10, { data: { reason: "max_duration", ended_at: "2027-01-08T09:00:40Z" } });
    },
  ],
  [
    "phone_record",
    "an answer before its signal",
    (fixture) => fixture.changeEvent(9, { data: { ...ANSWERED_BILL, answered_at: "2027-01-08T08:59:59Z" } }),
  ],
  [
    "phone_record",
    "an estimate for a phone's own hangup",
    (fixture) => fixture.changeEvent(9, { data: { ...ANSWERED_BILL, estimated: true } }),
  ],
  [
    "phone_record",
    "a hold that the phone never sent",
    (fixture) => fixture.changeEvent(9, { data: { ...ANSWERED_BILL, hold_ms: 1 } }),
  ],
  [
    "phone_record",
    "a hold that the bill lacks",
    (fixture) => {
      fixture.changeEvent(4, { type: "call.attributes_changed", data: {} });
      fixture.changeEvent(8, { type: "leg.held", leg_id: "b1", data: {} });
    },
  ],
  [
    "phone_record",
    "a key that is saved as another",
    (fixture) => {
      const signal = { type: "dtmf", leg_id: "a1", signal_sequence: 1, digit: "1" };
      fixture.records.push({ kind: "signal", callId: "a", signal, ...createAttempt(200, {}) });
      fixture.changeEvent(4, { type: "call.attributes_changed", data: {} });
      fixture.changeEvent(8, { type: "dtmf.received", leg_id: "a1", signal_sequence: 1, data: { digit: "2" } });
    },
  ],
  [
    "phone_record",
    "a gathered digit with no key",
    (fixture) => {
      fixture.changeEvent(4, { type: "gather.started", leg_id: "a1", data: { gather_id: "g" } });
      fixture.changeEvent(8, { type: "gather.finished", leg_id: "a1", data: { gather_id: "g", digits: "1" } });
    },
  ],
  ["signal_once", "a repeated signal", (fixture) => fixture.changeEvent(9, { signal_sequence: 1 })],
  ["confirmed_is_saved", "a lost command", (fixture) => fixture.changeEvent(4, { request_id: undefined })],
  ["confirmed_is_saved", "a lost signal", ({ records }) => records.push(createSignal(3))],
  [
    "confirmed_is_saved",
    "a read of unsaved state",
    ({ records }) => records.push({ kind: "read", callId: "a", ...createAttempt(200, { sequence: 3 }) }),
  ],
  ["command_once", "a command that ran twice", (fixture) => fixture.changeEvent(8, { request_id: "play" })],
  [
    "same_outcome",
    "a retry with another reply",
    ({ records }) => records.push(createCommand("play", 409, { outcome: "rejected" })),
  ],
  [
    "no_effect",
    "a rejected command's event",
    ({ records }) => records.splice(0, 1, createCommand("play", 409, { outcome: "rejected" })),
  ],
  [
    "no_effect",
    "a refused command's event",
    ({ records }) => records.splice(0, 1, createCommand("play", 503, { outcome: "refused" })),
  ],
  [
    "error_contract",
    "an internal error",
    ({ records }) => records.push(createCommand("other", 500, { outcome: "unknown" })),
  ],
  [
    "linearizable_read",
    "a stale read",
    ({ records }) => records.push({ kind: "read", callId: "a", ...createAttempt(200, { sequence: 1 }, 5) }),
  ],
  [
    "linearizable_read",
    "a confirmed call that is not found",
    ({ records }) => records.push({ kind: "read", callId: "a", ...createAttempt(404, { outcome: "rejected" }, 5) }),
  ],
  [
    "same_outcome",
    "an outcome that expires early",
    ({ records }) => records.push(createCommand("play", 410, { outcome: "expired" })),
  ],
  [
    "call_state",
    "a lost attribute",
    ({ records }) => records.push({ kind: "state", callId: "a", expected: { key: 1 }, actual: {} }),
  ],
  ["exact_delivery", "a skipped delivery", (fixture) => fixture.deliveredOffsets.splice(3, 1)],
  ["exact_delivery", "a missing last delivery", (fixture) => fixture.deliveredOffsets.pop()],
  ["exact_delivery", "a repeated delivery", (fixture) => fixture.deliveredOffsets.push(11)],
  ["exact_delivery", "changed content", (fixture) => (fixture.alteredOffset = 2)],
  ["cursor", "a reused consumer epoch", ({ records }) => records.push(createReady(1, 0))],
  ["cursor", "a cursor past every acknowledgment", ({ records }) => records.push(createReady(2, 11))],
  [
    "cursor",
    "a lost acknowledgment",
    ({ records }) => records.push({ kind: "ack_confirmed", consumer: "all", offset: 5 }, createReady(2, 0)),
  ],
  [
    "snapshot",
    "a snapshot of another offset",
    ({ records }) => records.push({ kind: "snapshot", offset: 5, sequenceSum: 4 }),
  ],
  ["journal", "a journal with a gap", ({ records }) => records.push({ kind: "journal", callId: "d", offsets: [7, 9] })],
  ["progress", "a timeout of the client", ({ records }) => records.push({ kind: "failure", detail: "timeout" })],
];

test("accepts a valid history", () => {
  assert.deepEqual(new Fixture().findViolations(), {});
});

test("accepts a leg that is released after its gather's deadline", () => {
  const fixture = new Fixture();
  fixture.replacePlaybackWithGather("2027-01-08T09:00:05Z");
  fixture.changeEvent(10, { data: { reason: "hangup", ended_at: "2027-01-08T09:00:40Z" } });
  assert.deepEqual(fixture.findViolations(), {});
});

test("a snapshot must omit the source of a join that names a lost event", () => {
  const findViolations = (sequenceSum: number) => {
    const fixture = new Fixture();
    fixture.events[4]!.data.sources![0]!.last_sequence = 3;
    fixture.records.push({ kind: "snapshot", offset: 5, sequenceSum });
    return fixture.findViolations();
  };
  assert.deepEqual(findViolations(1), { causal_order: 1 });
  assert.deepEqual(findViolations(3), { causal_order: 1, snapshot: 1 });
});

for (const [rule, description, plantViolation] of PLANTED_VIOLATIONS) {
  test(`reports ${description} as ${rule}`, () => {
    const fixture = new Fixture();
    plantViolation(fixture);
    assert.ok(fixture.findViolations()[rule]);
  });
}

for (const [role, expectedError] of [
  ["participant", undefined],
  ["monitor", "ends 35000 ms after its cause"],
]) {
  test(`bill_time judges a peer that is billed until the end of a ${role}`, () => {
    const rules = new BillRules();
    const addEvent = (type: string, legId: string, data: object) =>
      rules.findBillError({ type, call_id: "a", leg_id: legId, data } as CallEvent);
    const bill = { ...ANSWERED_BILL, ended_at: "2027-01-08T09:00:40Z" };
    addEvent("leg.role_changed", "a3", { role });
    addEvent("leg.hangup", "a3", { ...bill, reason: "hangup" });
    addEvent("leg.hangup", "a1", { ...ANSWERED_BILL, reason: "hangup" });

    assert.equal(addEvent("leg.hangup", "a2", { ...bill, reason: "peer_hangup" }), expectedError);
  });
}

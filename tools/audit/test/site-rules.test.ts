import assert from "node:assert/strict";
import { test } from "node:test";
import { crc32 } from "node:zlib";
import type { Rule } from "../src/checker/violations.js";
import type { CallEvent, CallReply, PhoneRecord } from "../src/client/model.js";
import {
  type ChangeRecord,
  type FaultRecord,
  type HistoryRecord,
  type PipelineRecord,
  SENSITIVE_INPUT,
  TRUNK_INTERACTION_ID,
} from "../src/history.js";
import { checkRecords } from "./support/load.js";

const formatTime = (timeMs: number) => new Date(timeMs).toISOString();

/** A valid history of one call on a trunk, which starts during the loss of the node `lost`. */
class Fixture {
  readonly bill: Record<string, unknown> = {
    reason: "hangup",
    hung_up_by: "phone",
    created_at: formatTime(10_000),
    answered_at: formatTime(11_000),
    ended_at: formatTime(15_000),
    talk_ms: 4000,
  };
  readonly speech = { text: "X", user_data: SENSITIVE_INPUT };
  readonly phones: PhoneRecord[] = [
    { leg_id: "c1-1-1", answered_at_micros: 11e6, hung_up_at_micros: 15e6, released_at_micros: 15.1e6 },
  ];
  readonly fault: FaultRecord = {
    kind: "fault",
    name: "kill_site",
    hostIds: [],
    startMs: 0,
    endMs: 20_000,
    outage: { failedUrls: ["lost"], startMs: 0, endMs: 16_000 },
  };
  readonly pipeline: PipelineRecord = {
    kind: "pipeline",
    callId: "c1-1",
    startMs: 60_000,
    endMs: 61_000,
    replies: [{ status: 200, sequence: 2 }, {}, { status: 200, sequence: 4 }],
  };
  readonly change: ChangeRecord = { kind: "change", filter: {}, partitionCount: 1, seenOffset: 1, afterOffset: 2 };
  /** The offsets that each partition of the changing subscription gets. */
  offsetsByPartition = [
    [3, 4],
    [1, 2],
  ];
  attempts: [string, number, Partial<CallReply>][] = [
    ["lost", 503, { code: "call_offline", outcome: "refused" }],
    ["other", 200, { call_id: "c1-1", sequence: 1 }],
  ];
  deliveryMs = 15_500;
  redactedNumber = "[redacted]";
  copiedEventCount = 4;

  findViolations() {
    const documents = this.createDocuments("+15550100", this.speech);
    const redactedDocuments = this.createDocuments(this.redactedNumber, {
      text: "[redacted]",
      user_data: "[redacted]",
    });
    const createDelivery = (consumer: string, offset: number, source = documents): HistoryRecord => ({
      kind: "delivery",
      consumer,
      offset,
      checksum: crc32(source[offset - 1]!),
    });
    return checkRecords([
      {
        kind: "consumer",
        consumer: "redacted",
        filter: { tenant: "default" },
        resumesFromCursor: true,
        isRedacted: true,
      },
      ...[0, 1].map((index): HistoryRecord => {
        const partition = { subscriptionName: "changing", index, count: 2, order: "causal" as const };
        return {
          kind: "consumer",
          consumer: `${index}`,
          filter: {},
          resumesFromCursor: false,
          isChanging: true,
          partition,
        };
      }),
      this.change,
      ...documents.map((json): HistoryRecord => ({ kind: "event", json, timeMs: this.deliveryMs })),
      ...documents.map((_, index) => createDelivery("redacted", index + 1, redactedDocuments)),
      ...this.offsetsByPartition.flatMap((offsets, index) =>
        offsets.map((offset) => createDelivery(`${index}`, offset)),
      ),
      ...this.attempts.map(([url, status, body]): HistoryRecord => {
        const command = { type: "originate", request_id: "create" };
        return {
          kind: "command",
          command,
          url,
          startMs: 10_000,
          endMs: 10_100,
          reply: { status, body: body as CallReply },
        };
      }),
      this.fault,
      this.pipeline,
      ...this.phones.map((phone): HistoryRecord => ({ kind: "phone", phone })),
      { kind: "copy", gatewayUrl: "other", checksum: crc32(documents.slice(0, this.copiedEventCount).join("")) },
    ]).violations;
  }

  private createDocuments(number: string, speech: CallEvent["data"]): string[] {
    const events: Partial<CallEvent>[] = [
      { type: "call.created", leg_id: "c1-1-1", request_id: "create", data: { to: number } },
      { type: "speech.transcribed", leg_id: "c1-1-1", data: speech },
      { type: "leg.hangup", leg_id: "c1-1-1", data: this.bill },
      { type: "call.ended", data: {} },
    ];
    const common = { call_id: "c1-1", epoch: 1, time: formatTime(15_000), interaction_id: TRUNK_INTERACTION_ID };
    return events.map((event, index) =>
      JSON.stringify({ offset: index + 1, sequence: index + 1, ...common, ...event }),
    );
  }
}

function loseLeg(fixture: Fixture, endedMs: number, effects: Partial<FaultRecord>): void {
  Object.assign(fixture.bill, { reason: "trunk_lost", estimated: true, ended_at: formatTime(endedMs) });
  Object.assign(fixture.fault, effects);
}

const KILL = { losesLegs: true, endsInstance: true };

const CASES: [Rule | undefined, string, (fixture: Fixture) => unknown][] = [
  [undefined, "the unchanged history", () => undefined],
  [undefined, "a short estimate after the kill of an instance", (fixture) => loseLeg(fixture, 14_000, KILL)],
  [undefined, "a change with an unknown offset", (fixture) => delete fixture.change.afterOffset],
  [
    undefined,
    "a pipeline that a fault may have reordered",
    (fixture) => Object.assign(fixture.pipeline, { startMs: 15_000 }).replies.reverse(),
  ],
  ["trunk_bill", "a talk time that is 10 ms long", (fixture) => (fixture.bill.talk_ms = 4010)],
  ["trunk_bill", "an early answer", (fixture) => (fixture.bill.answered_at = formatTime(9000))],
  ["trunk_bill", "a missing answer", (fixture) => delete fixture.bill.answered_at],
  [
    "trunk_bill",
    "a release that is billed past the phone's hangup",
    (fixture) => Object.assign(fixture.bill, { hung_up_by: "application", ended_at: formatTime(17_000) }),
  ],
  ["trunk_bill", "a long estimate of a lost leg", (fixture) => loseLeg(fixture, 17_000, KILL)],
  ["trunk_leg", "a lost leg with no lost instance", (fixture) => loseLeg(fixture, 14_000, { endsInstance: true })],
  ["trunk_leg", "an estimate with no correction", (fixture) => loseLeg(fixture, 14_000, { losesLegs: true })],
  ["trunk_leg", "a phone that is never released", (fixture) => fixture.phones.pop()],
  ["trunk_leg", "a leg that is dialed twice", (fixture) => fixture.phones.push(fixture.phones[0]!)],
  ["masking", "delayed sensitive speech in clear", (fixture) => (fixture.speech.text = "4111")],
  ["pipeline", "an overtaken command", (fixture) => fixture.pipeline.replies.reverse()],
  ["pipeline", "a refused command", (fixture) => fixture.pipeline.replies.push({ status: 429 })],
  ["minority", "a confirmation by a lost site", (fixture) => (fixture.attempts[1]![0] = "lost")],
  ["availability", "an offline call in a remaining site", (fixture) => (fixture.attempts[0]![0] = "other")],
  ["availability", "no delivery during a site's loss", (fixture) => (fixture.deliveryMs = 17_000)],
  ["subscription_change", "a lost event", (fixture) => fixture.offsetsByPartition[0]!.shift()],
  ["subscription_change", "a repeated event", (fixture) => fixture.offsetsByPartition[0]!.push(4)],
  ["subscription_change", "an event under the old definition", (fixture) => (fixture.change.afterOffset = 1)],
  ["subscription_change", "a change of past events", (fixture) => (fixture.change.seenOffset = 3)],
  ["redaction", "a number in clear", (fixture) => (fixture.redactedNumber = "+15550100")],
  ["feed_copy", "a gateway that lacks an event", (fixture) => (fixture.copiedEventCount = 3)],
];

for (const [rule, description, changeFixture] of CASES) {
  test(rule ? `reports ${description} as ${rule}` : `accepts ${description}`, () => {
    const fixture = new Fixture();
    changeFixture(fixture);
    assert.deepEqual(Object.keys(fixture.findViolations()), rule ? [rule] : []);
  });
}

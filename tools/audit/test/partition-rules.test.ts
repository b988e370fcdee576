import assert from "node:assert/strict";
import { test } from "node:test";
import { crc32 } from "node:zlib";
import { Checker } from "../src/checker/checker.js";
import type { Filter } from "../src/client/model.js";

const JOIN = {
  sources: ["c0-a", "c1-b"].map((call_id) => ({ call_id, last_sequence: 1 })),
  targets: [{ call_id: "c2-c", leg_ids: ["a1", "b1"] }],
};

/** Only offset 2 is in partition 1. */
const EVENTS = [
  { call_id: "c0-a", sequence: 1, type: "call.created", leg_id: "a1" },
  { call_id: "c1-b", sequence: 1, type: "call.created", leg_id: "b1" },
  { call_id: "c2-c", sequence: 1, type: "call.joined", data: JOIN },
  { call_id: "c2-c", sequence: 2, type: "leg.answered", leg_id: "b1" },
].map((fields, index) => JSON.stringify({ offset: index + 1, epoch: 1, owner: "", time: "", data: {}, ...fields }));

type Step = [kind: "delivery" | "ack_sent", partitionIndex: number, offset: number];

function findViolations(filter: Filter, laterSteps: Step[]) {
  const checker = new Checker();
  for (const index of [0, 1]) {
    const partition = { subscriptionName: "causal", index, count: 2, order: "causal" as const };
    checker.addRecord({ kind: "consumer", consumer: String(index), filter, resumesFromCursor: true, partition });
  }
  const steps: Step[] = [["delivery", 0, 1], ["delivery", 1, 2], ...laterSteps];
  for (const [kind, index, offset] of steps)
    checker.addRecord({ kind, consumer: String(index), offset, checksum: crc32(EVENTS[offset - 1]!) });
  for (const json of EVENTS) checker.addRecord({ kind: "event", json, timeMs: 0 });
  return checker.finishCheck().violations;
}

const SOURCE_ACK: Step = ["ack_sent", 1, 2];
const JOIN_DELIVERY: Step = ["delivery", 0, 3];
const TARGET_DELIVERY: Step = ["delivery", 0, 4];

test("accepts a join that follows the acknowledgment of its source", () => {
  assert.deepEqual(findViolations({}, [SOURCE_ACK, JOIN_DELIVERY, TARGET_DELIVERY]), {});
});

test("reports a join that precedes the acknowledgment of its source", () => {
  assert.deepEqual(findViolations({}, [JOIN_DELIVERY, SOURCE_ACK, TARGET_DELIVERY]), { partition_order: 1 });
});

test("follows ancestors through a join that the filter omits", () => {
  const filter = { types: ["call.created", "leg.answered"] };
  assert.deepEqual(findViolations(filter, [TARGET_DELIVERY, SOURCE_ACK]), { partition_order: 1 });
});

test("reports an event in another partition", () => {
  assert.deepEqual(findViolations({}, [SOURCE_ACK, JOIN_DELIVERY, ["delivery", 1, 4]]), { exact_delivery: 2 });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { tryUseTimeSlice, waitForTimeSlice } from "../src/consumer/time-slices.js";

async function acquireTimeSlice(): Promise<void> {
  while (!tryUseTimeSlice()) await waitForTimeSlice();
}

test("one time slice starts every waiting handler that fits into it", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  await acquireTimeSlice();
  nowMs += 12;
  let startedCount = 0;

  const starts = Array.from({ length: 200 }, () => acquireTimeSlice().then(() => startedCount++));
  const firstTurnCount = await setImmediate().then(() => startedCount);
  await Promise.all(starts);
  await setImmediate();

  assert.equal(firstTurnCount, 200);
});

test("consumers whose handlers each use a whole time slice alternate", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const consumerIds: string[] = [];
  async function runHandlers(consumerId: string): Promise<void> {
    for (let count = 0; count < 3; count++) {
      while (!tryUseTimeSlice()) await waitForTimeSlice();
      consumerIds.push(consumerId);
      nowMs += 12;
    }
  }

  await Promise.all(["a", "b"].map(runHandlers));

  assert.equal(consumerIds.join(""), "aababb");
});

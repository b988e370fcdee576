import assert from "node:assert/strict";
import { test } from "node:test";
import { estimateQuantileMs, parseMetrics } from "../src/main/resources/console/metrics.js";

function createScrape(...counts: number[]) {
  const lines = ["5.0E-4", "0.01", "0.02", "+Inf"].map((bound, index) => `wait_bucket{le="${bound}"} ${counts[index]}`);
  return parseMetrics(`# TYPE wait histogram\n${lines.join("\n")}\n`);
}

test("a quantile covers only the durations between two scrapes", () => {
  assert.equal(estimateQuantileMs(createScrape(90, 90, 90, 90), createScrape(90, 90, 100, 100), "wait", 0.5), 15);
  assert.equal(estimateQuantileMs(createScrape(0, 0, 9, 9), createScrape(4, 4, 13, 13), "wait", 0.5), 0.25);
});

test("a quantile in the unbounded bucket is the highest finite bound", () => {
  assert.equal(estimateQuantileMs(createScrape(0, 0, 0, 0), createScrape(1, 1, 1, 10), "wait", 0.99), 20);
});

test("there is no quantile without durations or after a counter reset", () => {
  assert.equal(estimateQuantileMs(createScrape(1, 2, 3, 4), createScrape(1, 2, 3, 4), "wait", 0.5), null);
  assert.equal(estimateQuantileMs(createScrape(1, 2, 3, 4), createScrape(0, 0, 9, 9), "wait", 0.5), null);
});

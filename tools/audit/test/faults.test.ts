import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { checkHistory } from "../src/checker/checker.js";
import { HistoryWriter } from "../src/history.js";
import { recordHistory } from "../src/recorder/recording.js";
import { waitUntil } from "../src/wait.js";
import { Cluster } from "./support/cluster.js";

async function checkRecordingThroughFaults(context: TestContext, hasTenants: boolean) {
  const cluster = new Cluster();
  const controller = new AbortController();
  context.after(() => cluster.remove());
  await cluster.start();
  let eventCount = 0;
  const historyPath = join(cluster.directory, "history.gz");
  const writer = new HistoryWriter(historyPath);
  const recording = recordHistory({
    cluster: cluster.file,
    seed: "1",
    concurrentFlowCount: 4,
    hasTenants,
    stopSignal: controller.signal,
    addRecord(record) {
      writer.writeRecord(record);
      if (record.kind === "event") eventCount++;
    },
  });

  async function restartNodes(changeDirectory: (path: string) => void): Promise<void> {
    const expectedEventCount = eventCount + 300;
    await waitUntil(`${expectedEventCount} events`, () => eventCount >= expectedEventCount);
    await Promise.all(
      ["switch-1", "gateway-1"].map(async (nodeId) => {
        const node = cluster.getNode(nodeId);
        await cluster.killNode(node);
        changeDirectory(node.data_dir);
        await cluster.restartNode(node);
      }),
    );
  }

  try {
    await restartNodes((path) => cpSync(path, `${path}.old`, { recursive: true }));
    await restartNodes((path) => {
      rmSync(path, { recursive: true });
      renameSync(`${path}.old`, path);
    });
  } finally {
    controller.abort();
    await recording;
    await writer.close();
  }

  const verdict = await checkHistory(historyPath);
  assert.deepEqual(verdict.examples, []);
  assert.ok(verdict.joins > 0 && verdict.states > 0 && verdict.queries > 1 && verdict.deliveries > verdict.events);
  assert.ok(verdict.barriers > 0);
  assert.equal(verdict.foreign_replies > 0, hasTenants);
}

test("a history recorded through crashes and old disks has no violation", (context) =>
  checkRecordingThroughFaults(context, false));

test("such a history of three tenants has no violation", (context) => checkRecordingThroughFaults(context, true));

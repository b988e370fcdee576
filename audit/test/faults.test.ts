import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Checker } from "../src/checker/checker.js";
import { HistoryWriter, readHistory } from "../src/history.js";
import { recordHistory } from "../src/recorder/recording.js";
import { waitUntil } from "../src/wait.js";
import { Cluster } from "./support/cluster.js";

test("a history recorded through crashes and old disks has no violation", async (context) => {
  const cluster = new Cluster();
  const controller = new AbortController();
  context.after(() => cluster.remove());
  await cluster.start();
  const checker = new Checker();
  const historyPath = join(cluster.directory, "history.gz");
  const writer = new HistoryWriter(historyPath);
  const recording = recordHistory({
    cluster: cluster.file,
    seed: "1",
    concurrentFlowCount: 4,
    stopSignal: controller.signal,
    hasAllEvents: () => checker.hasAllEvents(),
    addRecord(record) {
      writer.writeRecord(record);
      checker.addRecord(record);
    },
  });

  async function restartNodes(changeDirectory: (path: string) => void): Promise<void> {
    const expectedEventCount = checker.getProgress().events + 300;
    await waitUntil(`${expectedEventCount} events`, () => checker.getProgress().events >= expectedEventCount);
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

  const verdict = checker.finishCheck();
  assert.deepEqual(verdict.examples, []);
  assert.ok(verdict.joins > 0 && verdict.queries > 1 && verdict.deliveries > verdict.events);
  const replayChecker = new Checker();
  await readHistory(historyPath, (record) => replayChecker.addRecord(record));
  assert.deepEqual(replayChecker.finishCheck(), verdict);
});

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import type { HistoryRecord } from "../src/history.js";
import { CALL_FLOWS } from "../src/recorder/call-flows.js";
import { recordHistory } from "../src/recorder/recording.js";
import { waitUntil } from "../src/wait.js";
import { Application } from "./support/application.js";
import { Cluster, LAUNCHER_PATH, runCli } from "./support/cluster.js";
import { checkRecords } from "./support/load.js";
import { buildPreviousRelease } from "./upgrade/previous-release.js";
import { runPreviousTypeScriptSdk } from "./upgrade/previous-typescript-sdk.js";

const previousLauncherPath = await buildPreviousRelease();

/** Runs the previous release's Java SDK, trunk and checker until `stopSignal`. A violation makes `bench` fail. */
async function runPreviousBench(cluster: Cluster, stopSignal: AbortSignal): Promise<void> {
  const workloadPath = join(cluster.directory, "workload.yaml");
  const workload = readFileSync(
    join(previousLauncherPath, "../tools/bench/src/main/resources/workloads/every-command.yaml"),
    "utf8",
  );
  const options = ["--cluster", cluster.filePath, `--workload=${workloadPath}`, "--scale=0.05", "--duration=15"];
  const env = { ...process.env, CALLSWITCH_JAVA_OPTS: "-Xmx1g" };
  for (let seed = 1; !stopSignal.aborted; seed++) {
    // Release 0.3.0 counts no key within 1 s after the stop of a sensitive gather, and a stall can start a payment that soon.
    const omittedActivity = seed % 2 === 0 ? "card_payment" : "interrupted_payment";
    writeFileSync(workloadPath, workload.replace(new RegExp(`^ {2}${omittedActivity}:\\n( {4}.*\\n)+`, "m"), ""));
    await promisify(execFile)(previousLauncherPath, ["bench", "--quiet", "--no-faults", `--seed=${seed}`, ...options], {
      env,
    }).catch((error: Error & { stdout: string }) => assert.fail(`${error.message}\n${error.stdout}`));
  }
}

function throwFirstFailure(results: PromiseSettledResult<unknown>[]): void {
  for (const result of results) if (result.status === "rejected") throw result.reason;
}

test("a cluster of the previous release is upgraded node by node, under load and through crashes", async (context) => {
  const cluster = new Cluster({ launcherPath: previousLauncherPath });
  context.after(() => cluster.remove());
  await cluster.start("--shards=24");
  const phonesPid = Number(execFileSync("pgrep", ["-f", `PhonesMain ${cluster.directory}/`]));
  const operator = new Application(cluster);
  const getActiveFormat = async () =>
    (await operator.requireSuccess<{ active_format: number }>("GET", "/v1/cluster")).active_format;
  const previousFormat = await getActiveFormat();

  const records: HistoryRecord[] = [];
  let eventCount = 0;
  const recordingController = new AbortController();
  const recording = recordHistory({
    flows: CALL_FLOWS,
    cluster: cluster.file,
    seed: "1",
    concurrentFlowCount: 4,
    stopSignal: recordingController.signal,
    addRecord(record) {
      records.push(record);
      if (record.kind === "event") eventCount++;
    },
  });
  const clientResults = Promise.allSettled([
    recording,
    runPreviousTypeScriptSdk(previousLauncherPath, cluster.file, recordingController.signal),
  ]);

  async function waitForEvents(): Promise<void> {
    const expectedEventCount = eventCount + 200;
    await waitUntil(`${expectedEventCount} events`, () => eventCount >= expectedEventCount);
  }

  /** Kills the nodes, and starts them with the release of `launcherPath`. */
  async function restartNodes(launcherPath: string, ...nodeIds: string[]): Promise<void> {
    await waitForEvents();
    await Promise.all(
      nodeIds.map(async (nodeId) => {
        const node = cluster.getNode(nodeId);
        const configFiles = node.command.filter((argument) => argument.endsWith(".yaml"));
        node.command = [launcherPath, "node", ...configFiles.flatMap((file) => ["--config", file])];
        await cluster.killNode(node);
        await cluster.restartNode(node);
      }),
    );
  }

  async function upgradeNodes(): Promise<void> {
    await restartNodes(LAUNCHER_PATH, "switch-1", "gateway-1");
    await runCli("drain", "switch-2", "--cluster", cluster.directory);
    await restartNodes(LAUNCHER_PATH, "switch-2", "gateway-2");
    await runCli("undrain", "switch-2", "--cluster", cluster.directory);
    // The previous release must replay what the new one has written, and must be able to take its node back.
    await restartNodes(previousLauncherPath, "switch-3", "gateway-3");
    await restartNodes(previousLauncherPath, "switch-1", "gateway-1");
    await restartNodes(LAUNCHER_PATH, "switch-1", "gateway-1");
    await restartNodes(LAUNCHER_PATH, "switch-3", "gateway-3");
    await waitForEvents();
  }

  try {
    const benchController = new AbortController();
    const results = await Promise.allSettled([
      runPreviousBench(cluster, benchController.signal),
      upgradeNodes().finally(() => benchController.abort()),
    ]);
    throwFirstFailure(results);

    assert.equal(await getActiveFormat(), previousFormat, "the format while an old trunk is connected");
    process.kill(phonesPid);
    await waitUntil("the next format", async () => (await getActiveFormat()) === previousFormat + 1);
    await restartNodes(LAUNCHER_PATH, "switch-2", "gateway-2");
    await waitForEvents();
  } finally {
    recordingController.abort();
    await clientResults;
  }
  throwFirstFailure(await clientResults);

  const verdict = checkRecords(records);
  assert.deepEqual(verdict.examples, []);
  assert.ok(verdict.joins > 0 && verdict.deliveries > verdict.events);
});

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { ROOT_DIRECTORY, startCluster } from "@callswitch/testing";

// Every test runs on the built wheel, in an environment that has nothing else.
const directory = mkdtempSync(join(tmpdir(), "callswitch-python-"));
after(() => rmSync(directory, { recursive: true }));
const python = join(directory, "bin/python");
execFileSync(join(ROOT_DIRECTORY, "scripts/build-wheel"), [directory]);
execFileSync(join(ROOT_DIRECTORY, "scripts/python-tool"), ["python", "-m", "venv", directory]);
execFileSync(python, ["-m", "pip", "install", "--quiet", "--no-index", "--find-links", directory, "callswitch"]);

async function runModules(modules: string[], environment: NodeJS.ProcessEnv = {}): Promise<void> {
  const child = spawn(python, ["-W", "ignore::ResourceWarning", "-m", "unittest", "--verbose", ...modules], {
    timeout: 500_000,
    cwd: join(ROOT_DIRECTORY, "sdk/python/test"),
    env: { ...process.env, ...environment },
    stdio: "inherit",
  });
  assert.deepEqual(await once(child, "exit"), [0, null]);
}

test("the Python SDK against scripted nodes", () => runModules(["test_requests", "test_streams", "test_handlers"]));

test("the Python SDK and its example against a cluster with faults", async (context) => {
  const cluster = await startCluster();
  context.after(() => cluster.stop());
  await runModules(["test_cluster"], { CALLSWITCH_CLUSTER_FILE: join(cluster.directory, "cluster.json") });
});

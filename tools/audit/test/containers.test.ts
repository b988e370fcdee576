import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { sendRequest } from "../src/client/http.js";
import type { CallReply, ClusterFile } from "../src/client/model.js";
import { waitUntil } from "../src/wait.js";
import { Application } from "./support/application.js";
import { Cluster, findBasePort, LAUNCHER_PATH, runCli } from "./support/cluster.js";

const cluster = new Cluster();
const operator = new Application(cluster);
const processes = new Map<string, ChildProcess>();
const runOnCluster = (...args: string[]) => runCli(...args, "--cluster", cluster.directory);
const getConfigPath = (nodeId: string) => join(cluster.directory, nodeId, "node.yaml");

function readClusterFile(): string[] {
  cluster.file = JSON.parse(readFileSync(cluster.filePath, "utf8")) as ClusterFile;
  return cluster.file.nodes.map((node) => node.id);
}

function startProcess(name: string, command: string, configPath: string): void {
  const env = { ...process.env, CALLSWITCH_JAVA_OPTS: "-Xms64m -XX:TieredStopAtLevel=1" };
  processes.set(name, spawn(LAUNCHER_PATH, [command, "--config", configPath], { env, stdio: "ignore" }));
}

const startNode = (nodeId: string) => startProcess(nodeId, "node", getConfigPath(nodeId));

async function killProcess(name: string): Promise<void> {
  const child = processes.get(name)!;
  processes.delete(name);
  if (child.kill("SIGKILL")) await once(child, "exit");
}

async function waitForStatus(nodeId: string, path: string, status: number): Promise<void> {
  await waitUntil(`${status} from ${path} of ${nodeId}`, async () => {
    const reply = await sendRequest("GET", cluster.getNode(nodeId).url + path, {}).catch(() => undefined);
    return reply?.status === status;
  });
}

/** Returns the id of a call that the simulated phone has answered. */
async function dialPhone(requestId: string): Promise<string> {
  const body = { request_id: requestId, type: "originate", to: "+15550100" };
  const { call_id } = await waitUntil("a call", () =>
    operator.requireSuccess<CallReply>("POST", "/v1/calls", body).catch(() => undefined),
  );
  await waitUntil("an answer", () => isAnswered(call_id));
  return call_id;
}

async function isAnswered(callId: string): Promise<boolean> {
  const call = await operator.requireSuccess<{ legs: { state: string }[] }>("GET", `/v1/calls/${callId}`);
  return call.legs[0]?.state === "answered";
}

after(async () => {
  await Promise.all([...processes.keys()].map(killProcess));
  await cluster.remove();
});

await runCli(
  ...["init", "--no-data", "--shards=6", "--data-dir", cluster.directory, `--base-port=${await findBasePort()}`],
  ...["--switch-hosts=127.0.0.1,127.0.0.1,127.0.0.1", "--gateway-hosts=127.0.0.1"],
);
const nodeIds = readClusterFile();
let firstCallId: string;

test("bootstrap forms a cluster on empty disks, once all nodes run and only with their secret", async () => {
  const config = readFileSync(getConfigPath("switch-2"), "utf8");
  const [secretLine, secret] = / {2}secret: "(.*)"/.exec(config)!;
  writeFileSync(join(cluster.directory, "switch-2/secret"), `${secret}\n`);
  writeFileSync(getConfigPath("switch-2"), config.replace(secretLine, "  secret_file: secret"));
  nodeIds.slice(0, -1).forEach(startNode);
  await Promise.all(nodeIds.slice(0, -1).map((nodeId) => waitForStatus(nodeId, "/bootstrap", 200)));

  await assert.rejects(runOnCluster("bootstrap", "--timeout=1"), /Timed out waiting for .* of gateway-1/);
  const body = { plan: "AAAA", signature: "0".repeat(64) };
  assert.equal((await sendRequest("POST", `${cluster.getNode("switch-1").url}/bootstrap`, { body })).status, 403);

  cpSync(join(cluster.directory, "genesis.plan"), join(cluster.directory, "copy.plan"));
  startNode("gateway-1");
  await runOnCluster("bootstrap");
  startProcess("phones", "phones", join(cluster.directory, "phones/phones.yaml"));
  firstCallId = await dialPhone("first");
});

test("bootstrap does not run again, and a node that loses its disk rebuilds", async () => {
  await assert.rejects(runOnCluster("bootstrap"), /the cluster has formed/);
  await killProcess("switch-1");
  rmSync(join(cluster.directory, "switch-1/data"), { recursive: true });
  startNode("switch-1");
  cpSync(join(cluster.directory, "copy.plan"), join(cluster.directory, "genesis.plan"));
  await assert.rejects(runOnCluster("bootstrap"), /answered 409/);

  await waitForStatus("switch-1", "/readyz", 200);
  assert.ok(await isAnswered(firstCallId));
});

test("a running trunk follows nodes to other addresses, one at a time", async () => {
  for (const [index, nodeId] of nodeIds.slice(0, -1).entries()) {
    await killProcess(nodeId);
    await runOnCluster("set-hosts", `${nodeId}=127.0.1.${index + 1}`);
    readClusterFile();
    startNode(nodeId);
    await waitForStatus(nodeId, "/readyz", 200);
    await dialPhone(`after-${nodeId}`);
  }
});

test("all nodes return at other addresses at once", async () => {
  await Promise.all(nodeIds.map(killProcess));
  const hosts = nodeIds.map((nodeId, index) => `${nodeId}=127.0.2.${index + 1}`);
  await assert.rejects(runOnCluster("set-hosts", ...hosts));
  readClusterFile();
  nodeIds.forEach(startNode);
  await Promise.all(nodeIds.map((nodeId) => waitForStatus(nodeId, "/readyz", 200)));
  await runOnCluster("set-hosts", ...hosts);

  const status = await operator.requireSuccess<{ nodes: { url: string }[] }>("GET", "/v1/cluster");
  assert.deepEqual(new Set(status.nodes.map(({ url }) => url)), new Set(cluster.file.nodes.map(({ url }) => url)));
  assert.ok(await isAnswered(firstCallId));
});

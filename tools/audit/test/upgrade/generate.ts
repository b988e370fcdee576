// Writes the fixture of one release: a crashed cluster with every kind of state, and what that release reads from it.
// Usage: AUDIT_LAUNCHER=RELEASE_DIRECTORY/callswitch npx tsx tools/audit/test/upgrade/generate.ts
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { sendRequest } from "../../src/client/http.js";
import type { CallReply } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import { Application } from "../support/application.js";
import { Cluster, runCli } from "../support/cluster.js";
import { eraseDisks, recoverNodes } from "../support/recovery.js";
import { CallScript } from "./call-script.js";
import {
  BACKUP_NAME,
  createClockAt,
  EXPECTED_NAME,
  getArchivePath,
  type Manifest,
  MANIFEST_NAME,
  type RecordedRequest,
  runWithFixture,
} from "./fixture.js";
import { observeCluster, summarizeReply } from "./observation.js";

/** With these sizes, a few hundred events cause snapshots, sealed segments and checkpoints. */
const SMALL_SIZE_OPTIONS = [
  "storage.initial_segment_bytes=32768",
  "storage.max_segment_bytes=262144",
  "replication.snapshots.max_group_log_bytes=16384",
  "feed.segment_bytes=16384",
  "feed.block_bytes=2048",
  "feed.segments_per_checkpoint=1",
].map((setting) => `--set=internal.${setting}`);
const START_TIME_MS = Date.parse("2026-01-05T09:00:00Z");
/** Long enough for a node to handle a request, and well below the time after which its peers elect another leader. */
const STEP_MS = 100;

const clockOffsetMs = START_TIME_MS - Date.now();
const getTimeMs = () => Date.now() + clockOffsetMs;
const clock = createClockAt(START_TIME_MS);
const cluster = new Cluster({ environment: clock.environment });
const operator = new Application(cluster);
try {
  await writeFixture(getArchivePath(/\d+\.\d+\.\d+/.exec(await runCli("--version"))![0]));
} finally {
  await cluster.remove();
  clock.remove();
}

async function writeFixture(archivePath: string): Promise<void> {
  await cluster.start("--shards=6", "--set=cluster_settings.event_retention=1s", ...SMALL_SIZE_OPTIONS);
  const router = await operator.createApplication(["commands", "trunk", "events"], "router");
  const billing = await operator.createApplication(["events"], "billing");
  await runCli("add-trunk", "carrier", "--cluster", cluster.directory);
  const script = new CallScript(router.useNode("switch-2"), "router", getTimeMs);
  await expireFirstEvents(script, router);
  await runCli("config", "event_retention", "24h", "--cluster", cluster.directory);

  await cluster.stop("SIGTERM");
  await cluster.start("--set=internal.feed.max_plain_bytes_per_second=1", ...SMALL_SIZE_OPTIONS);
  await script.createEveryState();
  await recoverEveryGroup();
  await script.createEveryState();
  await script.runEndedCalls(40);
  await runSimulatedCall(router);
  const publishedOffset = await operator.waitForAllShards();
  const floorOffset = await createSubscriptions(router, billing, publishedOffset);
  const revokedToken = await createRevokedToken();
  await billing.requireSuccess("PUT", "/v1/subscriptions/partitioned", {
    partitions: 2,
    order: "call",
    start: "earliest",
  });
  await runCli("config", "event_retention", "48h", "--cluster", cluster.directory);
  await runCli("backup", join(cluster.directory, BACKUP_NAME), "--cluster", cluster.directory);
  for (const node of cluster.file.nodes.filter(({ roles }) => roles.includes("gateway"))) {
    const countFiles = (directory: string) => readdirSync(join(node.data_dir, directory)).length;
    await waitUntil(
      "sealed segments and a checkpoint",
      () => countFiles("events") > 3 && countFiles("events/calls") > 1,
    );
    await cluster.killNode(node);
  }
  await script.createEveryState();
  const interruptedRequests = await crashDuringRequests(script, router);
  await cluster.stop("SIGTERM");

  const manifest: Manifest = {
    stoppedAtMs: getTimeMs(),
    tokensByApplication: { router: router.token, billing: billing.token },
    revokedToken,
    requests: script.requests,
    interruptedRequests,
    laterRequests: script.laterRequests,
    stableCallIds: [...script.stableCallIds],
    timerEventTypes: script.timerEventTypes,
    floorOffset,
    publishedOffset,
  };
  const clusterFilePath = join(cluster.directory, "cluster.backup.json");
  writeFileSync(
    clusterFilePath,
    readFileSync(clusterFilePath, "utf8")
      .replaceAll(`${cluster.directory}/`, "")
      .replace(/"command" *: *\[[^\]]*]/g, '"command": []'),
  );
  writeArchive(archivePath, MANIFEST_NAME, manifest);
  const expected = await runWithFixture(archivePath, observeCluster);
  assert.deepEqual(expected.retriedReplies, script.replies.map(summarizeReply));
  writeArchive(archivePath, EXPECTED_NAME, expected);
}

/** Raises the retention floor past the first events of a call that stays live. */
async function expireFirstEvents(script: CallScript, router: Application): Promise<void> {
  const { call_id, leg_id } = await script.createAnsweredCall();
  for (let index = 0; index < 8; index++) await operator.waitForAllShards();
  const path = `/v1/events?after_offset=${(await operator.waitForAllShards()) - 1}`;
  await waitUntil("the expiry of all events", () =>
    operator.openStream("sse", path).then(
      (stream) => stream.close(),
      (error: Error) => error.message.includes("cursor_expired"),
    ),
  );
  await router.requireSuccess("PUT", "/v1/subscriptions/before-recovery", { start: "earliest" });
  await router.runCommand(call_id, { type: "mute", leg_id });
}

async function recoverEveryGroup(): Promise<void> {
  await operator.waitForAllShards();
  // Followers learn of the last commits from later heartbeats, and the recovery must lose no call.
  await sleep(7000);
  const lostNodeIds = ["switch-1", "switch-3", "gateway-2", "gateway-3"];
  await eraseDisks(cluster, lostNodeIds);
  await recoverNodes(cluster, lostNodeIds);
  await waitUntil("all replicas and balanced leaderships", async () => {
    const { nodes } = await operator.requireSuccess<{ nodes: Record<string, unknown>[] }>("GET", "/v1/cluster");
    const ownerCount = nodes.filter((node) => node.owned_shard_count === 2).length;
    return ownerCount === 3 && nodes.every((node) => node.status === "online");
  });
}

async function runSimulatedCall(router: Application): Promise<void> {
  const { call_id } = await router.createCall({ trunk: "simulator", to: "talk-100", interaction_id: "fixture-phone" });
  await router.waitForJournal(call_id, "call.ended");
}

/** Returns the retention floor. */
async function createSubscriptions(router: Application, billing: Application, endOffset: number): Promise<number> {
  async function consumeEvents(api: Application, name: string, filter: object) {
    const path = `/v1/subscriptions/${name}`;
    await api.requireSuccess("PUT", path, { filter, start: "earliest" });
    const stream = await api.openStream("sse", `${path}/events?instance_id=first&attempt=1`);
    const events = await stream.readThrough(endOffset).finally(() => stream.close());
    const acknowledge = (fields: object) =>
      api.requireSuccess("POST", `${path}/acks`, { consumer_epoch: stream.ready.consumer_epoch, ...fields });
    return { events, acknowledge, floorOffset: stream.ready.after_offset! };
  }
  const bills = await consumeEvents(billing, "bills", { types: ["leg.hangup"] });
  await bills.acknowledge({ offset: bills.events[20]!.offset });
  const parallel = await consumeEvents(router, "parallel", {});
  const acknowledged = parallel.events.filter((_, index) => index % 7 === 0);
  const calls = Object.fromEntries(acknowledged.map((event) => [event.call_id, event.sequence]));
  assert.ok((await parallel.acknowledge({ calls })).acked_above_cursor);
  await consumeEvents(router, "agents", { agent_ids: ["a18", "a21"] });
  await consumeEvents(router, "sales", { queues: ["sales"] });
  const { sources } = parallel.events.find((event) => event.type === "call.joined")!.data;
  await consumeEvents(router, "lineage", { call_ids: [sources![1]!.call_id] });
  await router.requireSuccess("PUT", "/v1/subscriptions/deleted", {});
  await router.requireSuccess("DELETE", "/v1/subscriptions/deleted");
  await router.requireSuccess("PUT", "/v1/subscriptions/rewound", {});
  await router.requireSuccess("POST", "/v1/subscriptions/rewound/seek", { offset: endOffset - 10 });
  return parallel.floorOffset;
}

async function createRevokedToken(): Promise<string> {
  const created = await operator.requireSuccess<{ token: string; token_id: string }>("POST", "/v1/tokens", {
    application: "revoked",
    scopes: ["admin"],
  });
  await operator.requireSuccess("DELETE", `/v1/tokens/${created.token_id}`);
  return created.token;
}

/** Kills the switch nodes while switch-2 has a call that a join has locked, and an entry that no other node has. */
async function crashDuringRequests(script: CallScript, router: Application): Promise<RecordedRequest[]> {
  async function createCallOn(nodeId: string): Promise<CallReply> {
    const call = await script.createAnsweredCall();
    if ((await router.useNode(nodeId).readCall(call.call_id)).owner !== nodeId) return createCallOn(nodeId);
    script.stableCallIds.delete(call.call_id);
    return call;
  }
  async function startRequest(nodeId: string, { path, body }: RecordedRequest): Promise<void> {
    const reply = sendRequest("POST", cluster.getNode(nodeId).url + path, { token: router.token, body });
    interruptions.push(assert.rejects(reply));
    await sleep(STEP_MS);
  }
  const signalNode = (nodeId: string, signal: NodeJS.Signals) => process.kill(cluster.getNode(nodeId).pid, signal);
  const interruptions: Promise<void>[] = [];
  const addressed = await createCallOn("switch-1");
  const locked = await createCallOn("switch-2");
  const held = await createCallOn("switch-2");
  const bridge = script.createCommand(addressed.call_id, { type: "bridge", other_call_id: locked.call_id });
  const hold = script.createCommand(held.call_id, { type: "hold", leg_id: held.leg_id });
  const readMetrics = () => operator.useNode("switch-2").requireSuccess<string>("GET", "/metrics");
  await readMetrics();

  signalNode("switch-2", "SIGSTOP");
  await startRequest("switch-1", bridge);
  signalNode("switch-1", "SIGSTOP");
  signalNode("switch-2", "SIGCONT");
  await sleep(STEP_MS);
  signalNode("switch-3", "SIGSTOP");
  await startRequest("switch-2", hold);
  const metrics = await readMetrics();
  await sleep(STEP_MS);
  await Promise.all(["switch-1", "switch-2", "switch-3"].map((nodeId) => cluster.killNode(cluster.getNode(nodeId))));
  await Promise.all(interruptions);
  assert.match(metrics, /^callswitch_shard_locked_calls 1/m);
  return [bridge, hold];
}

/** Adds a JSON file to the cluster's directory, and archives that without the files of one run. */
function writeArchive(archivePath: string, addedName: string, addedContent: object): void {
  writeFileSync(join(cluster.directory, addedName), JSON.stringify(addedContent));
  const exclusions = ["output.log", "overrides.yaml", "cluster.json"].map((name) => `--exclude=${name}`);
  const options = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", ...exclusions];
  execFileSync("tar", ["-czf", archivePath, ...options, "-C", cluster.directory, "."]);
}

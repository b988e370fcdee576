import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, existsSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CallswitchError } from "@callswitch/sdk";
import { countPartitionsByInstance, repeatUntilStopped, ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
import pg from "pg";
import { startFixture } from "../support/test-fixture.js";

interface PhoneRecord {
  leg_id: string;
  answered_at_micros: number;
  hung_up_at_micros: number;
}

const TRUNK = "recorded";
const KILLS_PER_NODE_FAILURE = 3;

const { cluster, client, startProcess, startExample } = await startFixture({ switchCount: 3, gatewayCount: 3 });
const recordFile = join(cluster.directory, "phone-records.jsonl");
let legCount = 0;
/** For each leg that a bridge releases, the leg whose hangup causes that. */
const peerLegIds = new Map<string, string>();

async function startRecordingPhones(): Promise<void> {
  const overridesFile = join(cluster.directory, "recorded-phones.yaml");
  writeFileSync(overridesFile, JSON.stringify({ record_file: recordFile }));
  execFileSync("./callswitch", ["add-trunk", TRUNK, `--cluster=${cluster.directory}`], { cwd: ROOT_DIRECTORY });
  startProcess([
    "./callswitch",
    "phones",
    `--config=${cluster.directory}/trunks/${TRUNK}/trunk.yaml`,
    `--config=${overridesFile}`,
  ]);
  await waitUntil("the phone simulator has started", () => existsSync(recordFile));
}

async function originateCall(to: string) {
  legCount++;
  return client.createCall({ type: "originate", trunk: TRUNK, to });
}

/** A conference releases no leg. In a bridge, the phone that hangs up releases the other. */
async function generateCalls(): Promise<void> {
  const [host, guest, caller, agent] = await Promise.all([
    originateCall("talk-900"),
    originateCall("talk-1700"),
    originateCall("talk-1200"),
    originateCall("talk-8000"),
    originateCall("talk-50"),
    originateCall("busy"),
  ]);
  const [isBridged] = await Promise.all([
    joinCalls("bridge", caller.call_id, agent.call_id),
    joinCalls("conference", host.call_id, guest.call_id),
  ]);
  if (isBridged) peerLegIds.set(agent.leg_id, caller.leg_id);
}

/** Returns false if a phone has hung up first. */
async function joinCalls(type: "bridge" | "conference", callId: string, other_call_id: string): Promise<boolean> {
  try {
    await client.sendCommand(callId, { type, other_call_id });
    return true;
  } catch (error) {
    if (error instanceof CallswitchError && error.code === "call_ended") return false;
    throw error;
  }
}

function readPhoneTalkTimes(): Map<string, number> {
  const records = readFileSync(recordFile, "utf8")
    .split("\n")
    .slice(0, -1)
    .map((line) => JSON.parse(line) as PhoneRecord);
  const hangupMicrosByLeg = new Map(records.map((record) => [record.leg_id, record.hung_up_at_micros]));
  return new Map(
    records.map(({ leg_id, answered_at_micros }) => {
      const endMicros = hangupMicrosByLeg.get(peerLegIds.get(leg_id) ?? leg_id) ?? 0;
      return [leg_id, answered_at_micros === 0 ? 0 : Math.max(0, Math.floor((endMicros - answered_at_micros) / 1000))];
    }),
  );
}

test("bills equal the phones' own records, although instances and nodes are killed, and an instance is frozen", async (context) => {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const DATABASE_URL = await postgres.waitForOutput(/postgresql:\S+(?=\n)/);
  const database = new pg.Pool({ connectionString: DATABASE_URL });
  context.after(() => database.end());
  await startRecordingPhones();

  let killCount = 0;
  const survivor = startExample("billing", [], { DATABASE_URL });
  const stopTraffic = repeatUntilStopped(generateCalls, 50);
  const stopKilling = repeatUntilStopped(async () => {
    const billing = startExample("billing", [], { DATABASE_URL });
    await billing.waitForOutput(/Billed/);
    await billing.kill();
    killCount++;
  });
  for (const target of ["switch-1", "feed leader"]) {
    const nodeId =
      target === "feed leader"
        ? await waitUntil("the feed has a leader", async () => (await client.getCluster()).feed_leader)
        : target;
    const requiredKillCount = killCount + KILLS_PER_NODE_FAILURE;
    await cluster.killNode(nodeId);
    await waitUntil(`billing was killed ${requiredKillCount} times`, () => killCount >= requiredKillCount);
    await cluster.restartNode(nodeId);
  }
  await stopKilling();

  const successor = startExample("billing", [], { DATABASE_URL });
  context.after(() => Promise.all([survivor.kill(), successor.kill()]));
  await waitUntil(
    "two instances share the partitions",
    async () => countPartitionsByInstance(await client.getSubscription("billing")) === "2,2",
  );
  // The survivor is frozen for good while each partition is in the middle of a write.
  const blocker = await database.connect();
  await blocker.query("BEGIN; LOCK TABLE totals");
  await waitUntil(
    "every partition waits for the lock",
    async () => (await database.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount! >= 4,
  );
  survivor.sendSignal("SIGSTOP");
  await blocker.query("COMMIT");
  blocker.release();
  await generateCalls();
  await stopTraffic();

  const readBills = async () =>
    (await database.query<[string, number]>({ text: "SELECT leg_id, talk_ms::int FROM bills", rowMode: "array" })).rows;
  await waitUntil("every phone has hung up", () => readPhoneTalkTimes().size >= legCount);
  await waitUntil("every leg is billed", async () => (await readBills()).length >= legCount);

  const expectedBills = readPhoneTalkTimes();
  const expectedTalkMs = [...expectedBills.values()].reduce((sum, talkMs) => sum + talkMs);
  const totals = await database.query(
    "SELECT sum(leg_count)::int AS leg_count, sum(talk_ms)::int AS talk_ms FROM totals",
  );
  assert.deepEqual(new Map(await readBills()), expectedBills);
  assert.deepEqual((await database.query("SELECT leg_id FROM bills WHERE estimated")).rows, []);
  assert.deepEqual(totals.rows, [{ leg_count: legCount, talk_ms: expectedTalkMs }]);
  context.diagnostic(`${legCount} legs, ${expectedTalkMs} ms of talk time, ${killCount} kills of billing`);
});

test("after a restore of copied data directories, billing fails with cursor_expired and then misses no leg", async (context) => {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const DATABASE_URL = await postgres.waitForOutput(/postgresql:\S+(?=\n)/);
  const database = new pg.Pool({ connectionString: DATABASE_URL });
  context.after(() => database.end());
  const dataDirectories = cluster.nodes.map(({ id }) => join(cluster.directory, id, "data"));
  const legIds: string[] = [];
  async function runCalls(count: number): Promise<void> {
    for (let index = 0; index < count; index++) {
      const { call_id, leg_id } = await client.createCall({ type: "originate", trunk: "manual", to: "200" });
      await client.sendCommand(call_id, { type: "hangup" });
      legIds.push(leg_id);
    }
  }
  async function waitForBills(): Promise<void> {
    await waitUntil(`${legIds.length} legs are billed`, async () => {
      const { rows } = await database.query<{ leg_count: string }>("SELECT leg_count FROM totals WHERE number = '200'");
      return Number(rows[0]?.leg_count) === legIds.length;
    });
  }

  const billing = startExample("billing", [], { DATABASE_URL });
  await billing.waitForOutput(/Billing after/);
  await runCalls(10);
  for (const { id } of cluster.nodes) cluster.pauseNode(id);
  for (const directory of dataDirectories) cpSync(directory, `${directory}.copy`, { recursive: true });
  await Promise.all(cluster.nodes.map(({ id }) => cluster.resumeNode(id)));
  await runCalls(20);
  await waitForBills();
  await billing.kill();

  await Promise.all(cluster.nodes.map(({ id }) => cluster.killNode(id)));
  for (const directory of dataDirectories) {
    rmSync(directory, { recursive: true });
    renameSync(`${directory}.copy`, directory);
  }
  async function recoverCluster(): Promise<void> {
    await waitUntil("every node reports a copy", async () => {
      const headers = { authorization: `Bearer ${cluster.token}` };
      const response = await fetch(`${cluster.gatewayUrls[0]}/v1/recovery`, { headers }).catch(() => undefined);
      const plan = (await response?.json()) as { copied_node_ids?: string[] } | undefined;
      return plan?.copied_node_ids?.length === cluster.nodes.length;
    });
    const connection = [`--url=${cluster.gatewayUrls[0]}`, `--token=${cluster.token}`];
    execFileSync("./callswitch", ["recover", "--yes", ...connection], { cwd: ROOT_DIRECTORY });
  }
  await Promise.all([recoverCluster(), ...cluster.nodes.map(({ id }) => cluster.restartNode(id))]);
  await runCalls(40);

  const stopped = startExample("billing", [], { DATABASE_URL });
  await assert.rejects(stopped.waitForOutput(/Billing after/), /cursor_expired/);
  startExample("billing", ["--after-restore"], { DATABASE_URL });
  await waitForBills();
  const { rows } = await database.query<{ leg_id: string }>("SELECT leg_id FROM bills WHERE number = '200'");
  assert.deepEqual(rows.map((row) => row.leg_id).toSorted(), legIds.toSorted());
});

test("instances that start together on an empty database all create the schema", async (context) => {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const database = new pg.Pool({ connectionString: await postgres.waitForOutput(/postgresql:\S+(?=\n)/) });
  context.after(() => database.end());
  const schema = readFileSync(join(import.meta.dirname, "schema.sql"), "utf8");
  for (let attempt = 0; attempt < 10; attempt++) {
    await assert.doesNotReject(Promise.all(Array.from({ length: 8 }, () => database.query(schema))));
    await database.query("DROP TABLE progress, bills, totals");
  }
});

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CallswitchError } from "@callswitch/sdk";
import { repeatUntilStopped, ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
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

async function originateCall(to: string): Promise<string> {
  legCount++;
  return (await client.createCall({ type: "originate", trunk: TRUNK, to })).call_id;
}

/** Every phone hangs up by itself, so its record has its whole talk time. A conference releases no leg. */
async function generateCalls(): Promise<void> {
  const [callId, other_call_id] = await Promise.all([
    originateCall("talk-900"),
    originateCall("talk-1700"),
    originateCall("talk-50"),
    originateCall("busy"),
  ]);
  await client.sendCommand(callId, { type: "conference", other_call_id }).catch((error: unknown) => {
    if (!(error instanceof CallswitchError && error.code === "call_ended")) throw error;
  });
}

function readPhoneTalkTimes(): Map<string, number> {
  const records = readFileSync(recordFile, "utf8")
    .split("\n")
    .slice(0, -1)
    .map((line) => JSON.parse(line) as PhoneRecord);
  return new Map(
    records.map(({ leg_id, answered_at_micros, hung_up_at_micros }) => [
      leg_id,
      answered_at_micros === 0 ? 0 : Math.floor((hung_up_at_micros - answered_at_micros) / 1000),
    ]),
  );
}

test("bills equal the phones' own records, although billing and nodes are killed", async (context) => {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const DATABASE_URL = await postgres.waitForOutput(/postgresql:\S+(?=\n)/);
  const database = new pg.Pool({ connectionString: DATABASE_URL });
  context.after(() => database.end());
  await startRecordingPhones();

  let killCount = 0;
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
  await stopTraffic();

  startExample("billing", [], { DATABASE_URL });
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
  assert.deepEqual(totals.rows, [{ leg_count: legCount, talk_ms: expectedTalkMs }]);
  context.diagnostic(`${legCount} legs, ${expectedTalkMs} ms of talk time, ${killCount} kills of billing`);
});

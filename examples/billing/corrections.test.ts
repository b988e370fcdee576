import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
import pg from "pg";
import { startFixture } from "../support/test-fixture.js";

const SAVE_BILLS = readFileSync(new URL("save-bills.sql", import.meta.url), "utf8");
const BILL = { leg_id: "a", number: "100", ended_at: "2027-01-08T09:00:00Z", cause: 16 };
const ESTIMATE = { ...BILL, event_offset: 1, is_correction: false, talk_ms: 2000, estimated: true };
const CORRECTION = { ...BILL, event_offset: 2, is_correction: true, talk_ms: 52_000, estimated: false };

const { cluster, client, startProcess, startExample } = await startFixture();

async function startDatabase(context: TestContext) {
  const url = await startProcess(["examples/billing/with-postgres", "sleep", "600"]).waitForOutput(
    /postgresql:\S+(?=\n)/,
  );
  const database = new pg.Pool({ connectionString: url });
  context.after(() => database.end());
  await database.query(readFileSync(new URL("schema.sql", import.meta.url), "utf8"));
  return { url, database };
}

async function readTotals(database: pg.Pool): Promise<unknown[]> {
  const query =
    "SELECT leg_count::int, totals.talk_ms::int, bills.talk_ms::int, estimated FROM totals JOIN bills USING (number)";
  return (await database.query<unknown[]>({ text: query, rowMode: "array" })).rows;
}

async function saveBills(database: pg.Pool | pg.PoolClient, bills: (typeof ESTIMATE)[], isAfterRestore = false) {
  const parameters = ["billing", bills.at(-1)!.event_offset, JSON.stringify(bills), isAfterRestore, 0];
  return (await database.query<{ is_stale: boolean }>(SAVE_BILLS, parameters)).rows[0]!;
}

test("a role without CREATE applies a correction under repeatable read, although a total changes meanwhile", async (context) => {
  const { url, database } = await startDatabase(context);
  await database.query(`CREATE ROLE restricted LOGIN; REVOKE CREATE ON SCHEMA public FROM PUBLIC;
    GRANT SELECT, INSERT, UPDATE ON progress, bills, totals TO restricted;
    ALTER ROLE restricted SET default_transaction_isolation = 'repeatable read'`);
  const billing = startExample("billing", [], { DATABASE_URL: url.replace("billing@", "restricted@") });
  execFileSync("./callswitch", ["add-trunk", "frozen", `--cluster=${cluster.directory}`], { cwd: ROOT_DIRECTORY });
  const phones = startProcess(["./callswitch", "phones", `--config=${cluster.directory}/trunks/frozen/trunk.yaml`]);
  const { call_id, leg_id } = await client.createCall({ type: "originate", trunk: "frozen", to: "100" });
  const getLeg = async () => (await client.getCall(call_id)).legs[0]!;
  await waitUntil("the phone has answered", async () => (await getLeg()).state === "answered");
  phones.sendSignal("SIGSTOP");
  await waitUntil("the watermark is behind", async () => Date.now() - Date.parse((await getLeg()).answered_at!) > 2000);
  await client.sendCommand(call_id, { type: "hangup" });
  await billing.waitForOutput(new RegExp(`Billed ${leg_id}:`));

  const blocker = await database.connect();
  await blocker.query("BEGIN; UPDATE totals SET talk_ms = talk_ms");
  phones.sendSignal("SIGCONT");
  await waitUntil(
    "billing waits for the total",
    async () => (await database.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount! > 0,
  );
  await blocker.query("COMMIT");
  blocker.release();

  const talkMs = parseInt(await billing.waitForOutput(new RegExp(`(?<=Corrected ${leg_id}: )\\d+ ms`)));
  assert.ok(talkMs > 2000, `talk_ms is ${talkMs}`);
  assert.deepEqual(await readTotals(database), [[1, talkMs, talkMs, false]]);
  await billing.kill();
});

for (const [name, batches, isAfterRestore] of [
  ["in the batch of its hangup", [[ESTIMATE, CORRECTION]], false],
  ["in a repeated batch", [[ESTIMATE], [CORRECTION], [ESTIMATE, CORRECTION]], false],
  ["whose hangup has expired", [[CORRECTION]], false],
  [
    "that a restore replays",
    [[ESTIMATE], [CORRECTION], [{ ...ESTIMATE, event_offset: 3 }], [{ ...CORRECTION, event_offset: 4 }]],
    true,
  ],
] as const) {
  test(`a correction ${name} counts once`, async (context) => {
    const { database } = await startDatabase(context);
    await database.query("INSERT INTO progress VALUES ('billing', 0)");

    for (const batch of batches) await saveBills(database, [...batch], isAfterRestore);

    assert.deepEqual(await readTotals(database), [[1, 52_000, 52_000, false]]);
  });
}

test("a correction that waits for another instance's write of its hangup runs again", async (context) => {
  const { database } = await startDatabase(context);
  await database.query("INSERT INTO progress VALUES ('billing', 0)");
  const formerHolder = await database.connect();
  await formerHolder.query("BEGIN");
  await saveBills(formerHolder, [ESTIMATE]);
  const firstAttempt = saveBills(database, [ESTIMATE, CORRECTION]);
  await waitUntil(
    "the attempt waits",
    async () => (await database.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount! > 0,
  );
  await formerHolder.query("COMMIT");
  formerHolder.release();

  assert.equal((await firstAttempt).is_stale, true);
  assert.equal((await saveBills(database, [ESTIMATE, CORRECTION])).is_stale, false);
  assert.deepEqual(await readTotals(database), [[1, 52_000, 52_000, false]]);
});

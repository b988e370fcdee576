import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { type CallEvent, CallswitchClient, type NewToken } from "@callswitch/sdk";
import { repeatUntilStopped, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";
import pg from "pg";
import { startFixture } from "../support/test-fixture.js";

const { cluster, client, startProcess, startExample } = await startFixture();

async function runBackup(directory: string) {
  const commandArguments = ["backup", directory, "--json", `--cluster=${cluster.directory}`];
  const { stdout } = await promisify(execFile)("./callswitch", commandArguments, { cwd: ROOT_DIRECTORY });
  return JSON.parse(stdout) as { end_offset: number; copied_event_count: number };
}

test("after a restore of a backup that was taken under load, billing has each leg once", async (context) => {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const DATABASE_URL = await postgres.waitForOutput(/postgresql:\S+(?=\n)/);
  const database = new pg.Pool({ connectionString: DATABASE_URL });
  const parentDirectory = mkdtempSync(join(tmpdir(), "callswitch-backup-"));
  const backupDirectory = join(parentDirectory, "backup");
  context.after(() => database.end().finally(() => rmSync(parentDirectory, { recursive: true })));
  const readEstimatedByLeg = async () =>
    new Map(
      (await database.query<[string, boolean]>({ text: "SELECT leg_id, estimated FROM bills", rowMode: "array" })).rows,
    );

  const { token } = await client.sendRequest<NewToken>("POST", "/v1/tokens", {
    application: "finance",
    scopes: ["events"],
  });
  const environment = { DATABASE_URL, CALLSWITCH_TOKEN: token };
  const billing = startExample("billing", [], environment);
  const events: CallEvent[] = [];
  const recorder = client.consumeEvents((event) => void events.push(event), { start: "earliest" });
  const stopTraffic = repeatUntilStopped(async () => {
    await Promise.all(
      ["talk-50", "talk-900", "talk-600000", "busy"].map((to) => client.createCall({ type: "originate", to })),
    );
  }, 20);
  await billing.waitForOutput(/Billed/);
  const first = await runBackup(backupDirectory);
  const { end_offset, copied_event_count } = await runBackup(backupDirectory);
  const lostHangup = await waitUntil("a leg hangs up after the backup", () =>
    events.find(({ type, offset }) => type === "leg.hangup" && offset > end_offset),
  );
  await waitUntil("that leg is billed", async () => (await readEstimatedByLeg()).has(lostHangup.leg_id!));
  await stopTraffic();
  assert.ok(copied_event_count > 0 && copied_event_count <= (await client.getSnapshot()).offset - first.end_offset);
  assert.equal(statSync(backupDirectory).mode & 0o777, 0o700);
  await Promise.all([billing.kill(), recorder.stop()]);
  await cluster.stop();

  const restored = await startCluster({ switchCount: 1, gatewayCount: 1, backupDirectory });
  const restoredClient = new CallswitchClient({ urls: restored.gatewayUrls, token: restored.token });
  context.after(() => restoredClient.close().finally(() => restored.stop()));
  const restoredEnvironment = { ...environment, CALLSWITCH_URL: restored.gatewayUrls.join(",") };
  await assert.rejects(startExample("billing", [], restoredEnvironment).waitForOutput(/Billed/), /cursor_expired/);

  // A leg of the backup is an estimate unless it hung up before the backup's end, or was billed before the loss.
  const expected = new Map<string, boolean>();
  for (const { type, leg_id } of events.filter(({ offset }) => offset <= end_offset)) {
    if (type === "call.created" || type === "leg.hangup") expected.set(leg_id!, type === "call.created");
  }
  for (const legId of (await readEstimatedByLeg()).keys()) expected.set(legId, false);
  const newCall = await restoredClient.createCall({ type: "originate", to: "busy" });
  assert.ok(events.every(({ call_id }) => call_id !== newCall.call_id));
  expected.set(newCall.leg_id, false);
  startExample("billing", ["--after-restore"], restoredEnvironment);
  await waitUntil("every leg is billed", async () => (await readEstimatedByLeg()).size >= expected.size);

  const estimateCount = [...expected.values()].filter(Boolean).length;
  const totals = await database.query("SELECT sum(leg_count)::int AS leg_count FROM totals");
  assert.deepEqual(await readEstimatedByLeg(), expected);
  assert.deepEqual(totals.rows, [{ leg_count: expected.size }]);
  assert.ok(estimateCount > 0);
  const endReasons = [];
  for await (const call of restoredClient.findCalls({ number: "talk-600000", to_time: new Date(), limit: 7 })) {
    endReasons.push(call.end_reason);
  }
  const longCalls = events.filter(
    (event) => event.offset <= end_offset && event.type === "call.created" && event.data.to === "talk-600000",
  );
  assert.deepEqual(
    endReasons,
    longCalls.map(() => "data_loss"),
  );
  context.diagnostic(`${expected.size} legs, of which ${estimateCount} are estimates`);
});

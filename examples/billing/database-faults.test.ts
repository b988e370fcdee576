import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import type { NewToken, Subscription } from "@callswitch/sdk";
import { waitUntil } from "@callswitch/testing";
import pg from "pg";
import { startFixture } from "../support/test-fixture.js";
import { startProxy } from "../support/test-proxy.js";

const { cluster, client, startProcess, startExample } = await startFixture();

/** Starts a database, and creates an application so that the test has its own subscription. */
async function startDatabase(context: TestContext, application: string) {
  const postgres = startProcess(["examples/billing/with-postgres", "sleep", "600"]);
  const DATABASE_URL = await postgres.waitForOutput(/postgresql:\S+(?=\n)/);
  const database = new pg.Pool({ connectionString: DATABASE_URL });
  context.after(() => database.end());
  const { token } = await client.sendRequest<NewToken>("POST", "/v1/tokens", { application, scopes: ["events"] });
  return { database, environment: { DATABASE_URL, CALLSWITCH_TOKEN: token, PARTITIONS: "1" } };
}

async function createEndedLeg(): Promise<RegExp> {
  const { leg_id } = await client.createCall({ type: "originate", to: "busy" });
  return new RegExp(`Billed ${leg_id}:`);
}

async function waitForAcknowledgment(application: string): Promise<void> {
  const { offset } = await client.getSnapshot();
  await waitUntil("the bill is acknowledged", async () => {
    const path = `/v1/subscriptions/billing?application=${application}`;
    return (await client.sendRequest<{ acked_offset: number }>("GET", path)).acked_offset >= offset;
  });
}

test("with --after-restore, billing does not skip the bills that its database has lost", async (context) => {
  const { database, environment } = await startDatabase(context, "rollback");
  const billing = startExample("billing", ["--after-restore"], environment);
  await billing.waitForOutput(await createEndedLeg());
  await database.query("CREATE TABLE progress_copy AS TABLE progress");
  const lostBill = await createEndedLeg();
  await billing.waitForOutput(lostBill);
  await waitForAcknowledgment("rollback");
  await billing.kill();

  await database.query("TRUNCATE bills, totals, progress; INSERT INTO progress TABLE progress_copy");
  const restarted = startExample("billing", ["--after-restore"], environment);
  await assert.rejects(restarted.waitForOutput(/Billing after/), /cursor_conflict/);

  // A copy of the database from before a restore of the cluster has an offset that the cluster has lost.
  await database.query("UPDATE progress SET processed_offset = 1");
  await startExample("billing", ["--after-restore"], environment).waitForOutput(lostBill);
});

test("an instance whose database connections get no answer exits, and another one bills its legs", async (context) => {
  const { environment } = await startDatabase(context, "timeout");
  let dropsData = false;
  const proxy = createServer((socket) => {
    const upstream = connect(`${environment.DATABASE_URL.split("host=")[1]}/.s.PGSQL.5432`);
    socket.on("data", (chunk) => dropsData || upstream.write(chunk)).on("close", () => upstream.destroy());
    upstream.on("error", () => undefined).pipe(socket.on("error", () => undefined));
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const DATABASE_URL = `postgresql://billing@127.0.0.1:${(proxy.address() as AddressInfo).port}/postgres`;
  const isolated = startExample("billing", [], { ...environment, DATABASE_URL });
  await isolated.waitForOutput(/Billing after/);

  dropsData = true;
  const bill = await createEndedLeg();

  await assert.rejects(isolated.waitForOutput(bill), /exited with status 1.*timeout/s);
  await startExample("billing", [], environment).waitForOutput(bill);
});

test("billing exits if its database loses bills while it runs", async (context) => {
  const { database, environment } = await startDatabase(context, "live-rollback");
  const billing = startExample("billing", [], environment);
  await billing.waitForOutput(await createEndedLeg());
  await database.query("CREATE TABLE progress_copy AS TABLE progress");
  await billing.waitForOutput(await createEndedLeg());

  await database.query("TRUNCATE progress, bills, totals; INSERT INTO progress TABLE progress_copy");

  await assert.rejects(billing.waitForOutput(await createEndedLeg()), /has lost bills/);
});

test("a seek bills the lost legs again, although billing has restarted on its emptied database", async (context) => {
  const { database, environment } = await startDatabase(context, "emptied");
  const countBills = async () => (await database.query("TABLE bills")).rows.length;
  async function billNewLeg(...commandArguments: string[]): Promise<void> {
    const billing = startExample("billing", commandArguments, environment);
    await billing.waitForOutput(await createEndedLeg());
    await waitForAcknowledgment("emptied");
    await billing.kill();
  }
  const seekToEarliest = () =>
    client.sendRequest("POST", "/v1/subscriptions/billing/seek?application=emptied", { start: "earliest" });
  await billNewLeg();
  const lostCount = await countBills();
  await database.query("TRUNCATE bills, totals, progress");
  await billNewLeg();

  await seekToEarliest();
  await billNewLeg();
  assert.equal(await countBills(), lostCount + 2, "bills after the seek");
  const totals = await database.query<{ sum: string }>("SELECT sum(leg_count) FROM totals");
  assert.equal(Number(totals.rows[0]!.sum), lostCount + 2, "legs in the totals");

  await seekToEarliest();
  await database.query("DELETE FROM progress");
  await billNewLeg("--after-restore");
  assert.equal(await countBills(), lostCount + 3, "bills after the deletion of the progress");
});

test("with --after-restore, billing refuses a lost offset if its subscription has expired since", async (context) => {
  const { database, environment } = await startDatabase(context, "expiry");
  await database.query(readFileSync(new URL("schema.sql", import.meta.url), "utf8"));
  await database.query("INSERT INTO progress VALUES ('billing', 1)");
  const proxy = await startProxy(context, cluster.gatewayUrls[0]!, ({ method }, response) => {
    if (method === "PUT") response.writeHead(200, { "content-type": "application/json" }).end('{"expired": true}');
  });

  const billing = startExample("billing", ["--after-restore"], { ...environment, ...proxy.environment });

  await assert.rejects(billing.waitForOutput(/Billing after/), /Unbilled legs may have expired/);
});

// This test deletes the other subscriptions and expires the cluster's events, so it is the last.
test("with --after-restore, billing does not skip the legs that retention has removed", async (context) => {
  const { subscriptions } = await client.sendRequest<{ subscriptions: Subscription[] }>(
    "GET",
    "/v1/subscriptions?application=*",
  );
  for (const { application } of subscriptions)
    await client.sendRequest("DELETE", `/v1/subscriptions/billing?application=${application}`);
  const { database, environment } = await startDatabase(context, "retention");
  const startBilling = () => startExample("billing", ["--after-restore"], environment);
  const billing = startBilling();
  const { offset } = await client.getSnapshot();
  await billing.waitForOutput(await createEndedLeg());
  await client.sendRequest("PUT", "/v1/settings/event_retention", { value: "1s" });
  await waitUntil("the billed leg has expired", async () => {
    const headers = { authorization: `Bearer ${cluster.token}` };
    const response = await fetch(`${cluster.gatewayUrls[0]}/v1/events?after_offset=${offset}`, { headers });
    await response.body?.cancel();
    return response.status === 410;
  });
  await billing.kill();

  await database.query(`TRUNCATE bills, totals; UPDATE progress SET processed_offset = ${offset}`);
  await assert.rejects(startBilling().waitForOutput(/Billing after/), /cursor_expired/);

  await database.query("DELETE FROM progress");
  await startBilling().waitForOutput(await createEndedLeg());
});

import { readFileSync } from "node:fs";
import type { CallEvent } from "@callswitch/sdk";
import pg from "pg";
import { createClient, readEnvironmentVariable } from "../support/client.js";

const SUBSCRIPTION = "billing";
const IDLE_SAVE_INTERVAL_MS = 10_000;
const ADVANCE_OFFSET = "UPDATE progress SET processed_offset = $2 WHERE subscription = $1 AND processed_offset < $2";

// After a restore of the cluster, the stored offset has expired, and legs that are already billed may end again.
const isAfterRestore = process.argv.includes("--after-restore");
const client = createClient();
const database = new pg.Pool({ connectionString: readEnvironmentVariable("DATABASE_URL") });
await database.query(readFileSync(new URL("schema.sql", import.meta.url), "utf8"));

const subscription = await client.createSubscription(SUBSCRIPTION, {
  filter: { types: ["leg.hangup"] },
  start: "earliest",
});
if (isAfterRestore) await database.query("DELETE FROM progress WHERE subscription = $1", [SUBSCRIPTION]);
const afterOffset = await loadOffset(subscription.acked_offset);
const consumer = client.consumeSubscription(SUBSCRIPTION, saveBill, {
  afterOffset,
  onConnected: () => console.log(`Billing after offset ${consumer.processedOffset}`),
});
// Without a hangup the stored offset would not advance, and retention would pass it.
setInterval(() => void database.query(ADVANCE_OFFSET, [SUBSCRIPTION, consumer.processedOffset]), IDLE_SAVE_INTERVAL_MS);
// Any failure ends the process, which rolls back its transaction. A supervisor restarts it.
await consumer.done;

async function loadOffset(initialOffset: number): Promise<number> {
  await database.query("INSERT INTO progress VALUES ($1, $2) ON CONFLICT DO NOTHING", [SUBSCRIPTION, initialOffset]);
  // FOR UPDATE waits for a commit that a crashed predecessor has already sent.
  const { rows } = await database.query<{ processed_offset: string }>(
    "SELECT processed_offset FROM progress WHERE subscription = $1 FOR UPDATE",
    [SUBSCRIPTION],
  );
  return Number(rows[0]!.processed_offset);
}

async function saveBill(event: CallEvent): Promise<void> {
  if (event.type !== "leg.hangup") return;
  const { to, ended_at, cause, talk_ms, estimated } = event.data;
  // PostgreSQL text cannot contain U+0000.
  const number = to.replaceAll("\0", "\uFFFD");
  const connection = await database.connect();
  await connection.query("BEGIN");
  const { rowCount } = await connection.query(ADVANCE_OFFSET, [SUBSCRIPTION, event.offset]);
  if (rowCount !== 1) throw new Error(`Another instance has already processed offset ${event.offset}`);
  const bill = await connection.query(
    `INSERT INTO bills VALUES ($1, $2, $3, $4, $5, $6) ${isAfterRestore ? "ON CONFLICT DO NOTHING" : ""}`,
    [event.leg_id, number, ended_at, cause, talk_ms, estimated],
  );
  if (bill.rowCount === 1) {
    await connection.query(
      `INSERT INTO totals VALUES ($1, 1, $2)
       ON CONFLICT (number) DO UPDATE SET leg_count = totals.leg_count + 1, talk_ms = totals.talk_ms + $2`,
      [number, talk_ms],
    );
  }
  await connection.query("COMMIT");
  connection.release();
  console.log(bill.rowCount === 1 ? `Billed ${event.leg_id}: ${talk_ms} ms` : `Skipped ${event.leg_id}`);
}

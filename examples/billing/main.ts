import { readFileSync } from "node:fs";
import { type CallEvent, CallswitchError, type PartitionContext } from "@callswitch/sdk";
import pg from "pg";
import { createClient, getPartitionCount, readEnvironmentVariable } from "../support/client.js";

interface SavedBill {
  is_stale: boolean;
  leg_id: string | null;
  talk_ms: string;
  is_correction: boolean;
}

const SUBSCRIPTION = "billing";
const IDLE_SAVE_INTERVAL_MS = 10_000;
const DATABASE_TIMEOUT_MS = 20_000;
const LOAD_OFFSET = readSql("load-offset.sql");
const SAVE_BILLS = readSql("save-bills.sql");

// After a restore of the cluster, the stored offsets have expired, and legs that are already billed may end again.
const isAfterRestore = process.argv.includes("--after-restore");
const client = createClient();
// The SDK keeps a partition for as long as its handler runs, so every query needs a timeout.
const database = new pg.Pool({
  connectionString: readEnvironmentVariable("DATABASE_URL"),
  connectionTimeoutMillis: DATABASE_TIMEOUT_MS,
  query_timeout: DATABASE_TIMEOUT_MS,
});
// At a stricter level, partitions that add to one total would abort each other. The statements lock what they depend on.
database.on("connect", (connection) => void connection.query("SET default_transaction_isolation = 'read committed'"));
await createMissingTables();

const subscription = await client.createSubscription(SUBSCRIPTION, {
  filter: { types: ["leg.hangup", "bill.corrected"] },
  start: "earliest",
  partitions: getPartitionCount(),
  order: "call",
});
if (isAfterRestore) await replaceLostOffsets();
/** The highest offset that the database has confirmed for each partition since its assignment. */
const confirmedOffsets = new Map<number, number>();
const heldPartitions = new Set<PartitionContext>();
const consumer = client.consumeSubscriptionBatches(
  SUBSCRIPTION,
  (events, { partition }) => saveBills(partition, events.at(-1)!.offset, events),
  {
    standby: true,
    loadOffset,
    onAssigned: (context) => {
      heldPartitions.add(context);
      console.log(`Billing after offset ${context.processedOffset} in partition ${context.partition}`);
    },
    onReleased: (context) => heldPartitions.delete(context),
  },
);
// Without a hangup a stored offset would not advance, and retention would pass it.
setInterval(() => {
  for (const { partition, processedOffset } of heldPartitions) void saveBills(partition, processedOffset!, []);
}, IDLE_SAVE_INTERVAL_MS);
// Any failure ends the process. The other instances take its partitions, and a supervisor restarts it.
await consumer.done;

function readSql(fileName: string): string {
  return readFileSync(new URL(fileName, import.meta.url), "utf8");
}

/** Even CREATE TABLE IF NOT EXISTS needs the privilege CREATE, which a role that only bills may lack. */
async function createMissingTables(): Promise<void> {
  const current = await database.query(
    `SELECT FROM pg_attribute WHERE attrelid = to_regclass('progress') AND attname = 'replay_end_offset'
     AND to_regclass('bills') IS NOT NULL AND to_regclass('totals') IS NOT NULL`,
  );
  if (current.rows.length === 0) await database.query(readSql("schema.sql"));
}

function formatProgressKey(partition: number): string {
  return partition === 0 ? SUBSCRIPTION : `${SUBSCRIPTION}/${partition}`;
}

/** Replays every retained leg instead of those after the cursor, because the database may be older than the cursor. */
async function replaceLostOffsets(): Promise<void> {
  const { rows } = await database.query<{ processed_offset: string }>("SELECT DISTINCT processed_offset FROM progress");
  const lostOffsets: string[] = [];
  for (const { processed_offset } of rows)
    if (await isOffsetLost(Number(processed_offset))) lostOffsets.push(processed_offset);
  if (lostOffsets.length === 0) return;
  if (subscription.expired)
    throw new Error(`Unbilled legs may have expired. To continue without them, seek ${SUBSCRIPTION} to earliest.`);
  console.warn(`The cluster has lost the offsets ${lostOffsets.join(", ")}. Billing replays the retained legs.`);
  const { acked_offset } = await client.seekSubscription(SUBSCRIPTION, { start: "earliest" });
  await database.query("UPDATE progress SET processed_offset = $1 WHERE processed_offset = ANY($2)", [
    acked_offset,
    lostOffsets,
  ]);
}

/** Returns false for an offset that retention has passed, because unbilled legs may have expired with it. */
async function isOffsetLost(afterOffset: number): Promise<boolean> {
  const probe = client.consumeEvents(() => undefined, { afterOffset, filter: { types: ["leg.hangup"] } });
  try {
    await Promise.race([probe.done, probe.waitUntilReady()]);
    await probe.stop();
    return false;
  } catch (error) {
    if (!(error instanceof CallswitchError && error.code === "cursor_expired")) throw error;
    return error.offsetLost;
  }
}

async function loadOffset(partition: number, cursor: number): Promise<number> {
  const { rows } = await database.query<{ processed_offset: string }>(LOAD_OFFSET, [
    formatProgressKey(partition),
    cursor,
  ]);
  const offset = Number(rows[0]!.processed_offset);
  confirmedOffsets.set(partition, offset);
  return offset;
}

async function saveBills(partition: number, throughOffset: number, events: CallEvent[]): Promise<void> {
  const bills = events
    .filter((event) => event.type === "leg.hangup" || event.type === "bill.corrected")
    .map(({ offset, type, leg_id, data: { to, ended_at, cause, talk_ms, estimated } }) => {
      // PostgreSQL text cannot contain U+0000.
      return {
        event_offset: offset,
        is_correction: type === "bill.corrected",
        leg_id,
        number: to.replaceAll("\0", "\uFFFD"),
        ended_at,
        cause,
        talk_ms,
        estimated,
      };
    });
  const minOffset = confirmedOffsets.get(partition)!;
  const parameters = [formatProgressKey(partition), throughOffset, JSON.stringify(bills), isAfterRestore, minOffset];
  const { rows } = await database.query<SavedBill>(SAVE_BILLS, parameters);
  if (rows[0]?.is_stale) return saveBills(partition, throughOffset, events);
  if (rows.length === 0)
    throw new Error(`The database has lost bills: the offset of partition ${partition} is now below ${minOffset}.`);
  confirmedOffsets.set(partition, Math.max(confirmedOffsets.get(partition)!, throughOffset));
  for (const { leg_id, talk_ms, is_correction } of rows)
    if (leg_id) console.log(`${is_correction ? "Corrected" : "Billed"} ${leg_id}: ${talk_ms} ms`);
}

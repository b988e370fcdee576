import { readFileSync } from "node:fs";
import type { CallEvent, PartitionContext } from "@callswitch/sdk";
import pg from "pg";
import { createClient, getPartitionCount, readEnvironmentVariable } from "../support/client.js";

const SUBSCRIPTION = "billing";
const IDLE_SAVE_INTERVAL_MS = 10_000;
const SAVE_BILLS = readFileSync(new URL("save-bills.sql", import.meta.url), "utf8");

// After a restore of the cluster, the stored offsets have expired, and legs that are already billed may end again.
const isAfterRestore = process.argv.includes("--after-restore");
const client = createClient();
const database = new pg.Pool({ connectionString: readEnvironmentVariable("DATABASE_URL") });
await database.query(readFileSync(new URL("schema.sql", import.meta.url), "utf8"));

await client.createSubscription(SUBSCRIPTION, {
  filter: { types: ["leg.hangup"] },
  start: "earliest",
  partitions: getPartitionCount(),
  order: "call",
});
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

function formatProgressKey(partition: number): string {
  return partition === 0 ? SUBSCRIPTION : `${SUBSCRIPTION}/${partition}`;
}

async function loadOffset(partition: number, cursor: number): Promise<number> {
  const { rows } = await database.query<{ processed_offset: string }>(
    `INSERT INTO progress VALUES ($1, $2)
     ON CONFLICT (subscription) DO UPDATE SET processed_offset = greatest(progress.processed_offset, $3)
     RETURNING processed_offset`,
    [formatProgressKey(partition), cursor, isAfterRestore ? cursor : 0],
  );
  return Number(rows[0]!.processed_offset);
}

async function saveBills(partition: number, throughOffset: number, events: CallEvent[]): Promise<void> {
  const bills = events
    .filter((event) => event.type === "leg.hangup")
    .map(({ offset, leg_id, data: { to, ended_at, cause, talk_ms, estimated } }) => {
      // PostgreSQL text cannot contain U+0000.
      return {
        event_offset: offset,
        leg_id,
        number: to.replaceAll("\0", "\uFFFD"),
        ended_at,
        cause,
        talk_ms,
        estimated,
      };
    });
  const parameters = [formatProgressKey(partition), throughOffset, JSON.stringify(bills), isAfterRestore];
  const { rows } = await database.query<{ leg_id: string; talk_ms: string }>(SAVE_BILLS, parameters);
  for (const { leg_id, talk_ms } of rows) console.log(`Billed ${leg_id}: ${talk_ms} ms`);
}

// A consumer for "callswitch bench paths --consumer". It reads the whole feed and checks each call's sequence.
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { CallswitchClient } from "@callswitch/sdk";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { concurrency: { type: "string", default: "1" }, zstd: { type: "boolean", default: false } },
});
const [clusterFile, endOffset] = positionals;
if (clusterFile === undefined || endOffset === undefined) {
  throw new Error("Usage: read-feed.ts [--concurrency N] [--zstd] CLUSTER_FILE END_OFFSET");
}
const cluster = JSON.parse(readFileSync(clusterFile, "utf8")) as {
  token: string;
  nodes: { url: string; roles: string[] }[];
};
const urls = cluster.nodes.filter((node) => node.roles.includes("gateway")).map((node) => node.url);
const client = new CallswitchClient({ urls, token: cluster.token });
const sequences = new Map<string, number>();
const consumer = client.consumeEvents(
  ({ offset, call_id, sequence }) => {
    const expectedSequence = (sequences.get(call_id) ?? 0) + 1;
    if (sequence !== expectedSequence) {
      throw new Error(`${call_id} has sequence ${sequence}, expected ${expectedSequence}`);
    }
    sequences.set(call_id, sequence);
    if (offset === Number(endOffset)) void consumer.stop();
  },
  { afterOffset: 0, concurrency: Number(values.concurrency), ...(values.zstd && { compression: "zstd" }) },
);
await consumer.done;
await client.close();

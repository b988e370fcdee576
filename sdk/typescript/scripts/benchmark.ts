// Fills a new local cluster with events, then times unfiltered consumers of both SDKs that read them from a gateway.
import { execFileSync } from "node:child_process";
import { parseArgs } from "node:util";
import { ROOT_DIRECTORY, startCluster, type TestCluster, waitUntil } from "@callswitch/testing";
import { CallswitchClient, type ConsumerOptions } from "@callswitch/sdk";

const EVENTS_PER_CALL = 10;
const CONCURRENT_CALL_COUNT = 1000;
const USER_DATA_BYTES = 150;
const CONSUMER_VARIANTS: ConsumerOptions[] = [{}, { concurrency: 64 }, { compression: "zstd" }];

const { values } = parseArgs({
  options: { events: { type: "string", default: "500000" }, runs: { type: "string", default: "3" } },
});
const eventCount = Math.ceil(Number(values.events) / EVENTS_PER_CALL) * EVENTS_PER_CALL;

async function runCall(client: CallswitchClient, index: number): Promise<void> {
  const user_data = `ticket ${index} `.padEnd(USER_DATA_BYTES, index.toString(36));
  const { call_id, leg_id } = await client.createCall({
    type: "originate",
    trunk: "manual",
    to: `+1555${index}`,
    agent_id: `a${index % 7000}`,
    queue: `queue-${index % 50}`,
    user_data,
  });
  for (const type of ["answer", "hold", "unhold", "mute", "unmute"] as const) {
    await client.sendCommand(call_id, { type, leg_id, user_data });
  }
  await client.sendSignal(call_id, { type: "speech", leg_id, signal_sequence: 1, text: user_data });
  await client.sendCommand(call_id, { type: "set_attributes", attributes: { index, note: user_data } });
  await client.sendCommand(call_id, { type: "hangup", user_data });
}

async function produceEvents(client: CallswitchClient): Promise<void> {
  const { offset: startOffset } = await client.getSnapshot();
  let callCount = 0;
  const runCalls = async () => {
    while (callCount < eventCount / EVENTS_PER_CALL) await runCall(client, callCount++);
  };
  await Promise.all(Array.from({ length: CONCURRENT_CALL_COUNT }, runCalls));
  await waitUntil(
    `the feed has ${eventCount} events`,
    async () => (await client.getCluster()).feed_offset === startOffset + eventCount,
  );
}

/** Reads and acknowledges every event, and checks each call's sequence. */
async function consumeAllEvents(client: CallswitchClient, name: string, options: ConsumerOptions): Promise<void> {
  await client.createSubscription(name, { start: "earliest" });
  const sequences = new Map<string, number>();
  let handledCount = 0;
  const consumer = client.consumeSubscription(
    name,
    ({ call_id, sequence }) => {
      const expectedSequence = (sequences.get(call_id) ?? 0) + 1;
      if (sequence !== expectedSequence)
        throw new Error(`${call_id} has sequence ${sequence}, expected ${expectedSequence}`);
      sequences.set(call_id, sequence);
      if (++handledCount === eventCount) void consumer.stop();
    },
    options,
  );
  await consumer.done;
}

async function reportRate(label: string, operation: () => Promise<void>): Promise<void> {
  const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
  await operation();
  const { user, system } = process.cpuUsage(startUsage);
  const eventsPerSecond = Math.round((1000 * eventCount) / (performance.now() - startMs));
  console.log(
    `${label}: ${eventsPerSecond} events/s, ${((user + system) / eventCount).toFixed(1)} µs of client CPU each`,
  );
}

function runJavaConsumers({ nodes, gatewayUrls, token }: TestCluster): void {
  const sourceFile = "sdk/java/src/test/java/io/callswitch/client/GatewayBenchmark.java";
  const javaArguments = [
    "--enable-native-access=ALL-UNNAMED",
    "-cp",
    "server/cli/target/lib/*",
    sourceFile,
    gatewayUrls[0]!,
    String(eventCount),
    values.runs,
  ];
  execFileSync(nodes[0]!.command[0], javaArguments, {
    cwd: ROOT_DIRECTORY,
    env: { ...process.env, CALLSWITCH_TOKEN: token },
    stdio: "inherit",
  });
}

const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token, commandTransport: "websocket" });
try {
  await reportRate("WebSocket commands", () => produceEvents(client));
  for (let run = 1; run <= Number(values.runs); run++) {
    for (const [index, options] of CONSUMER_VARIANTS.entries()) {
      await reportRate(`TypeScript consumer with ${JSON.stringify(options)}`, () =>
        consumeAllEvents(client, `run-${run}-${index}`, options),
      );
    }
  }
  runJavaConsumers(cluster);
} finally {
  await client.close();
  await cluster.stop();
}

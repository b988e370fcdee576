import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";
import { CallswitchClient, ExactNumber } from "@callswitch/sdk";
import { repeatUntilStopped, reservePorts, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";
import { startHaproxy, startNginx } from "./proxies.js";

const cluster = await startCluster({ switchCount: 1 });
const { token } = cluster;
const { basePort } = await reservePorts();
const proxies = [await startNginx(cluster, basePort + 1), await startHaproxy(cluster, basePort + 2)];
const directClient = new CallswitchClient({ urls: cluster.gatewayUrls, token });

// Each client counts in an attribute of its own call, and receives those counts through its own subscription.
const receiptsByClient = new Map<string, { count: unknown; timeMs: number }[]>();
const stopFunctions: (() => Promise<void>)[] = [];
const javaArguments: string[] = [];

async function createSubscribedCall(name: string): Promise<string> {
  const { call_id } = await directClient.createCall({ type: "incoming", trunk: "manual", to: "800" });
  await directClient.createSubscription(name, { filter: { call_ids: [call_id], types: ["call.attributes_changed"] } });
  receiptsByClient.set(name, []);
  return call_id;
}

function recordReceipt(name: string, count: unknown): void {
  receiptsByClient.get(name)!.push({ count, timeMs: performance.now() });
}

for (const proxy of proxies) {
  for (const commandTransport of ["http", "websocket"] as const) {
    const javaName = `java-${proxy.name}-${commandTransport}`;
    javaArguments.push(`${javaName} ${proxy.url} ${await createSubscribedCall(javaName)} ${commandTransport}`);

    const name = `typescript-${proxy.name}-${commandTransport}`;
    const callId = await createSubscribedCall(name);
    const client = new CallswitchClient({ urls: [proxy.url], token, commandTransport });
    client.consumeSubscription(
      name,
      (event) => event.type === "call.attributes_changed" && recordReceipt(name, event.data.attributes.count),
      { onRetry: () => undefined },
    );
    let count = 0;
    const stopCounting = repeatUntilStopped(
      () => client.sendCommand(callId, { type: "set_attributes", attributes: { count: count++ } }),
      50,
    );
    stopFunctions.push(() => stopCounting().finally(() => client.close()));
  }
}
const java = spawn(
  cluster.nodes[0]!.command[0],
  ["-cp", "tools/cli/target/lib/*", "deploy/test/ProxyClients.java", ...javaArguments],
  {
    cwd: ROOT_DIRECTORY,
    env: { ...process.env, CALLSWITCH_TOKEN: token },
    stdio: ["ignore", "pipe", "inherit"],
  },
);
process.once("exit", () => java.kill());
createInterface(java.stdout).on("line", (line) => {
  const [name, count] = line.split(" ");
  recordReceipt(name!, Number(count));
});
after(async () => {
  java.kill();
  await Promise.all(stopFunctions.map((stop) => stop())).finally(() => cluster.stop());
});

/** Waits for 20 more events at every client, and checks that each got every count once, in order. */
async function assertProgress(context: TestContext): Promise<void> {
  const initialLengths = new Map([...receiptsByClient].map(([name, receipts]) => [name, receipts.length]));
  for (const [name, receipts] of receiptsByClient) {
    const initialLength = initialLengths.get(name)!;
    await waitUntil(`${name} receives events`, () => receipts.length >= initialLength + 20);
    assert.deepEqual(
      receipts.map(({ count }) => count),
      [...receipts.keys()],
      name,
    );
    const gapsMs = receipts.map(({ timeMs }, index) => timeMs - (receipts[index - 1]?.timeMs ?? timeMs));
    context.diagnostic(`${name}: the longest gap was ${Math.round(Math.max(...gapsMs.slice(initialLength)))} ms`);
  }
}

test("both SDKs send commands and receive events through both proxies", assertProgress);

test("they continue while a gateway is paused", async (context) => {
  cluster.pauseNode("gateway-1");
  await assertProgress(context).finally(() => cluster.resumeNode("gateway-1"));
});

test("they continue while a gateway is drained, which only /servingz reports", async (context) => {
  const getStatus = async (path: string) => (await fetch(cluster.getNode("gateway-2").url + path)).status;
  await directClient.sendRequest("POST", "/v1/nodes/gateway-2/drain");
  await assertProgress(context);

  assert.deepEqual([await getStatus("/servingz"), await getStatus("/readyz")], [503, 200]);
  await directClient.sendRequest("POST", "/v1/nodes/gateway-2/undrain");
  await waitUntil("/servingz succeeds", async () => (await getStatus("/servingz")) === 200);
});

test("they continue after a gateway is killed", async (context) => {
  await Promise.all([assertProgress(context), cluster.killNode("gateway-3")]);
});

for (const { name, url } of proxies) {
  test(`through ${name}, large numbers arrive unchanged and a seek ends only the consumer`, async (context) => {
    const client = new CallswitchClient({ urls: [url], token });
    context.after(() => client.close());
    const attributes = { id: new ExactNumber("18446744073709551617"), rate: new ExactNumber("0.12345678901234567891") };
    await client.createSubscription(name, { filter: { queues: [name] } });
    let received: unknown;
    const consumer = client.consumeSubscription(
      name,
      (event) => event.type === "call.created" && (received = event.data.attributes),
    );
    const superseded = assert.rejects(consumer.done, { code: "consumer_superseded" });

    await client.createCall({ type: "incoming", trunk: "manual", to: "800", queue: name, attributes });
    assert.deepEqual(await waitUntil("the call is received", () => received), attributes);
    // haproxy may still send one attempt to the killed gateway.
    await client.sendRequest("POST", `/v1/subscriptions/${name}/seek`, { start: "latest" }, { idempotent: true });
    await superseded;
  });
}

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { openStream } from "../../src/client/event-stream.js";
import type { CallEvent } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import type { Application } from "./application.js";
import { isRunning } from "./cluster.js";

const COMMAND_INTERVAL_MS = 50;
const MAX_LATENCY_MS = 1000;

/** Returns one metric of each node, or 0 for a node without it. */
export function readMetric(admin: Application, name: string): Promise<number[]> {
  return Promise.all(
    admin.cluster.file.nodes.map(async (node) => {
      const text = await admin.useNode(node.id).requireSuccess<string>("GET", "/metrics");
      return Number(new RegExp(`^(?:callswitch_)?${name} (\\S+)`, "m").exec(text)?.[1] ?? 0);
    }),
  );
}

/**
 * Runs `runLoad` while another application times one call, from each command to its event. It fails on an error or a
 * latency of 1 s for that call, on an election and on a node's exit. `logStatus` prints the figures since its last call.
 */
export async function runWithProbe(
  admin: Application,
  runLoad: (logStatus: (label: string) => Promise<void>) => Promise<void>,
): Promise<void> {
  const probe = await admin.createApplication(["commands", "events"]);
  await admin.waitForAllShards();
  const { call_id: callId } = await probe.createCall();
  const sendTimesMs = new Map<string | undefined, number>();
  const latenciesMs: number[] = [];
  const statuses: Promise<number>[] = [];
  const stream = await openStream(
    "websocket",
    `${probe.url}/v1/events?call_ids=${callId}`,
    { token: probe.token },
    {
      onEvent(json) {
        const sendTimeMs = sendTimesMs.get((JSON.parse(json) as CallEvent).request_id);
        if (sendTimeMs !== undefined) latenciesMs.push(Date.now() - sendTimeMs);
      },
      onControl() {},
    },
  );
  await sleep(1000);
  const initialElections = await readMetric(admin, "elections_total");
  const timer = setInterval(() => {
    const command = { type: "set_attributes", attributes: { key: 1 }, request_id: `probe-${sendTimesMs.size}` };
    sendTimesMs.set(command.request_id, Date.now());
    statuses.push(
      probe.sendCommand(callId, command).then(
        (reply) => reply.status,
        () => 0,
      ),
    );
  }, COMMAND_INTERVAL_MS);

  let loggedCount = 0;
  async function logStatus(label: string) {
    const recentMs = Float64Array.from(latenciesMs.slice(loggedCount)).sort();
    loggedCount = latenciesMs.length;
    const quantilesMs = [0.5, 0.99, 1].map((rank) => recentMs[Math.ceil(rank * recentMs.length) - 1]);
    const fields = [`p50/p99/max ${quantilesMs.join("/")} ms`];
    for (const name of ["shard_memory_bytes", "jvm_heap_used_bytes", "process_resident_memory_bytes"])
      fields.push(`${name} ${(await readMetric(admin, name)).map((bytes) => Math.round(bytes / 2 ** 20)).join()} MiB`);
    console.log(`${label}: ${fields.join("; ")}; elections ${(await readMetric(admin, "elections_total")).join()}`);
  }

  try {
    await runLoad(logStatus).finally(() => clearInterval(timer));
    assert.deepEqual(new Set(await Promise.all(statuses)), new Set([200]));
    await waitUntil("the probe's last event", () => latenciesMs.length === statuses.length);
  } finally {
    stream.close();
  }
  assert.deepEqual(
    admin.cluster.file.nodes.filter((node) => !isRunning(node.pid)),
    [],
  );
  await logStatus("end");
  assert.deepEqual(await readMetric(admin, "elections_total"), initialElections);
  assert.deepEqual(
    latenciesMs.filter((latencyMs) => latencyMs >= MAX_LATENCY_MS),
    [],
  );
}

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { CallEvent, CallReply } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import { Application } from "../support/application.js";
import { Cluster, LAUNCHER_PATH, runCli } from "../support/cluster.js";

const CALL_COUNT = Number(process.env.AUDIT_TRUNK_CALL_COUNT ?? 2000);
const TALK_MS = 30_000;

/** The name of a workload that `bench` runs on the same cluster meanwhile. */
const WORKLOAD = process.env.AUDIT_TRUNK_WORKLOAD;

interface Phone {
  leg_id: string;
  answered_at_micros: number;
  hung_up_at_micros: number;
}

const cluster = new Cluster();
const processesByName = new Map<string, ChildProcess>();
after(async () => {
  for (const child of processesByName.values()) child.kill("SIGKILL");
  await cluster.remove();
});
await cluster.start();
await runCli("add-trunk", "carrier", "--cluster", cluster.directory);
const operator = new Application(cluster);
const stream = await operator.openStream("sse", "/v1/events?types=leg.answered,leg.hangup&queues=instances");
after(() => stream.close());

async function listInstances() {
  const { trunks } = await operator.requireSuccess<{
    trunks: { name: string; instances: { name: string; status: string; leg_count: number }[] }[];
  }>("GET", "/v1/trunks");
  return trunks.find(({ name }) => name === "carrier")!.instances;
}

async function startInstance(name: string): Promise<void> {
  const overridesPath = join(cluster.directory, `${name}.yaml`);
  writeFileSync(overridesPath, `instance_name: ${name}\nrecord_file: ${join(cluster.directory, `${name}.jsonl`)}\n`);
  const files = [join(cluster.directory, "trunks/carrier/trunk.yaml"), overridesPath];
  const options = files.map((file) => `--config=${file}`);
  processesByName.set(name, spawn(LAUNCHER_PATH, ["phones", ...options], { stdio: "ignore" }));
  await waitUntil(`the instance ${name}`, async () => (await listInstances()).some((found) => found.name === name));
}

function readPhones(...names: string[]): Phone[] {
  const lines = names.flatMap((name) => readFileSync(join(cluster.directory, `${name}.jsonl`), "utf8").split("\n"));
  return lines.filter(Boolean).map((line) => JSON.parse(line) as Phone);
}

function originateCall(to: string): Promise<CallReply> {
  return operator.createCall({ to, trunk: "carrier", queue: "instances" });
}

async function runConcurrently<Result>(count: number, action: (index: number) => Promise<Result>): Promise<Result[]> {
  const results: Result[] = [];
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < count) results.push(await action(nextIndex++));
  };
  await Promise.all(Array.from({ length: 32 }, runWorker));
  return results;
}

function waitForEvents(type: string, count: number): Promise<CallEvent[]> {
  return waitUntil(
    `${count} events of the type ${type}`,
    () => {
      const events = stream.events.filter((event) => event.type === type);
      return events.length >= count && events;
    },
    4 * TALK_MS,
  );
}

if (WORKLOAD) {
  const options = ["--cluster", cluster.filePath, "--workload", WORKLOAD, "--duration=600", "--no-faults"];
  const bench = spawn(LAUNCHER_PATH, ["bench", ...options], { stdio: ["ignore", "ignore", "pipe"] });
  processesByName.set("bench", bench);
  let progress = "";
  bench.stderr.on("data", (text: Buffer) => (progress += text.toString()));
  await waitUntil("the workload's measurement", () => progress.includes("Measuring"), 300_000);
}

test("a rolling restart of a trunk's instances ends no call and changes no bill", async (context) => {
  await Promise.all(["a", "b"].map(startInstance));
  const calls = await runConcurrently(CALL_COUNT, () => originateCall(`talk-${TALK_MS}`));
  const arrivalController = new AbortController();
  const arrivals = (async () => {
    while (!arrivalController.signal.aborted) calls.push(await originateCall("talk-1000").finally(() => sleep(5)));
  })();

  for (const name of ["a", "b"]) {
    await startInstance(`${name}2`);
    const legCount = (await listInstances()).find((found) => found.name === name)!.leg_count;
    const startMs = Date.now();
    processesByName.get(name)!.kill("SIGTERM");
    await once(processesByName.get(name)!, "exit");
    context.diagnostic(`${name} handed off ${legCount} legs and exited in ${Date.now() - startMs} ms`);
  }
  arrivalController.abort();
  await arrivals;

  const hangups = await waitForEvents("leg.hangup", calls.length);
  const phones = await waitUntil("every phone's record", () => {
    const found = readPhones("a", "b", "a2", "b2");
    return found.length >= calls.length && found;
  });
  assert.equal(phones.length, calls.length);
  assert.ok(readPhones("a2", "b2").length >= CALL_COUNT);
  const phonesByLegId = new Map(phones.map((phone) => [phone.leg_id, phone]));
  const wrongBills = hangups.filter(({ leg_id, data }) => {
    const phone = phonesByLegId.get(leg_id!)!;
    const talkMs = (phone.hung_up_at_micros - phone.answered_at_micros) / 1000;
    return data.reason !== "hangup" || data.estimated || Math.abs(Number(data.talk_ms) - talkMs) > 1;
  });
  assert.deepEqual(wrongBills.slice(0, 3), []);
  const maxTalkMs = hangups.reduce((maximum, { data }) => Math.max(maximum, Number(data.talk_ms)), 0);
  context.diagnostic(`${hangups.length} exact bills; the longest talk of ${TALK_MS} ms took ${maxTalkMs} ms`);
});

test("killing an instance ends only its own legs", async (context) => {
  stream.events.length = 0;
  const calls = await runConcurrently(CALL_COUNT, () => originateCall("100"));
  await waitForEvents("leg.answered", CALL_COUNT);
  const [killed, survivor] = await waitUntil("the leg counts", async () => {
    const instances = await listInstances();
    return instances.reduce((sum, { leg_count }) => sum + leg_count, 0) === CALL_COUNT && instances;
  });

  const killMs = Date.now();
  processesByName.get(killed!.name)!.kill("SIGKILL");
  const lostLegs = await waitForEvents("leg.hangup", killed!.leg_count);
  context.diagnostic(
    `the hangups of ${lostLegs.length} lost legs had arrived ${Date.now() - killMs} ms after the kill`,
  );

  assert.ok(lostLegs.length > 0 && lostLegs.every(({ data }) => data.reason === "trunk_lost" && data.estimated));
  const lostLegIds = new Set(lostLegs.map(({ leg_id }) => leg_id));
  const liveCalls = calls.filter(({ leg_id }) => !lostLegIds.has(leg_id));
  assert.equal(liveCalls.length, survivor!.leg_count);
  await runConcurrently(liveCalls.length, (index) =>
    operator.runCommand(liveCalls[index]!.call_id, { type: "hangup" }),
  );
  await waitUntil("the survivor's records", () => {
    const recordedLegIds = new Set(readPhones(survivor!.name).map(({ leg_id }) => leg_id));
    return liveCalls.every(({ leg_id }) => recordedLegIds.has(leg_id));
  });
});

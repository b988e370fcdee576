import { mkdirSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { checkHistory } from "../checker/checker.js";
import { HistoryWriter, type Recorder } from "../history.js";
import { Random } from "../recorder/random.js";
import { recordHistory } from "../recorder/recording.js";
import { FaultInjector } from "./fault-injector.js";
import { SiteCluster, TRUNK_NAME } from "./site-cluster.js";

const USAGE = `Usage: --output DIRECTORY [--launcher FILE] [--faults NAME,...] [--overlapping-faults NAME,...] [--rounds N]
  [--flows N] [--flood-size N] [--seed N] [--workload NAME [--scale F]] [--expires-events] [-- OPTIONS_OF_INIT]
Starts three sites, records a history while it injects each fault once in each round, and checks that history.`;

/** Without faults at the end, a returning trunk has time to correct its bills. */
const FINAL_INTERVAL_MS = 20_000;
const FAULT_INTERVALS_MS = [0, 1000, 3000, 12_000];

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    output: { type: "string" },
    launcher: { type: "string", default: join(import.meta.dirname, "../../../../callswitch") },
    faults: { type: "string" },
    "overlapping-faults": { type: "string", default: "" },
    rounds: { type: "string", default: "1" },
    flows: { type: "string", default: "24" },
    "flood-size": { type: "string", default: "2000" },
    workload: { type: "string" },
    scale: { type: "string", default: "0.1" },
    seed: { type: "string", default: "1" },
    "expires-events": { type: "boolean", default: false },
  },
});
if (values.output === undefined) {
  console.error(USAGE);
  process.exit(2);
}
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => process.exit(2));

mkdirSync(values.output);
const historyPath = join(values.output, "history.gz");
const writer = new HistoryWriter(historyPath);
const addRecord: Recorder = (record) => {
  if (record.kind === "failure") console.error(new Date().toISOString(), record.detail);
  writer.writeRecord(record);
};
const cluster = new SiteCluster(values.launcher, resolve(values.output, "cluster"), addRecord);
const random = new Random(`faults-${values.seed}`);
const injector = new FaultInjector(cluster, random, addRecord);
const faultNames = values.faults?.split(",").filter(Boolean) ?? Object.keys(injector.faults);
const overlappingNames = values["overlapping-faults"].split(",").filter(Boolean);
for (const name of [...faultNames, ...overlappingNames]) {
  if (!(name in injector.faults)) throw new Error(`${name} is none of ${Object.keys(injector.faults).join(", ")}`);
}

await cluster.start([
  ...(values["expires-events"] ? ["--set=cluster_settings.event_retention=30s"] : []),
  ...positionals,
]);
const controller = new AbortController();
const recording = recordHistory({
  cluster: cluster.file,
  seed: values.seed,
  hasTenants: true,
  concurrentFlowCount: Number(values.flows),
  trunk: TRUNK_NAME,
  floodSize: Number(values["flood-size"]),
  readsCopies: !values["expires-events"],
  stopSignal: controller.signal,
  addRecord,
});
if (values.workload !== undefined) cluster.startWorkload(values.workload, values.scale, controller.signal);

let isInjecting = true;
async function injectEachFault(): Promise<void> {
  for (let round = 0; round < Number(values.rounds); round++) {
    for (const remainingNames = [...faultNames]; remainingNames.length > 0;) {
      await injector.injectFault(remainingNames.splice(random.drawInteger(remainingNames.length), 1)[0]!);
      await sleep(random.drawElement(FAULT_INTERVALS_MS));
    }
  }
  isInjecting = false;
}
async function injectOverlappingFaults(): Promise<void> {
  while (isInjecting && overlappingNames.length > 0) {
    await injector.injectFault(random.drawElement(overlappingNames));
    await sleep(3000 + random.drawElement(FAULT_INTERVALS_MS));
  }
}
await sleep(FINAL_INTERVAL_MS);
await Promise.all([injectEachFault(), injectOverlappingFaults()]);
await sleep(FINAL_INTERVAL_MS);
controller.abort();
await recording;
await cluster.stopProcesses(cluster.instances, "SIGTERM");
await cluster.stopProcesses(cluster.nodes, "SIGKILL");
for (const phone of cluster.readPhoneRecords()) addRecord({ kind: "phone", phone });
await writer.close();

const verdict = await checkHistory(historyPath);
console.log(JSON.stringify(verdict, null, 2));
process.exit(verdict.examples.length === 0 ? 0 : 1);

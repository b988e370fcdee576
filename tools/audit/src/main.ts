import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { checkHistory } from "./checker/checker.js";
import type { ClusterFile } from "./client/model.js";
import { HistoryWriter } from "./history.js";
import { recordHistory } from "./recorder/recording.js";

const USAGE = `Usage: --history FILE [--cluster CLUSTER_JSON [--duration SECONDS] [--flows N] [--seed N] [--tenants]]
With --cluster, records a history until the duration ends or SIGINT, and checks it. Without, checks FILE.`;

const { values } = parseArgs({
  options: {
    history: { type: "string" },
    cluster: { type: "string" },
    duration: { type: "string", default: "60" },
    flows: { type: "string", default: "32" },
    seed: { type: "string", default: "1" },
    tenants: { type: "boolean", default: false },
  },
});
if (values.history === undefined || !(Number(values.duration) > 0 && Number(values.flows) >= 1)) {
  console.error(USAGE);
  process.exit(2);
}

if (values.cluster !== undefined) {
  const writer = new HistoryWriter(values.history);
  const controller = new AbortController();
  process.once("SIGINT", () => controller.abort());
  setTimeout(() => controller.abort(), Number(values.duration) * 1000).unref();
  await recordHistory({
    cluster: JSON.parse(readFileSync(values.cluster, "utf8")) as ClusterFile,
    seed: values.seed,
    hasTenants: values.tenants,
    concurrentFlowCount: Number(values.flows),
    stopSignal: controller.signal,
    addRecord: (record) => writer.writeRecord(record),
  });
  await writer.close();
}
const verdict = await checkHistory(values.history);
console.log(JSON.stringify(verdict, null, 2));
process.exitCode = verdict.examples.length === 0 ? 0 : 1;

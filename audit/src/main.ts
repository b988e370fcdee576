import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { Checker } from "./checker/checker.js";
import type { ClusterFile } from "./client/model.js";
import { HistoryWriter, readHistory } from "./history.js";
import { recordHistory } from "./recorder/recording.js";

const USAGE = `Usage: --history FILE [--cluster CLUSTER_JSON [--duration SECONDS] [--flows N] [--seed N]]
With --cluster, records a history until the duration ends or SIGINT, and checks it. Without, checks FILE.`;

const { values } = parseArgs({
  options: {
    history: { type: "string" },
    cluster: { type: "string" },
    duration: { type: "string", default: "60" },
    flows: { type: "string", default: "32" },
    seed: { type: "string", default: "1" },
  },
});
if (values.history === undefined || !(Number(values.duration) > 0 && Number(values.flows) >= 1)) {
  console.error(USAGE);
  process.exit(2);
}

const checker = new Checker();
if (values.cluster === undefined) {
  await readHistory(values.history, (record) => checker.addRecord(record));
} else {
  const writer = new HistoryWriter(values.history);
  const controller = new AbortController();
  process.once("SIGINT", () => controller.abort());
  setTimeout(() => controller.abort(), Number(values.duration) * 1000).unref();
  setInterval(() => console.error(new Date().toISOString(), JSON.stringify(checker.getProgress())), 5000).unref();
  await recordHistory({
    cluster: JSON.parse(readFileSync(values.cluster, "utf8")) as ClusterFile,
    seed: values.seed,
    concurrentFlowCount: Number(values.flows),
    stopSignal: controller.signal,
    hasAllEvents: () => checker.hasAllEvents(),
    addRecord(record) {
      writer.writeRecord(record);
      checker.addRecord(record);
    },
  });
  await writer.close();
}
const verdict = checker.finishCheck();
console.log(JSON.stringify(verdict, null, 2));
process.exitCode = verdict.examples.length === 0 ? 0 : 1;

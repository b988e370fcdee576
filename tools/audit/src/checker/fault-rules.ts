import type { Attempt, FaultRecord, HistoryRecord, Interval, PipelineRecord } from "../history.js";
import type { Operation } from "./action-rules.js";
import type { Violations } from "./violations.js";

/** The time that the cluster gets to fail over, and to settle after a repair. It is no latency goal. */
const SETTLING_MS = 8000;

export function isOverlapping(fault: Interval, interval: Interval, settlingMs = SETTLING_MS): boolean {
  return fault.startMs <= interval.endMs && interval.startMs <= fault.endMs + settlingMs;
}

/** The rules that depend on which faults were active. */
export class FaultRules {
  readonly faults: FaultRecord[] = [];
  private readonly pipelines: PipelineRecord[] = [];
  private readonly attempts: (Attempt & { requestId: string })[] = [];

  constructor(private readonly violations: Violations) {}

  addRecord(record: HistoryRecord): void {
    if (record.kind === "fault") this.faults.push(record);
    if (record.kind === "pipeline") this.pipelines.push(record);
    if (record.kind !== "command") return;
    const { url, startMs, endMs, reply, command } = record;
    this.attempts.push({ url, startMs, endMs, reply, requestId: command.request_id });
  }

  checkResults(operations: Map<string, Operation>) {
    const judgedOutageCount = this.faults.filter((fault) => this.checkOutage(fault, operations)).length;
    // Only a lost message may reorder a pipeline. A drain or a fault of a trunk loses none between nodes.
    const nodeFaults = this.faults.filter(({ name }) => !name.endsWith("_trunk") && !name.startsWith("drain_"));
    const judgedPipelines = this.pipelines.filter(
      (pipeline) => !nodeFaults.some((fault) => isOverlapping(fault, pipeline)),
    );
    for (const pipeline of judgedPipelines) this.checkPipeline(pipeline);
    return {
      faults: this.faults.length,
      judged_outages: judgedOutageCount,
      pipelines: this.pipelines.length,
      judged_pipelines: judgedPipelines.length,
      reordered_pipelines: this.pipelines.filter((pipeline) => findOvertakingIndex(pipeline) >= 0).length,
    };
  }

  /** Returns whether the service of the remaining nodes was judged, which needs a long outage with no other fault. */
  private checkOutage(fault: FaultRecord, operations: Map<string, Operation>): boolean {
    const { outage } = fault;
    if (!outage) return false;
    const description = `${fault.name} at ${new Date(outage.startMs).toISOString()}`;
    const settled = { startMs: outage.startMs + SETTLING_MS, endMs: outage.endMs };
    const isJudged =
      settled.endMs - settled.startMs >= SETTLING_MS / 2 &&
      !this.faults.some((other) => other !== fault && isOverlapping(other, settled));
    let deliveredCount = 0;
    for (const attempt of this.attempts) {
      if (attempt.startMs < outage.startMs || attempt.endMs > outage.endMs) continue;
      const { startMs, results } = operations.get(attempt.requestId)!;
      if (outage.failedUrls.includes(attempt.url)) {
        if (attempt.reply?.status === 200 && startMs >= outage.startMs)
          this.violations.add("minority", `${description}: ${JSON.stringify(attempt)}`);
      } else if (isJudged && attempt.startMs >= settled.startMs) {
        if (attempt.reply?.body.code === "call_offline")
          this.violations.add("availability", `${description}: ${JSON.stringify(attempt)}`);
      }
      if (startMs >= outage.startMs && results.some(({ timeMs }) => timeMs <= outage.endMs)) deliveredCount++;
    }
    if (isJudged && deliveredCount === 0) this.violations.add("availability", `${description}: no event was delivered`);
    return isJudged;
  }

  private checkPipeline(pipeline: PipelineRecord): void {
    const { callId, startMs, replies } = pipeline;
    const description = `to ${callId} at ${new Date(startMs).toISOString()}`;
    const overtakingIndex = findOvertakingIndex(pipeline);
    if (overtakingIndex >= 0)
      this.violations.add("pipeline", `command ${overtakingIndex} ${description} ran before an earlier one`);
    const refusedIndex = replies.findIndex(({ status }) => status === 429);
    if (refusedIndex >= 0) this.violations.add("pipeline", `command ${refusedIndex} ${description} got 429`);
  }
}

function findOvertakingIndex({ replies }: PipelineRecord): number {
  let lastSequence = 0;
  return replies.findIndex(({ sequence = lastSequence }) => {
    const isOvertaking = sequence < lastSequence;
    lastSequence = sequence;
    return isOvertaking;
  });
}

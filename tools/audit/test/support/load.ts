import { randomUUID } from "node:crypto";
import { Checker } from "../../src/checker/checker.js";
import type { Violations } from "../../src/checker/violations.js";
import type { CallEvent, ClusterFile, Command, Reply } from "../../src/client/model.js";
import type { Action, HistoryRecord } from "../../src/history.js";
import { ActionSender } from "../../src/recorder/action-sender.js";
import { CallDriver } from "../../src/recorder/call-driver.js";
import { CALL_FLOWS } from "../../src/recorder/call-flows.js";
import { Random } from "../../src/recorder/random.js";
import { waitUntil } from "../../src/wait.js";

export function createUuidV7(timeMs = Date.now()): string {
  const time = timeMs.toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Numbers `events` from offset 1. Their arrival times are unknown, so they constrain no read. */
export function toEventRecords(events: CallEvent[]): HistoryRecord[] {
  return events.map((event, index) => ({
    kind: "event",
    json: JSON.stringify({ ...event, offset: index + 1 }),
    timeMs: Date.now(),
  }));
}

export function checkRecords(records: HistoryRecord[], violations?: Violations) {
  const checker = new Checker(violations);
  for (const record of records) checker.addRecord(record);
  return checker.finishCheck();
}

/** Uses UUIDv7 request ids, as the SDKs do. */
class UuidV7Driver extends CallDriver {
  override sendCommand(callId: string | undefined, command: Command): Promise<Reply> {
    return super.sendCommand(callId, { request_id: createUuidV7(), ...command });
  }
}

/** The sender and the records of one call flow. */
export class Flow extends ActionSender {
  isFinished = false;
  isCancelled = false;
  pendingAttemptCount = 0;

  constructor(
    cluster: ClusterFile,
    random: Random,
    readonly records: HistoryRecord[] = [],
  ) {
    super(cluster, random, (record) => records.push(record));
  }

  override async sendOnce(action: Action): Promise<Reply | undefined> {
    if (this.isCancelled) throw new Error("The flow was cancelled");
    this.pendingAttemptCount++;
    const reply = await super.sendOnce(action);
    this.pendingAttemptCount--;
    return reply;
  }

  /** Sends each command that `isSelected` again, until its reply is final or `expired`. */
  async resendCommands(isSelected: (action: Action) => boolean = () => true): Promise<void> {
    const commands = this.records.filter((record) => record.kind === "command").filter(isSelected);
    for (const action of new Map(commands.map((record) => [record.command, record])).values()) {
      await waitUntil(`the outcome of ${action.command.request_id}`, async () => {
        const reply = await super.sendOnce(action);
        return reply && !["refused", "unknown"].includes(reply.body.outcome ?? "");
      });
    }
    this.close();
  }
}

/** Runs the recorder's call flows with no pause, and keeps the records of each flow apart. */
export class Load {
  readonly flows: Flow[] = [];
  private readonly random = new Random("1");
  private readonly workers: Promise<void>[];
  private isStopped = false;

  constructor(
    private readonly cluster: ClusterFile,
    concurrentFlowCount: number,
  ) {
    this.workers = Array.from({ length: concurrentFlowCount }, () => this.runFlows());
  }

  /** Waits until `count` flows that start after this call have finished. */
  async waitForNewFlows(count: number): Promise<void> {
    const firstIndex = this.flows.length;
    await waitUntil(
      `${count} call flows`,
      () => this.flows.slice(firstIndex).filter((flow) => flow.isFinished).length >= count,
    );
  }

  /** Ends a call that a failed flow has left. */
  async hangUpCall(callId: string): Promise<void> {
    const flow = new Flow(this.cluster, this.random);
    this.flows.push(flow);
    await new UuidV7Driver(flow, this.random).sendCommand(callId, { type: "hangup" });
    flow.close();
  }

  async stop(): Promise<void> {
    this.isStopped = true;
    await Promise.all(this.workers);
  }

  private async runFlows(): Promise<void> {
    while (!this.isStopped) {
      const flow = new Flow(this.cluster, this.random);
      this.flows.push(flow);
      try {
        await this.random.drawElement(CALL_FLOWS)(new UuidV7Driver(flow, this.random));
      } catch (error) {
        flow.records.push({ kind: "failure", detail: String(error) });
        flow.isCancelled = true;
        await waitUntil("the other attempts of a failed flow", () => flow.pendingAttemptCount === 0);
      }
      flow.close();
      flow.isFinished = true;
    }
  }
}

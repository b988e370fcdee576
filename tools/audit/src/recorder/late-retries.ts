import { setTimeout as sleep } from "node:timers/promises";
import { isFinal } from "../client/model.js";
import type { Action, HistoryRecord } from "../history.js";
import type { ActionSender } from "./action-sender.js";
import type { Random } from "./random.js";

/** With an action's timeout added, this is below the 15 minutes for which outcomes are stored. */
const MAX_AGE_MS = 10 * 60_000;
const RETRY_INTERVAL_MS = 200;

/** Resends finished commands and signals, whose outcomes must have survived every snapshot and rebuild since. */
export class LateRetries {
  private readonly finishedActions: { action: Action; startMs: number }[] = [];
  private readonly knownBodies = new WeakSet<object>();

  constructor(private readonly random: Random) {}

  addRecord(record: HistoryRecord): void {
    if (record.kind !== "command" && record.kind !== "signal") return;
    const body = record.kind === "command" ? record.command : record.signal;
    if (record.reply === undefined || !isFinal(record.reply) || this.knownBodies.has(body)) return;
    this.knownBodies.add(body);
    this.finishedActions.push({ action: record, startMs: record.startMs });
  }

  async resendUntilStopped(sender: ActionSender, stopSignal: AbortSignal): Promise<void> {
    while (!stopSignal.aborted) {
      await sleep(RETRY_INTERVAL_MS);
      if (this.finishedActions.length === 0) continue;
      const { action, startMs } = this.random.drawElement(this.finishedActions);
      if (Date.now() - startMs < MAX_AGE_MS) await sender.sendOnce(action);
    }
  }
}

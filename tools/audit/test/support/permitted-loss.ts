import { type Rule, Violations } from "../../src/checker/violations.js";
import { type CallEvent, isFinal } from "../../src/client/model.js";
import type { Action, Attempt, HistoryRecord } from "../../src/history.js";

/**
 * Takes the records of the flows that ran between the seed's failure and the end of a shard recovery. Removes their
 * failures, and the replies that docs/operators/recovery.md does not promise. The disks were erased just before `lossMs`.
 */
export function removeLostReplies(records: HistoryRecord[], events: CallEvent[], lossMs: number): HistoryRecord[] {
  const keptRequestIds = new Set(
    events.filter((event) => Date.parse(event.time) < lossMs).map((event) => event.request_id),
  );
  const oldCommands = records.filter((record) => record.kind === "command").filter(({ startMs }) => startMs < lossMs);

  function mayLackEvent(attempt: Action & Attempt): boolean {
    // A signal for a leg that the recovery ended succeeds with no event.
    if (attempt.kind === "signal") return true;
    if (attempt.kind === "read" || attempt.reply?.status !== 200) return attempt.startMs < lossMs;
    const requestId = attempt.command.request_id;
    if (keptRequestIds.has(requestId)) return false;
    // A successor in a healthy shard still returns the outcomes of its lost source.
    const isInherited = oldCommands.some(
      (old) => old.command.request_id === requestId && old.callId !== attempt.callId,
    );
    return attempt.startMs < lossMs || isInherited;
  }

  return records
    .filter((record) => "url" in record)
    .map((attempt) => {
      const { reply } = attempt;
      const isLost = reply && (isFinal(reply) ? mayLackEvent(attempt) : reply.body.outcome === "expired");
      return isLost ? { ...attempt, reply: undefined } : attempt;
    });
}

/** Permits broken lineage only among the relatives of a join from before `lossMs` that names a lost event. */
export class RecoveryViolations extends Violations {
  private readonly damagedIds = new Set<string>();

  constructor(events: CallEvent[], lossMs: number) {
    super();
    const oldEvents = events.filter((event) => Date.parse(event.time) < lossMs);
    const keptEventIds = new Set(oldEvents.map((event) => `${event.call_id}:${event.sequence}`));
    for (const source of oldEvents.flatMap((event) => event.data.sources ?? [])) {
      if (!keptEventIds.has(`${source.call_id}:${source.last_sequence}`)) this.damagedIds.add(source.call_id);
    }
    // Relatives share a join, a split or a leg. The iteration also visits the ids that it adds.
    const relatedIdLists = events.map(({ call_id, leg_id, data: { sources = [], targets = [] } }) => [
      call_id,
      leg_id ?? call_id,
      ...sources.map((source) => source.call_id),
      ...targets.flatMap((target) => [target.call_id, ...target.leg_ids]),
    ]);
    for (const damagedId of this.damagedIds) {
      for (const id of relatedIdLists.filter((ids) => ids.includes(damagedId)).flat()) this.damagedIds.add(id);
    }
  }

  override add(rule: Rule, detail: string): void {
    const isLineageRule = ["causal_order", "one_hangup", "one_closing_event", "phone_record"].includes(rule);
    if (!isLineageRule || !detail.split(/[ :,]/).some((word) => this.damagedIds.has(word))) super.add(rule, detail);
  }
}

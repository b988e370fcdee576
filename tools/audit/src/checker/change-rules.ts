import type { CallEvent } from "../client/model.js";
import type { ChangeRecord, HistoryRecord } from "../history.js";
import { createMatcher } from "./filter-model.js";
import { selectPartition } from "./partition-rules.js";
import type { Violations } from "./violations.js";

/** Checks that each event reaches the changing subscription once, by the definition that was in force at its offset. */
export class ChangeRules {
  private readonly partitionsByConsumer = new Map<string, number>();
  private readonly changes: ChangeRecord[] = [];
  private readonly events: CallEvent[] = [];
  private readonly deliveries = new Map<number, { partition: number; checksum: number }>();
  private readonly positions: number[] = [];

  constructor(private readonly violations: Violations) {}

  /** Returns whether `record` belongs to the changing subscription. */
  takeRecord(record: HistoryRecord): boolean {
    if (record.kind === "change") this.changes.push(record);
    if (record.kind === "consumer" && record.isChanging) {
      const { index, count } = record.partition!;
      this.partitionsByConsumer.set(record.consumer, index);
      this.changes[0] = { kind: "change", filter: record.filter, partitionCount: count, seenOffset: 0, afterOffset: 0 };
    }
    const partition = "consumer" in record ? this.partitionsByConsumer.get(record.consumer) : undefined;
    if (partition === undefined) return false;
    if (record.kind !== "delivery") return true;
    const { offset, checksum } = record;
    if (this.deliveries.has(offset) || offset <= (this.positions[partition] ?? 0))
      this.reportViolation(`partition ${partition} got offset ${offset} again or out of order`);
    this.positions[partition] = offset;
    this.deliveries.set(offset, { partition, checksum });
    return true;
  }

  addEvent(event: CallEvent): void {
    // Only the fields that a filter reads are kept.
    const { sources, targets, source_call_id } = event.data;
    if (this.changes.length > 0) this.events.push({ ...event, data: { sources, targets, source_call_id } });
  }

  checkResults(feedChecksums: Map<number, number>) {
    const definitions = this.changes.map((change) => {
      const { seenOffset, afterOffset = seenOffset } = change;
      if (afterOffset < seenOffset) this.reportViolation(`a change applied after ${afterOffset}, before ${seenOffset}`);
      const matchesEvent = createMatcher(change.filter);
      const selectReceiver = (event: CallEvent) =>
        matchesEvent(event) ? selectPartition(event.call_id, change.partitionCount) : undefined;
      return { afterOffset, isOffsetKnown: change.afterOffset !== undefined, selectReceiver };
    });
    let index = 0;
    for (const event of this.events) {
      const delivery = this.deliveries.get(event.offset);
      while (event.offset > (definitions[index + 1]?.afterOffset ?? Infinity)) index++;
      const definition = definitions[index]!;
      const expected = definition.selectReceiver(event);
      // A change with an unknown offset is in force from the first event that the previous definition does not explain.
      if (!definition.isOffsetKnown && delivery?.partition === definitions[index - 1]!.selectReceiver(event)) continue;
      definition.isOffsetKnown = true;
      if (delivery?.partition !== expected)
        this.reportViolation(`offset ${event.offset} reached partition ${delivery?.partition}, expected ${expected}`);
      if (delivery && delivery.checksum !== feedChecksums.get(event.offset))
        this.reportViolation(`offset ${event.offset} had different content`);
    }
    return { subscription_changes: Math.max(0, this.changes.length - 1) };
  }

  private reportViolation(detail: string): void {
    this.violations.add("subscription_change", detail);
  }
}

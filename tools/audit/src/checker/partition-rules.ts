import type { CallEvent, Filter } from "../client/model.js";
import type { ConsumerRules } from "./consumer-rules.js";
import { createMatcher } from "./filter-model.js";
import type { Violations } from "./violations.js";

export function selectPartition(callId: string, partitionCount: number): number {
  return parseInt(callId.slice(1)) % partitionCount;
}

/**
 * Checks one causal subscription: an event may arrive only after the application has sent the acknowledgments
 * of its ancestors' matching events in other partitions. Every array of offsets has one element for each partition.
 */
export class PartitionRules {
  private readonly matchesEvent: (event: CallEvent) => boolean;
  /** The last matching offsets of each call and its ancestors. */
  private readonly lineageOffsets = new Map<string, number[]>();
  private readonly requiredAcksByOffset = new Map<number, number[]>();
  private readonly sentAcksByOffset = new Map<number, number[]>();
  readonly partitions: ConsumerRules[] = [];
  /** The delivered events that depend on another partition. */
  barrierCount = 0;

  constructor(
    private readonly name: string,
    filter: Filter,
    private readonly partitionCount: number,
    private readonly violations: Violations,
  ) {
    this.matchesEvent = createMatcher(filter);
  }

  addFeedEvent(event: CallEvent): void {
    const { sources = [], targets = [] } = event.data;
    const offsets = Array.from({ length: this.partitionCount }, (_, index) =>
      Math.max(...[event, ...sources].map((call) => this.lineageOffsets.get(call.call_id)?.[index] ?? 0)),
    );
    if (this.matchesEvent(event)) {
      const ownIndex = selectPartition(event.call_id, this.partitionCount);
      const requiredAcks = offsets.with(ownIndex, 0);
      if (requiredAcks.some((offset) => offset > 0)) this.requiredAcksByOffset.set(event.offset, requiredAcks);
      offsets[ownIndex] = event.offset;
    }
    for (const call of [event, ...targets]) this.lineageOffsets.set(call.call_id, offsets);
  }

  /** Ignores the consumers of other subscriptions, and repeated deliveries. */
  addDelivery(consumer: ConsumerRules, offset: number): void {
    if (!this.partitions.includes(consumer) || this.sentAcksByOffset.has(offset)) return;
    const sentAcks = this.partitions.map((partition) => partition.sentAckOffset);
    this.sentAcksByOffset.set(offset, sentAcks);
  }

  checkOrder(): void {
    for (const [offset, requiredAcks] of this.requiredAcksByOffset) {
      const sentAcks = this.sentAcksByOffset.get(offset);
      if (!sentAcks) continue;
      this.barrierCount++;
      if (requiredAcks.some((required, index) => sentAcks[index]! < required)) {
        const detail = `got offset ${offset} after the acknowledgments ${sentAcks.join()}, expected ${requiredAcks.join()}`;
        this.violations.add("partition_order", `${this.name} ${detail}`);
      }
    }
  }
}

import type { CallEvent, Control } from "../client/model.js";
import type { ConsumerRecord } from "../history.js";
import type { Violations } from "./violations.js";

/** Compares what one subscription or partition received, over all its connections, with the filtered feed. */
export class ConsumerRules {
  private readonly expectedOffsets: number[] = [];
  private readonly offsets: number[] = [];
  private readonly checksums: number[] = [];
  private startOffset = 0;
  private position = 0;
  private epoch = 0;
  private confirmedAckOffset = 0;
  sentAckOffset = 0;
  connectionCount = 0;
  deliveryCount = 0;

  constructor(
    private readonly name: string,
    private readonly matchesEvent: (event: CallEvent) => boolean,
    private readonly resumesFromCursor: boolean,
    private readonly violations: Violations,
    readonly isRedacted = false,
  ) {}

  addFeedEvent(event: CallEvent): void {
    if (this.matchesEvent(event)) this.expectedOffsets.push(event.offset);
  }

  checkRecord(record: ConsumerRecord): void {
    if (record.kind === "ack_sent") this.sentAckOffset = Math.max(this.sentAckOffset, record.offset);
    if (record.kind === "ack_confirmed") this.confirmedAckOffset = Math.max(this.confirmedAckOffset, record.offset);
    if (record.kind === "control") this.checkControl(record.control);
    if (record.kind !== "delivery") return;
    if (record.offset <= this.position) {
      this.violations.add("exact_delivery", `${this.name} got offset ${record.offset} after position ${this.position}`);
    }
    this.position = record.offset;
    this.offsets.push(record.offset);
    this.checksums.push(record.checksum);
    this.deliveryCount++;
  }

  /** Deliveries past the feed's last offset are not judged. */
  checkDeliveries(feed: { startOffset: number; lastOffset: number }, feedChecksums: Map<number, number>): void {
    if (this.startOffset !== feed.startOffset) {
      this.violations.add("cursor", `${this.name} started after ${this.startOffset}, expected ${feed.startOffset}`);
    }
    const offsets = this.offsets.filter((offset) => offset <= feed.lastOffset);
    for (let index = 0; index < Math.max(offsets.length, this.expectedOffsets.length); index++) {
      const [offset, expectedOffset] = [offsets[index], this.expectedOffsets[index]];
      if (offset !== expectedOffset) {
        this.violations.add("exact_delivery", `${this.name} got offset ${offset}, expected ${expectedOffset}`);
        return;
      }
      if (this.checksums[index] !== feedChecksums.get(offset!)) {
        const rule = this.isRedacted ? "redaction" : "exact_delivery";
        this.violations.add(rule, `${this.name} got different content at offset ${offset}`);
      }
    }
  }

  private checkControl(control: Control): void {
    if (control.type === "heartbeat") this.position = Math.max(this.position, control.scanned_offset!);
    if (control.type !== "ready") return;
    const [epoch, afterOffset] = [control.consumer_epoch!, control.after_offset!];
    if (this.connectionCount === 0) {
      this.startOffset = this.position = this.sentAckOffset = this.confirmedAckOffset = afterOffset;
    }
    const [minimum, maximum] = this.resumesFromCursor
      ? [this.confirmedAckOffset, this.sentAckOffset]
      : [this.position, this.position];
    if (epoch <= this.epoch) this.violations.add("cursor", `${this.name} got epoch ${epoch} after ${this.epoch}`);
    if (afterOffset < minimum || afterOffset > maximum) {
      this.violations.add("cursor", `${this.name} resumed after ${afterOffset}, expected ${minimum} to ${maximum}`);
    }
    // Unacknowledged events are delivered again.
    this.offsets.length = this.checksums.length = this.offsets.findLastIndex((offset) => offset <= afterOffset) + 1;
    this.position = afterOffset;
    this.epoch = epoch;
    this.connectionCount++;
  }
}

import { isDeepStrictEqual } from "node:util";
import { crc32 } from "node:zlib";
import type { CallEvent } from "../client/model.js";
import { type HistoryRecord, INTERACTION_PREFIX, readHistory, TRUNK_INTERACTION_ID } from "../history.js";
import { ActionRules } from "./action-rules.js";
import { AddressRules } from "./address-rules.js";
import { ChangeRules } from "./change-rules.js";
import { ConsumerRules } from "./consumer-rules.js";
import { FallbackRules } from "./fallback-rules.js";
import { FaultRules } from "./fault-rules.js";
import { FeedRules } from "./feed-rules.js";
import { createMatcher } from "./filter-model.js";
import { formatTimeline } from "./latency.js";
import { PartitionRules, selectPartition } from "./partition-rules.js";
import { PhoneRules } from "./phone-rules.js";
import { redactEvent } from "./redaction-model.js";
import { getTenant, TenantRules } from "./tenant-rules.js";
import { TrunkRules } from "./trunk-rules.js";
import { Violations } from "./violations.js";

/** Judges a history in which the client has hung up all its calls and every consumer has caught up. */
export class Checker {
  private readonly feed: FeedRules;
  private readonly actions: ActionRules;
  private readonly phones: PhoneRules;
  private readonly tenants: TenantRules;
  private readonly faults: FaultRules;
  private readonly trunks: TrunkRules;
  private readonly changes: ChangeRules;
  private readonly commandRules: (AddressRules | FallbackRules)[];
  private readonly consumers = new Map<string, ConsumerRules>();
  private readonly causalSubscriptions = new Map<string, PartitionRules>();
  private readonly checksums = new Map<number, number>();
  private readonly redactedChecksums = new Map<number, number>();
  private readonly redactedTenants = new Set<string | undefined>();
  private readonly offsetsByCall = new Map<string, number[]>();
  private readonly queries: Extract<HistoryRecord, { kind: "snapshot" | "journal" }>[] = [];
  private stateCount = 0;
  private feedChecksum = 0;

  constructor(private readonly violations = new Violations()) {
    this.feed = new FeedRules(violations);
    this.actions = new ActionRules(violations);
    this.phones = new PhoneRules(violations);
    this.tenants = new TenantRules(violations);
    this.faults = new FaultRules(violations);
    this.trunks = new TrunkRules(violations);
    this.changes = new ChangeRules(violations);
    this.commandRules = [new AddressRules(violations), new FallbackRules(violations)];
  }

  addRecord(record: HistoryRecord): void {
    this.tenants.addRecord(record);
    this.faults.addRecord(record);
    if (this.changes.takeRecord(record)) return;
    switch (record.kind) {
      case "foreign":
      case "fault":
      case "pipeline":
      case "change":
        return;
      case "phone":
        return this.trunks.addPhone(record.phone);
      case "copy":
        if (record.checksum !== this.feedChecksum)
          this.violations.add(
            "feed_copy",
            `${record.gatewayUrl} has checksum ${record.checksum}, expected ${this.feedChecksum}`,
          );
        return;
      case "event":
        return this.addEvent(record.json, record.timeMs);
      case "command":
      case "signal":
      case "read":
        if (record.kind === "signal") this.phones.addSignal(record.signal);
        if (record.kind === "command") for (const rules of this.commandRules) rules.addCommand(record);
        return this.actions.checkAttempt(record);
      case "snapshot":
      case "journal":
        this.queries.push(record);
        return;
      case "state":
        this.stateCount++;
        if (!isDeepStrictEqual(record.actual, record.expected))
          this.violations.add("call_state", JSON.stringify(record));
        return;
      case "failure":
        return this.violations.add("progress", record.detail);
      case "consumer":
        return this.addConsumer(record);
      default: {
        const consumer = this.consumers.get(record.consumer)!;
        if (record.kind === "delivery")
          for (const rules of this.causalSubscriptions.values()) rules.addDelivery(consumer, record.offset);
        return consumer.checkRecord(record);
      }
    }
  }

  finishCheck() {
    const consumers = [...this.consumers.values()];
    this.actions.checkResults(this.feed);
    this.phones.checkKeys();
    this.tenants.checkResults(this.feed.lastOffset);
    for (const rules of this.commandRules) rules.checkResults();
    this.feed.checkEnded(new Set(this.offsetsByCall.keys()));
    for (const consumer of consumers)
      consumer.checkDeliveries(this.feed, consumer.isRedacted ? this.redactedChecksums : this.checksums);
    for (const rules of this.causalSubscriptions.values()) rules.checkOrder();
    this.checkQueries();
    const counts = {
      ...this.faults.checkResults(this.actions.operations),
      ...this.trunks.checkResults(this.faults.faults),
      ...this.changes.checkResults(this.checksums),
    };
    return {
      violations: this.violations.counts,
      events: this.feed.lastOffset - this.feed.startOffset,
      replies: this.actions.replyCounts,
      examples: this.violations.examples,
      joins: this.feed.joinCount,
      actions: this.actions.operations.size,
      queries: this.queries.length,
      states: this.stateCount,
      foreign_replies: this.tenants.foreignReplyCount,
      connections: consumers.reduce((sum, consumer) => sum + consumer.connectionCount, 0),
      deliveries: consumers.reduce((sum, consumer) => sum + consumer.deliveryCount, 0),
      barriers: [...this.causalSubscriptions.values()].reduce((sum, rules) => sum + rules.barrierCount, 0),
      ...counts,
      timeline: formatTimeline(this.actions.operations.values()),
    };
  }

  private addConsumer(record: Extract<HistoryRecord, { kind: "consumer" }>): void {
    const { filter, partition } = record;
    const matchesFilter = createMatcher(filter);
    const matchesEvent = (event: CallEvent) =>
      matchesFilter(event) && (!partition || selectPartition(event.call_id, partition.count) === partition.index);
    const consumer = new ConsumerRules(
      record.consumer,
      matchesEvent,
      record.resumesFromCursor,
      this.violations,
      record.isRedacted,
    );
    if (record.isRedacted) this.redactedTenants.add(filter.tenant);
    this.consumers.set(record.consumer, consumer);
    if (partition?.order !== "causal") return;
    const { subscriptionName: name, count } = partition;
    const rules = this.causalSubscriptions.get(name) ?? new PartitionRules(name, filter, count, this.violations);
    this.causalSubscriptions.set(name, rules);
    rules.partitions[partition.index] = consumer;
  }

  private addEvent(json: string, timeMs: number): void {
    const event = JSON.parse(json) as CallEvent;
    this.checksums.set(event.offset, crc32(json));
    this.feedChecksum = crc32(json, this.feedChecksum);
    if (this.redactedTenants.has(getTenant(event))) this.redactedChecksums.set(event.offset, crc32(redactEvent(event)));
    this.feed.checkEvent(event);
    this.changes.addEvent(event);
    this.tenants.addEvent(event);
    for (const consumer of this.consumers.values()) consumer.addFeedEvent(event);
    for (const rules of this.causalSubscriptions.values()) rules.addFeedEvent(event);
    if (!event.interaction_id?.startsWith(INTERACTION_PREFIX)) return;
    if (event.interaction_id === TRUNK_INTERACTION_ID) {
      this.actions.addEvent({ ...event, signal_sequence: undefined }, timeMs);
      this.trunks.addEvent(event);
    } else {
      this.actions.addEvent(event, timeMs);
      this.phones.addEvent(event);
    }
    for (const rules of this.commandRules) rules.addEvent(event);
    const offsets = this.offsetsByCall.get(event.call_id) ?? [];
    offsets.push(event.offset);
    this.offsetsByCall.set(event.call_id, offsets);
  }

  private checkQueries(): void {
    for (const query of this.queries) {
      // A gateway may lag, so a journal must be a prefix of the call's events.
      const [actual, expected] =
        query.kind === "snapshot"
          ? [query.sequenceSum, this.feed.getSequenceSum(query.offset)]
          : [query.offsets.join(), this.offsetsByCall.get(query.callId)?.slice(0, query.offsets.length).join()];
      if (actual !== expected) this.violations.add(query.kind, `${JSON.stringify(query)}, expected ${expected}`);
    }
  }
}

export async function checkHistory(path: string) {
  const checker = new Checker();
  await readHistory(path, (record) => checker.addRecord(record));
  return checker.finishCheck();
}

import { type CallEvent, isFinal } from "../client/model.js";
import { type HistoryRecord, INTERACTION_PREFIX } from "../history.js";
import type { Violations } from "./violations.js";

export function getTenant(event: CallEvent): string {
  return event.tenant ?? "default";
}

/** Checks that no call, command, event or reply passes from one tenant to another. */
export class TenantRules {
  private readonly tenantsByCall = new Map<string, string>();
  private readonly tenantsByOffset = new Map<number, string>();
  private readonly tenantsByRequest = new Map<string, string>();
  private readonly sendersByRequest = new Map<string, string>();
  private readonly tenantsByConsumer = new Map<string, string>();
  private readonly deliveredOffsetsByTenant = new Map<string, Set<number>>();
  /** The final replies to requests for another tenant's call. */
  foreignReplyCount = 0;

  constructor(private readonly violations: Violations) {}

  addEvent(event: CallEvent): void {
    const tenant = getTenant(event);
    if (tenant !== "default") this.tenantsByOffset.set(event.offset, tenant);
    if (event.request_id !== undefined && event.interaction_id?.startsWith(INTERACTION_PREFIX)) {
      this.tenantsByRequest.set(event.request_id, tenant);
    }
    const { sources = [], targets = [] } = event.data;
    for (const { call_id: callId } of [event, ...sources, ...targets]) {
      const earlierTenant = this.tenantsByCall.get(callId) ?? tenant;
      if (earlierTenant !== tenant)
        this.reportViolation(`offset ${event.offset} of ${tenant} names ${callId} of ${earlierTenant}`);
      this.tenantsByCall.set(callId, earlierTenant);
    }
  }

  addRecord(record: HistoryRecord): void {
    if (record.kind === "consumer" && record.filter.tenant !== undefined) {
      this.tenantsByConsumer.set(record.consumer, record.filter.tenant);
    } else if (record.kind === "delivery") {
      const tenant = this.tenantsByConsumer.get(record.consumer);
      if (tenant === undefined) return;
      const offsets = this.deliveredOffsetsByTenant.get(tenant) ?? new Set();
      this.deliveredOffsetsByTenant.set(tenant, offsets.add(record.offset));
    } else if (record.kind === "command" && record.tenant !== undefined) {
      this.sendersByRequest.set(record.command.request_id, record.tenant);
    } else if (record.kind === "foreign") {
      const { action, reply } = record;
      if (action.kind === "command") this.sendersByRequest.set(action.command.request_id, action.tenant!);
      if (reply === undefined || !isFinal(reply)) return;
      this.foreignReplyCount++;
      // A read of an offline shard succeeds for any id, with no content.
      const isEmptyRead = action.kind === "read" && reply.body.status === "offline" && !reply.body.sequence;
      if (reply.status !== 404 && !isEmptyRead) this.reportViolation(JSON.stringify(record));
    }
  }

  /** Deliveries past `lastOffset` of the feed are not judged. */
  checkResults(lastOffset: number): void {
    for (const [requestId, tenant] of this.tenantsByRequest) {
      const sender = this.sendersByRequest.get(requestId) ?? tenant;
      if (sender !== tenant) this.reportViolation(`${requestId} of ${sender} ran in a call of ${tenant}`);
    }
    for (const [reader, offsets] of this.deliveredOffsetsByTenant) {
      for (const offset of offsets) {
        const tenant = this.tenantsByOffset.get(offset) ?? "default";
        if (offset <= lastOffset && tenant !== reader)
          this.reportViolation(`${reader} got offset ${offset} of ${tenant}`);
      }
    }
  }

  private reportViolation(detail: string): void {
    this.violations.add("tenant_isolation", detail);
  }
}

import type { CallEvent } from "../client/model.js";
import { type HistoryRecord, INTERACTION_PREFIX } from "../history.js";

/** Tells when a recording may end. It parses only the audit's own events, so that it keeps up with background load. */
export class CallTracker {
  private readonly openCallIds = new Set<string>();
  private readonly closedCallIds = new Set<string>();

  addRecord(record: HistoryRecord): void {
    if (record.kind === "command" && record.reply?.status === 200) this.addCall(record.reply.body.call_id);
    if (record.kind !== "event" || !record.json.includes(`"interaction_id":"${INTERACTION_PREFIX}`)) return;
    const event = JSON.parse(record.json) as CallEvent;
    for (const target of event.data.targets ?? []) this.addCall(target.call_id);
    for (const { call_id: callId } of event.type === "call.ended" ? [event] : (event.data.sources ?? [])) {
      this.openCallIds.delete(callId);
      this.closedCallIds.add(callId);
    }
  }

  /** Whether the feed lacks the end of a call that a reply or an event has named. */
  hasOpenCalls(): boolean {
    return this.openCallIds.size > 0;
  }

  private addCall(callId: string): void {
    if (!this.closedCallIds.has(callId)) this.openCallIds.add(callId);
  }
}

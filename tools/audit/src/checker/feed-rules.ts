import { BillRules } from "./bill-rules.js";
import { CorrectionRules } from "./correction-rules.js";
import { MaskingRules } from "./masking-rules.js";
import type { CallEvent } from "../client/model.js";
import type { Rule, Violations } from "./violations.js";

interface Call {
  sequence: number;
  epoch: number;
  owner: string;
  isClosed: boolean;
  legIds: string[];
}

/** The id field of each activity, by the types of the events that open and close it. */
const OPENING_TYPES: Record<string, string> = {
  "playback.started": "playback_id",
  "gather.started": "gather_id",
  "recording.started": "recording_id",
  "call.enqueued": "stay_id",
};
const CLOSING_TYPES: Record<string, string> = {
  "playback.finished": "playback_id",
  "gather.finished": "gather_id",
  "recording.stopped": "recording_id",
  "call.dequeued": "stay_id",
};

/** The rules that the unfiltered feed must satisfy by itself, for the calls of every application. */
export class FeedRules {
  private readonly bills = new BillRules();
  private readonly corrections = new CorrectionRules();
  private readonly maskings = new MaskingRules();
  private readonly calls = new Map<string, Call>();
  private readonly splitTargetLegIds = new Map<string, string[]>();
  private readonly lastSignalSequences = new Map<string, number>();
  private readonly hungUpLegIds = new Set<string>();
  /** The call that opened each unfinished activity. */
  private readonly openActivities = new Map<string, string>();
  private readonly sequenceSums = [0];
  private sequenceSum = 0;
  /** The offset before the first event. */
  startOffset = 0;
  lastOffset = 0;
  joinCount = 0;

  constructor(private readonly violations: Violations) {}

  getLastSequence(callId: string): number {
    return this.calls.get(callId)?.sequence ?? 0;
  }

  /** Returns the sum of the live calls' sequences after `offset`, which a snapshot must reproduce. */
  getSequenceSum(offset: number): number | undefined {
    return this.sequenceSums[offset - this.startOffset];
  }

  checkEvent(event: CallEvent): void {
    if (this.lastOffset === 0) this.startOffset = this.lastOffset = event.offset - 1;
    if (event.offset !== this.lastOffset + 1)
      this.addViolation("offset_order", event, `follows offset ${this.lastOffset}`);
    this.lastOffset = event.offset;
    const call = this.calls.get(event.call_id) ?? this.openCall(event);
    if (event.sequence !== call.sequence + 1)
      this.addViolation("call_sequence", event, `follows sequence ${call.sequence}`);
    if (call.isClosed) this.addViolation("causal_order", event, "follows the end, join or split of its call");
    if (event.epoch < call.epoch || (event.epoch === call.epoch && event.owner !== call.owner)) {
      this.addViolation("single_owner", event, `has ${event.owner}@${event.epoch} after ${call.owner}@${call.epoch}`);
    }
    call.sequence = event.sequence;
    call.epoch = event.epoch;
    call.owner = event.owner;
    this.sequenceSum++;
    if (event.type !== "bill.corrected") this.checkLegs(event, call);
    this.checkActivity(event);
    const billError = this.bills.findBillError(event);
    if (billError !== undefined) this.addViolation("bill_time", event, billError);
    const correctionError = this.corrections.findCorrectionError(event);
    if (correctionError !== undefined) this.addViolation("bill_correction", event, correctionError);
    if (this.maskings.checkIsUnmasked(event)) this.addViolation("masking", event, "is not masked");
    if (event.type === "call.joined" || event.type === "call.split") this.checkSuccession(event, call);
    if (event.type === "call.ended" || event.type === "bill.corrected") this.closeCall(call);
    this.sequenceSums[event.offset - this.startOffset] = this.sequenceSum;
  }

  /** Requires that the calls, which the client has hung up, have ended with all their activities. */
  checkEnded(callIds: ReadonlySet<string>): void {
    for (const callId of callIds) {
      if (!this.calls.get(callId)?.isClosed) this.violations.add("one_hangup", `${callId} never ended`);
    }
    for (const [activity, callId] of this.openActivities) {
      if (callIds.has(callId)) this.violations.add("one_closing_event", `${activity} of ${callId} never closed`);
    }
  }

  private openCall(event: CallEvent): Call {
    const movedLegIds = this.splitTargetLegIds.get(event.call_id);
    this.splitTargetLegIds.delete(event.call_id);
    if (event.type !== "call.created" && event.type !== "call.joined" && event.type !== "bill.corrected") {
      this.addViolation("causal_order", event, "is the first event of its call");
    } else if (event.type === "call.created" && event.data.source_call_id !== undefined && movedLegIds === undefined) {
      this.addViolation("causal_order", event, "precedes the split of its source");
    }
    const legIds = movedLegIds ?? (event.leg_id === undefined ? [] : [event.leg_id]);
    const call = { sequence: 0, epoch: event.epoch, owner: event.owner, isClosed: false, legIds };
    this.calls.set(event.call_id, call);
    return call;
  }

  private closeCall(call: Call): void {
    call.isClosed = true;
    this.sequenceSum -= call.sequence;
  }

  private checkLegs(event: CallEvent, call: Call): void {
    const legId = event.leg_id;
    if (event.type === "call.ended" && call.legIds.length > 0) {
      this.addViolation("one_hangup", event, `precedes the hangup of ${call.legIds.join()}`);
    }
    if (legId === undefined) return;
    if (event.signal_sequence !== undefined) {
      const previous = this.lastSignalSequences.get(legId) ?? 0;
      if (event.signal_sequence <= previous)
        this.addViolation("signal_once", event, `follows signal ${previous} of ${legId}`);
      this.lastSignalSequences.set(legId, event.signal_sequence);
    }
    if (event.type === "leg.created") call.legIds.push(legId);
    if (!call.legIds.includes(legId) || this.hungUpLegIds.has(legId)) {
      this.addViolation("one_hangup", event, `names ${legId}, which is not a live leg of the call`);
    }
    if (event.type === "leg.hangup") {
      call.legIds = call.legIds.filter((id) => id !== legId);
      this.hungUpLegIds.add(legId);
      this.lastSignalSequences.delete(legId);
    }
  }

  private checkActivity(event: CallEvent): void {
    const idField = OPENING_TYPES[event.type] ?? CLOSING_TYPES[event.type];
    if (idField === undefined) return;
    const activity = `${idField} ${String(event.data[idField])}`;
    if (event.type in OPENING_TYPES) this.openActivities.set(activity, event.call_id);
    else if (!this.openActivities.delete(activity))
      this.addViolation("one_closing_event", event, `closes ${activity}, which is not open`);
  }

  private checkSuccession(event: CallEvent, call: Call): void {
    const { sources = [], targets = [] } = event.data;
    const targetLegIds = targets.flatMap((target) => target.leg_ids);
    for (const { call_id: sourceId, last_sequence: lastSequence } of sources) {
      const source = this.calls.get(sourceId);
      if (source?.sequence !== lastSequence || source.isClosed) {
        this.addViolation(
          "causal_order",
          event,
          `names ${sourceId}:${lastSequence}, but that call is ${JSON.stringify(source)}`,
        );
        // The event closes its source even if a recovery has lost the source's last events.
        if (source?.isClosed === false) this.closeCall(source);
        continue;
      }
      const lostLegIds = source.legIds.filter((legId) => !targetLegIds.includes(legId));
      if (lostLegIds.length > 0) this.addViolation("one_hangup", event, `loses ${lostLegIds.join()}`);
      this.closeCall(source);
    }
    if (event.type === "call.joined") {
      call.legIds = targetLegIds;
      this.joinCount++;
    } else {
      for (const target of targets) this.splitTargetLegIds.set(target.call_id, [...target.leg_ids]);
    }
  }

  private addViolation(rule: Rule, event: CallEvent, detail: string): void {
    this.violations.add(rule, `${event.type} ${event.call_id}:${event.sequence} at offset ${event.offset} ${detail}`);
  }
}

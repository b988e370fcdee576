import type { CallEvent, PhoneRecord } from "../client/model.js";
import type { FaultRecord } from "../history.js";
import { isOverlapping } from "./fault-rules.js";
import type { Violations } from "./violations.js";

const ROUNDING_MS = 2;
/** The documented accuracy of the end of a released leg. */
const TOLERANCE_MS = 1000;
/** An instance that exits within this time after an estimate may not have reported its phones yet. */
const CORRECTION_DELAY_MS = 40_000;

function parseTime(time: unknown): number | undefined {
  return typeof time === "string" ? Date.parse(time) : undefined;
}

/** Compares the bills of legs on the phone simulator with the records of their phones. */
export class TrunkRules {
  private readonly hangups = new Map<string, CallEvent>();
  private readonly corrections = new Map<string, CallEvent>();
  private readonly phones = new Map<string, PhoneRecord>();

  constructor(private readonly violations: Violations) {}

  addEvent(event: CallEvent): void {
    if (event.type === "leg.hangup") this.hangups.set(event.leg_id!, event);
    if (event.type === "bill.corrected") this.corrections.set(event.leg_id!, event);
  }

  addPhone(phone: PhoneRecord): void {
    if (this.phones.get(phone.leg_id)?.answered_at_micros && phone.answered_at_micros)
      this.violations.add("trunk_leg", `two phones answered ${phone.leg_id}`);
    if (phone.answered_at_micros || !this.phones.has(phone.leg_id)) this.phones.set(phone.leg_id, phone);
  }

  checkResults(faults: FaultRecord[]) {
    for (const [legId, hangup] of this.hangups) {
      const phone = this.phones.get(legId);
      const { data } = this.corrections.get(legId) ?? hangup;
      const formatLeg = () => `${legId} ${JSON.stringify({ time: hangup.time, bill: data, phone })}`;
      const billError = phone && findBillError(data, phone);
      if (billError) this.violations.add("trunk_bill", `${billError}: ${formatLeg()}`);
      const legError = findLegError(hangup, data, phone, faults);
      if (legError) this.violations.add("trunk_leg", `${legError}: ${formatLeg()}`);
    }
    const hangups = [...this.hangups.values()];
    return {
      trunk_bills: hangups.length,
      phone_records: this.phones.size,
      lost_legs: hangups.filter(({ data }) => data.reason === "trunk_lost").length,
      estimates: hangups.filter(({ data }) => data.estimated).length,
      corrections: this.corrections.size,
    };
  }
}

function findBillError(bill: CallEvent["data"], phone: PhoneRecord): string | undefined {
  const endedMs = parseTime(bill.ended_at)!;
  const answeredMs = parseTime(bill.answered_at);
  const phoneAnsweredMs = phone.answered_at_micros / 1000;
  const phoneEndedMs = (phone.hung_up_at_micros || phone.released_at_micros) / 1000;
  if (answeredMs !== undefined && Math.abs(answeredMs - phoneAnsweredMs) > TOLERANCE_MS) return "a wrong answer time";
  const isExcessive = Number(bill.talk_ms) > 0 && endedMs > phoneEndedMs + TOLERANCE_MS;
  if (bill.estimated)
    return isExcessive && bill.reason === "trunk_lost" ? "an estimate past the phone's end" : undefined;
  if (isExcessive) return "billed past the phone's end";
  if (answeredMs === undefined && phoneAnsweredMs > 0 && phoneAnsweredMs < endedMs - TOLERANCE_MS)
    return "a missing answer";
  if (bill.hung_up_by !== "phone") return undefined;
  const talkErrorMs = Math.abs(Number(bill.talk_ms) - (phoneEndedMs - phoneAnsweredMs));
  return phone.hung_up_at_micros === 0 || talkErrorMs > ROUNDING_MS ? "not the phone's talk time" : undefined;
}

/** `bill` is the correction of `hangup`, if there is one. */
function findLegError(
  hangup: CallEvent,
  bill: CallEvent["data"],
  phone: PhoneRecord | undefined,
  faults: FaultRecord[],
): string | undefined {
  const lifetime = { startMs: parseTime(hangup.data.created_at)!, endMs: Date.parse(hangup.time) };
  if (hangup.data.reason === "trunk_lost" && !faults.some((fault) => fault.losesLegs && isOverlapping(fault, lifetime)))
    return "lost although no instance was killed or timed out";
  const untilCorrection = { ...lifetime, endMs: lifetime.endMs + CORRECTION_DELAY_MS };
  if (faults.some((fault) => fault.endsInstance && isOverlapping(fault, untilCorrection))) return undefined;
  if (!phone) return bill.answered_at === undefined ? undefined : "its phone was never released";
  // An estimate after a join or another leg's departure can be final.
  const isFirstLeg = hangup.leg_id === `${hangup.call_id}-1`;
  return bill.estimated && isFirstLeg && bill.reason !== "peer_hangup" ? "an estimate with no correction" : undefined;
}

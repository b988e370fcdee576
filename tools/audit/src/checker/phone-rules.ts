import type { CallEvent, Signal } from "../client/model.js";
import { SENSITIVE_INPUT } from "../history.js";
import type { Violations } from "./violations.js";

interface Leg {
  lastSignalMs: number;
  answeredMs?: number;
  holds: { startMs: number; endMs: number }[];
  /** The keys since the start of the running gather. */
  keys?: string;
  gatherId?: unknown;
  isSensitive?: boolean;
}

/** Each time and duration is truncated to milliseconds. */
const ROUNDING_MS = 1;

/**
 * Compares the bills and digits of the client's own legs with their signals. These legs are on the manual trunk and send
 * no `occurred_at`. Only their sensitive input has a `sequence`, so every other signal applies when it arrives.
 */
export class PhoneRules {
  private readonly legs = new Map<string, Leg>();
  private readonly sentDigits = new Map<string, unknown>();
  private readonly keyEvents: CallEvent[] = [];

  constructor(private readonly violations: Violations) {}

  addSignal({ leg_id: legId, signal_sequence: sequence, digit }: Signal): void {
    if (digit !== undefined) this.sentDigits.set(`${legId}#${sequence}`, digit);
  }

  addEvent(event: CallEvent): void {
    const { type, leg_id: legId, data } = event;
    if (legId === undefined) return;
    const leg = this.legs.get(legId) ?? { lastSignalMs: 0, holds: [] };
    this.legs.set(legId, leg);
    if (type === "leg.answered") leg.answeredMs = resolveBilledMs(leg, event);
    else if (type === "leg.held") leg.holds.push({ startMs: resolveBilledMs(leg, event), endMs: Infinity });
    else if (type === "leg.unheld" && leg.holds.length > 0) leg.holds.at(-1)!.endMs = resolveBilledMs(leg, event);
    else if (type === "gather.started") {
      leg.keys = "";
      leg.gatherId = data.gather_id;
      leg.isSensitive = data.sensitive === true;
    } else if (type === "gather.finished") {
      this.checkField(event, "digits", data.digits ?? "", leg.keys);
      leg.keys = leg.gatherId = undefined;
    } else if (type === "dtmf.received" && data.user_data === SENSITIVE_INPUT) {
      if (!leg.isSensitive) this.checkField(event, "gather_id", data.gather_id, undefined);
      else if (leg.keys !== undefined) leg.keys += "X";
    } else if (type === "dtmf.received") {
      this.keyEvents.push(event);
      // A gather that started in format 3 names no gather in its keys.
      if (data.gather_id !== undefined) this.checkField(event, "gather_id", data.gather_id, leg.gatherId);
      if (leg.keys !== undefined) leg.keys += String(data.digit);
    } else if (type === "leg.hangup") {
      this.legs.delete(legId);
      this.checkBill(event, leg);
    }
  }

  checkKeys(): void {
    for (const event of this.keyEvents) {
      const sentDigit = this.sentDigits.get(`${event.leg_id}#${event.signal_sequence}`);
      this.checkField(event, "digit", event.data.digit, sentDigit);
    }
  }

  private checkBill(event: CallEvent, { answeredMs, holds }: Leg): void {
    const { answered_at: answeredAt, ended_at: endedAt, hold_ms: holdMs = 0, estimated = false } = event.data;
    const billedAnswerMs = typeof answeredAt === "string" ? Date.parse(answeredAt) : undefined;
    this.checkField(event, "answered_at", billedAnswerMs, answeredMs);
    if (event.signal_sequence !== undefined) this.checkField(event, "estimated", estimated, false);
    const endedMs = Date.parse(String(endedAt));
    const expectedMs = holds.reduce((sum, hold) => sum + Math.max(0, Math.min(hold.endMs, endedMs) - hold.startMs), 0);
    if (Math.abs(Number(holdMs) - expectedMs) > holds.length * ROUNDING_MS)
      this.checkField(event, "hold_ms", holdMs, expectedMs);
  }

  private checkField(event: CallEvent, field: string, actual: unknown, expected: unknown): void {
    if (actual === expected) return;
    const values = `${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`;
    this.violations.add("phone_record", `${event.type} ${event.call_id}:${event.sequence} has ${field} ${values}`);
  }
}

/** A signal is billed no earlier than the leg's previous one. */
function resolveBilledMs(leg: Leg, event: CallEvent): number {
  const timeMs = Date.parse(event.time);
  return event.signal_sequence === undefined ? timeMs : (leg.lastSignalMs = Math.max(leg.lastSignalMs, timeMs));
}

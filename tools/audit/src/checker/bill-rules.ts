import type { CallEvent } from "../client/model.js";

const TOLERANCE_MS = 1000;
const LOSS_REASONS = new Set(["trunk_lost", "data_loss"]);

/** Checks that a released leg ends no later than its cause, and that the bill of a lost leg is marked as an estimate. */
export class BillRules {
  private readonly expiryMsByCall = new Map<string, number>();
  private readonly peerCauseMsByCall = new Map<string, number>();

  /** Returns what is wrong with the event's bill, if anything. */
  findBillError({ type, call_id: callId, time, data }: CallEvent): string | undefined {
    // The `expires_at` of a gather's events is that gather's deadline, which releases no leg.
    if (type.startsWith("call.") && typeof data.expires_at === "string") {
      this.expiryMsByCall.set(callId, Date.parse(data.expires_at));
    }
    if (type !== "leg.hangup") return undefined;
    const isLost = LOSS_REASONS.has(String(data.reason));
    const isEstimated = data.estimated === true;
    const endedMs = Date.parse(String(data.ended_at));
    const causes = data.reason === "peer_hangup" ? this.peerCauseMsByCall : this.expiryMsByCall;
    const excessMs = endedMs - (causes.get(callId) ?? Infinity);
    if (data.reason !== "peer_hangup") {
      this.peerCauseMsByCall.set(callId, isEstimated && !isLost ? Date.parse(time) : endedMs);
    }
    if (isLost && !isEstimated) return "is not marked as estimated";
    // A leg that was set up after its cause ends at its set-up, with no talk time.
    return data.talk_ms !== 0 && excessMs > TOLERANCE_MS ? `ends ${excessMs} ms after its cause` : undefined;
  }
}

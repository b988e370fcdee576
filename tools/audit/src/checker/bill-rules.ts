import type { CallEvent } from "../client/model.js";

const TOLERANCE_MS = 1000;
const LOSS_REASONS = new Set(["trunk_lost", "data_loss"]);

/** Checks that a released leg ends no later than its cause, and that the bill of a lost leg is marked as an estimate. */
export class BillRules {
  private readonly expiryMsByCall = new Map<string, number>();
  private readonly peerCauseMsByCall = new Map<string, number>();
  /** The join or split that created each call, or the latest end of an answered leg. No peer was alone before it. */
  private readonly connectedMsByCall = new Map<string, number>();
  /** The latest end of an unanswered leg, before which the failure of another one releases no peer. */
  private readonly ringingMsByCall = new Map<string, number>();
  /** A monitor or whisperer is no party, so its end delays no release. */
  private readonly supervisorIds = new Set<unknown>();

  /** Returns what is wrong with the event's bill, if anything. */
  findBillError({ type, call_id: callId, leg_id: legId, time, data }: CallEvent): string | undefined {
    // The `expires_at` of a gather's events is that gather's deadline, which releases no leg.
    if (type.startsWith("call.") && typeof data.expires_at === "string") {
      this.expiryMsByCall.set(callId, Date.parse(data.expires_at));
    }
    if (type === "call.joined" || data.source_call_id !== undefined)
      this.connectedMsByCall.set(callId, Date.parse(time));
    if (type === "leg.role_changed") this.setRole(legId, data.role);
    if (type === "call.joined")
      for (const leg of (data.legs ?? []) as Record<string, unknown>[]) this.setRole(leg.leg_id, leg.role);
    if (type !== "leg.hangup") return undefined;
    const isSupervisor = this.supervisorIds.delete(legId);
    const isLost = LOSS_REASONS.has(String(data.reason));
    const isEstimated = data.estimated === true;
    const endedMs = Date.parse(String(data.ended_at));
    const causes = data.reason === "peer_hangup" ? this.peerCauseMsByCall : this.expiryMsByCall;
    const excessMs = endedMs - (causes.get(callId) ?? Infinity);
    if (data.reason !== "peer_hangup") {
      const isAnswered = data.answered_at !== undefined;
      const departures = isAnswered ? this.connectedMsByCall : this.ringingMsByCall;
      if (!isSupervisor) departures.set(callId, Math.max(endedMs, departures.get(callId) ?? 0));
      const aloneMs = Math.max(endedMs, departures.get(callId) ?? 0, this.connectedMsByCall.get(callId) ?? 0);
      this.peerCauseMsByCall.set(callId, isEstimated && !isLost ? Date.parse(time) : aloneMs);
    }
    if (isLost && !isEstimated) return "is not marked as estimated";
    // A leg that was set up after its cause ends at its set-up, with no talk time.
    return data.talk_ms !== 0 && excessMs > TOLERANCE_MS ? `ends ${excessMs} ms after its cause` : undefined;
  }

  private setRole(legId: unknown, role: unknown): void {
    if (role === "monitor" || role === "whisper") this.supervisorIds.add(legId);
    else this.supervisorIds.delete(legId);
  }
}

import type { CallEvent } from "../client/model.js";

const ROUNDING_MS = 1;

/** Checks that a `bill.corrected` replaces one earlier estimate, once and with consistent figures. */
export class CorrectionRules {
  private readonly estimatesByLeg = new Map<string | undefined, CallEvent>();

  /** Returns what is wrong with the event, if it is a correction. */
  findCorrectionError(event: CallEvent): string | undefined {
    const { type, leg_id: legId, data } = event;
    if (type === "leg.hangup" && data.estimated === true) this.estimatesByLeg.set(legId, event);
    if (type !== "bill.corrected") return undefined;
    const hangup = this.estimatesByLeg.get(legId);
    this.estimatesByLeg.delete(legId);
    if (!hangup) return "follows no uncorrected estimate of its leg";
    if (formatLabels(event, data.source_call_id) !== formatLabels(hangup, hangup.call_id))
      return "lacks the source, shard or labels of its hangup";
    if (data.estimated !== false) return "is an estimate";
    const endedMs = Date.parse(String(data.ended_at));
    // A lost leg ends when its trunk releases it. Any other leg had ended by its hangup event.
    if (endedMs > Date.parse((hangup.data.reason === "trunk_lost" ? event : hangup).time) + 1000)
      return "ends too late";
    const talkMs = typeof data.answered_at === "string" ? Math.max(0, endedMs - Date.parse(data.answered_at)) : 0;
    const isConsistent =
      Math.abs(Number(data.talk_ms) - talkMs) <= ROUNDING_MS && Number(data.hold_ms) <= talkMs + ROUNDING_MS;
    return isConsistent ? undefined : `contradicts its talk time of ${talkMs} ms`;
  }
}

function formatLabels(event: CallEvent, sourceCallId: unknown): string {
  return JSON.stringify([
    sourceCallId,
    event.call_id.split("-")[0],
    event.interaction_id,
    event.agent_ids,
    event.queue,
  ]);
}

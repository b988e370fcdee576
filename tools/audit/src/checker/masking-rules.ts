import type { CallEvent } from "../client/model.js";
import { SENSITIVE_INPUT } from "../history.js";

interface Masking {
  terminator: unknown;
  remainingKeyCount: number;
}

/** Checks that no key or speech is saved in clear from the start of a sensitive gather until its last key or a command. */
export class MaskingRules {
  private readonly maskingsByLeg = new Map<string | undefined, Masking>();

  /** Returns whether the event has input in clear that must be masked. */
  checkIsUnmasked({ type, leg_id: legId, request_id: requestId, data }: CallEvent): boolean {
    const isStopped = (type === "gather.finished" || type === "masking.stopped") && requestId !== undefined;
    if (isStopped || type === "gather.started" || type === "leg.hangup") this.maskingsByLeg.delete(legId);
    if (type === "gather.started" && data.sensitive === true) {
      const { terminator, max_digits: maxDigits } = data;
      this.maskingsByLeg.set(legId, { terminator, remainingKeyCount: Number(maxDigits) });
    }
    if (data.user_data === SENSITIVE_INPUT && (data.digit ?? data.text) !== "X") return true;
    const masking = this.maskingsByLeg.get(legId);
    if (!masking) return false;
    if (type === "speech.transcribed") return data.text !== "X";
    if (type !== "dtmf.received") return false;
    const isTerminator = data.digit === masking.terminator;
    if (isTerminator || --masking.remainingKeyCount === 0) this.maskingsByLeg.delete(legId);
    return !isTerminator && data.digit !== "X";
  }
}

import { isDeepStrictEqual } from "node:util";
import { type CallEvent, isFinal, type Reply } from "../client/model.js";
import type { Action, Attempt } from "../history.js";
import type { FeedRules } from "./feed-rules.js";
import type { Violations } from "./violations.js";

/** All attempts of one command or signal, and the events that it caused. */
export interface Operation {
  startMs: number;
  finalMs?: number;
  finalReply?: Reply;
  isAlwaysRefused: boolean;
  results: { callId: string; sequence: number; timeMs: number }[];
}

const OUTCOME_LIFETIME_MS = 15 * 60_000;

const STATUSES_BY_OUTCOME: Record<string, number[]> = {
  rejected: [400, 404, 409, 413, 422],
  refused: [401, 403, 408, 429, 503],
  unknown: [504],
  expired: [410],
};

/** Compares the replies that the client got with the events in the feed. */
export class ActionRules {
  readonly operations = new Map<string, Operation>();
  /** For each of the client's calls, the sequences that a reply or an event revealed, and when. */
  readonly observations = new Map<string, { sequence: number; timeMs: number }[]>();
  readonly replyCounts: Record<string, number> = {};

  constructor(private readonly violations: Violations) {}

  checkAttempt(attempt: Action & Attempt): void {
    const { reply } = attempt;
    const label = reply === undefined ? "no_reply" : (reply.body.code ?? "ok");
    this.replyCounts[label] = (this.replyCounts[label] ?? 0) + 1;
    if (reply && reply.status !== 200 && !STATUSES_BY_OUTCOME[reply.body.outcome ?? ""]?.includes(reply.status)) {
      this.violations.add("error_contract", JSON.stringify(attempt));
    }
    if (attempt.kind === "read") this.checkRead(attempt.callId, attempt);
    else if (attempt.kind === "signal")
      this.checkWrite(`${attempt.signal.leg_id}#${attempt.signal.signal_sequence}`, attempt);
    else {
      this.checkWrite(attempt.command.request_id, attempt);
      if (reply?.status === 200) this.addObservation(reply.body.call_id, reply.body.sequence, attempt.endMs);
    }
  }

  /** Takes an event of one of the client's calls. */
  addEvent(event: CallEvent, timeMs: number): void {
    this.addObservation(event.call_id, event.sequence, timeMs);
    const key = event.signal_sequence === undefined ? event.request_id : `${event.leg_id}#${event.signal_sequence}`;
    if (key !== undefined)
      this.getOperation(key).results.push({ callId: event.call_id, sequence: event.sequence, timeMs });
  }

  checkResults(feed: FeedRules): void {
    for (const [key, operation] of this.operations) {
      const { finalReply, results } = operation;
      const [result] = results;
      const formatOperation = () => `${key}: ${JSON.stringify(operation)}`;
      if (results.length > 1) this.violations.add("command_once", formatOperation());
      if (finalReply?.status === 200) {
        // A signal's reply does not name its event.
        const { call_id: callId = result?.callId, sequence = result?.sequence } = finalReply.body;
        if (!result || result.callId !== callId || result.sequence !== sequence) {
          this.violations.add("confirmed_is_saved", formatOperation());
        }
      } else if (result && (finalReply || operation.isAlwaysRefused)) {
        this.violations.add("no_effect", formatOperation());
      }
    }
    for (const [callId, observations] of this.observations) {
      const lost = observations.find(({ sequence }) => sequence > feed.getLastSequence(callId));
      if (lost)
        this.violations.add("confirmed_is_saved", `a reply named ${callId}:${lost.sequence}, which the feed lacks`);
    }
  }

  private checkWrite(key: string, { reply, startMs, endMs }: Attempt): void {
    const operation = this.getOperation(key);
    operation.startMs = Math.min(operation.startMs, startMs);
    operation.isAlwaysRefused &&= reply?.body.outcome === "refused";
    if (reply?.body.outcome === "expired" && reply.status !== 404 && endMs - operation.startMs < OUTCOME_LIFETIME_MS) {
      this.violations.add("same_outcome", `${key} expired ${endMs - operation.startMs} ms after its first attempt`);
    }
    if (reply === undefined || !isFinal(reply)) return;
    operation.finalReply ??= reply;
    operation.finalMs ??= endMs;
    if (!isDeepStrictEqual(reply, operation.finalReply)) {
      this.violations.add(
        "same_outcome",
        `${key}: ${JSON.stringify(operation.finalReply)}, then ${JSON.stringify(reply)}`,
      );
    }
  }

  private checkRead(callId: string, { reply, startMs, endMs }: Attempt): void {
    if (reply === undefined || !isFinal(reply) || reply.body.status === "offline") return;
    const sequence = reply.status === 200 ? reply.body.sequence : 0;
    const newer = this.observations.get(callId)?.find((seen) => seen.timeMs < startMs && seen.sequence > sequence);
    if (newer)
      this.violations.add("linearizable_read", `read ${callId}:${sequence} after seeing sequence ${newer.sequence}`);
    this.addObservation(callId, sequence, endMs);
  }

  private getOperation(key: string): Operation {
    const operation = this.operations.get(key) ?? { startMs: Infinity, isAlwaysRefused: true, results: [] };
    this.operations.set(key, operation);
    return operation;
  }

  private addObservation(callId: string, sequence: number, timeMs: number): void {
    const observations = this.observations.get(callId) ?? [];
    observations.push({ sequence, timeMs });
    this.observations.set(callId, observations);
  }
}

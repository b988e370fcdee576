import type { CallEvent, CallReply } from "../client/model.js";
import type { Action, Attempt } from "../history.js";
import type { Violations } from "./violations.js";

type CommandAttempt = Extract<Action, { kind: "command" }> & Attempt;

/** Checks where the commands that follow a call or leg ran, and that `park` and `keep_alone` release nobody. */
export class AddressRules {
  private readonly attempts: CommandAttempt[] = [];
  private readonly legIdsByCall = new Map<string, Set<string>>();
  private readonly successorIdsByCall = new Map<string, string[]>();
  private readonly keptLegIds = new Set<unknown>();

  constructor(private readonly violations: Violations) {}

  addCommand(attempt: CommandAttempt): void {
    if (attempt.legId !== undefined || attempt.command.follow_successors === true) this.attempts.push(attempt);
  }

  addEvent({ type, call_id: callId, leg_id: legId, data }: CallEvent): void {
    const targets = data.targets ?? [];
    for (const target of targets) this.legIdsByCall.set(target.call_id, new Set(target.leg_ids));
    for (const source of data.sources ?? [])
      this.successorIdsByCall.set(
        source.call_id,
        targets.map((target) => target.call_id),
      );
    if (legId === undefined) return;
    this.legIdsByCall.set(callId, (this.legIdsByCall.get(callId) ?? new Set<string>()).add(legId));
    if (type === "leg.updated" && data.keep_alone === true) this.keptLegIds.add(legId);
    else if (type === "leg.updated") this.keptLegIds.delete(legId);
    else if (
      type === "leg.hangup" &&
      (data.reason === "park" || (data.reason === "peer_hangup" && this.keptLegIds.has(legId)))
    )
      this.violations.add("kept_leg", `${legId} was released with the reason ${data.reason}`);
  }

  checkResults(): void {
    for (const attempt of this.attempts) {
      if (attempt.reply && !this.isExpectedReply(attempt, attempt.reply.status, attempt.reply.body))
        this.violations.add("address", JSON.stringify(attempt));
    }
  }

  private isExpectedReply({ callId, legId, command }: CommandAttempt, status: number, body: CallReply): boolean {
    const followedLegId = legId ?? (command.leg_id as string | undefined);
    const lineage = followedLegId === undefined ? this.listFollowedCalls(callId!) : [];
    if (status === 200) {
      return followedLegId === undefined
        ? lineage.includes(body.call_id)
        : this.legIdsByCall.get(body.call_id)?.has(followedLegId) === true;
    }
    // The error of a join may be about its other call.
    if (command.other_call_id !== undefined) return true;
    if (body.code !== "call_superseded") return body.code !== "call_not_found";
    return body.call_id === lineage.at(-1) && this.successorIdsByCall.has(body.call_id);
  }

  /** Returns `callId` and its descendants, up to the first that was not superseded by exactly one call. */
  private listFollowedCalls(callId: string): string[] {
    const successorIds = this.successorIdsByCall.get(callId) ?? [];
    return [callId, ...(successorIds.length === 1 ? this.listFollowedCalls(successorIds[0]!) : [])];
  }
}

import type { CallEvent, Command } from "../client/model.js";
import type { Violations } from "./violations.js";

interface SetFallback {
  requestId: string | undefined;
  timeMs: number;
  afterMs: number;
  startCount: number;
  stepCount: number;
  /** Whether another command, a join or a split followed, so that the fallback may have been cancelled or moved. */
  isInterrupted: boolean;
}

/** Checks that a fallback which nothing interrupts starts once, after its timeout, and runs each of its commands once. */
export class FallbackRules {
  private readonly commandCountsByRequest = new Map<string | undefined, number>();
  private readonly fallbacksByCall = new Map<string, SetFallback>();

  constructor(private readonly violations: Violations) {}

  addCommand({ command }: { command: Command & { request_id: string } }): void {
    const fallback = command.fallback as { commands: unknown[] } | undefined;
    if (fallback) this.commandCountsByRequest.set(command.request_id, fallback.commands.length);
  }

  addEvent({ type, call_id: callId, request_id: requestId, time, data }: CallEvent): void {
    for (const source of data.sources ?? []) this.interruptFallback(source.call_id);
    if (requestId !== undefined) this.interruptFallback(callId);
    const afterMs = (data.fallback as { after_ms: number } | undefined)?.after_ms;
    if (afterMs !== undefined) {
      const counts = { startCount: 0, stepCount: 0, isInterrupted: false };
      this.fallbacksByCall.set(callId, { requestId, timeMs: Date.parse(time), afterMs, ...counts });
    }
    const fallback = this.fallbacksByCall.get(callId);
    if (type === "fallback.started") {
      if (!fallback || ++fallback.startCount > 1 || Date.parse(time) < fallback.timeMs + fallback.afterMs)
        this.violations.add("fallback_once", `${callId} started ${JSON.stringify(fallback)} at ${time}`);
    } else if (fallback && (data.by_fallback === true || type === "fallback.skipped")) {
      fallback.stepCount++;
    }
  }

  /** The client hangs up no leg of a call that it has left to its fallback. */
  checkResults(): void {
    for (const [callId, fallback] of this.fallbacksByCall) {
      const commandCount = this.commandCountsByRequest.get(fallback.requestId);
      if (commandCount === undefined || fallback.isInterrupted) continue;
      if (fallback.startCount === 0 || fallback.stepCount !== commandCount)
        this.violations.add("fallback_once", `${callId} has ${commandCount} commands in ${JSON.stringify(fallback)}`);
    }
  }

  private interruptFallback(callId: string): void {
    const fallback = this.fallbacksByCall.get(callId);
    if (fallback) fallback.isInterrupted = true;
  }
}

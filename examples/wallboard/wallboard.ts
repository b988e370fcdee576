import type { Call, CallContext, CallEvent } from "@callswitch/sdk";

interface CallSummary {
  queue: string | undefined;
  /** The queue stay, while its caller waits. */
  stay: { stay_id: string; enqueued_at: string } | undefined;
  agentLegs: Map<string, { agentId: string; answered: boolean }>;
}

export interface QueueFigures {
  queue: string;
  callCount: number;
  waitingCount: number;
  waitingSince: string | null;
  talkingAgentCount: number;
}

export const WALLBOARD_EVENT_TYPES: CallEvent["type"][] = [
  "call.created",
  "call.joined",
  "call.split",
  "call.resynchronized",
  "call.ended",
  "call.enqueued",
  "call.dequeued",
  "leg.created",
  "leg.answered",
  "leg.role_changed",
  "leg.hangup",
];

/** The live calls of a snapshot, kept current by the events after it. It sends no request. */
export class Wallboard {
  readonly #calls = new Map<string, CallSummary>();

  constructor(calls: Call[]) {
    calls.forEach((call) => this.#storeCall(call.call_id, call));
  }

  handleEvent(event: CallEvent): void {
    const call = this.#calls.get(event.call_id);
    const legId = event.leg_id ?? "";
    if (call && "stay_answered_at" in event.data) call.stay = undefined;
    switch (event.type) {
      case "call.joined":
        event.data.sources.forEach((source) => this.#calls.delete(source.call_id));
        this.#storeCall(event.call_id, event.data);
        break;
      case "call.created":
        this.#storeCall(event.call_id, event.data);
        break;
      case "call.resynchronized":
        if (event.data.live) this.#storeCall(event.call_id, event.data as Partial<CallContext>);
        else this.#calls.delete(event.call_id);
        break;
      case "call.split":
      case "call.ended":
        this.#calls.delete(event.call_id);
        break;
      case "call.enqueued":
        if (call) Object.assign(call, { queue: event.data.queue, stay: event.data });
        break;
      case "call.dequeued":
        // After a join, this can close the other source's stay.
        if (call?.stay?.stay_id === event.data.stay_id) call.stay = undefined;
        break;
      case "leg.created":
        if (event.data.agent_id) call?.agentLegs.set(legId, { agentId: event.data.agent_id, answered: false });
        break;
      case "leg.answered": {
        const leg = call?.agentLegs.get(legId);
        if (leg) leg.answered = true;
        break;
      }
      case "leg.hangup":
        call?.agentLegs.delete(legId);
        break;
    }
  }

  computeFigures(): QueueFigures[] {
    const callsByQueue = new Map<string, CallSummary[]>();
    for (const call of this.#calls.values()) {
      const queue = call.queue ?? "";
      if (!callsByQueue.has(queue)) callsByQueue.set(queue, []);
      callsByQueue.get(queue)!.push(call);
    }
    return [...callsByQueue.keys()].sort().map((queue) => {
      const calls = callsByQueue.get(queue)!;
      const enqueueTimes = calls.flatMap((call) => call.stay?.enqueued_at ?? []).sort();
      const talkingLegs = calls.flatMap((call) => [...call.agentLegs.values()]).filter((leg) => leg.answered);
      return {
        queue,
        callCount: calls.length,
        waitingCount: enqueueTimes.length,
        waitingSince: enqueueTimes[0] ?? null,
        talkingAgentCount: new Set(talkingLegs.map((leg) => leg.agentId)).size,
      };
    });
  }

  #storeCall(callId: string, { queue, queue_stay, legs = [] }: Partial<CallContext>): void {
    const agentLegs: CallSummary["agentLegs"] = new Map();
    for (const leg of legs) {
      if (leg.agent_id) agentLegs.set(leg.leg_id, { agentId: leg.agent_id, answered: leg.answered_at !== undefined });
    }
    this.#calls.set(callId, { queue, stay: queue_stay?.answered_at ? undefined : queue_stay, agentLegs });
  }
}

import type { Call, CallContext, CallEvent, Leg } from "@callswitch/sdk";

export interface LiveCall {
  stay: CallContext["queue_stay"];
  legs: Pick<Leg, "leg_id" | "agent_id" | "direction" | "role" | "answered_at">[];
  /** The agents who have no entry in `legs` yet: those of an offer, or of a split's target before its first event. */
  reservedAgentIds: string[];
}

export const ROUTING_EVENT_TYPES: CallEvent["type"][] = [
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

/** The calls of one queue and of its agents, from a snapshot and the events after it. It sends no request. */
export class LiveCalls {
  readonly callsById = new Map<string, LiveCall>();

  constructor(
    private readonly queue: string,
    private readonly agentIds: Set<string>,
    calls: Call[],
  ) {
    calls.forEach((call) => this.#storeCall(call.call_id, call));
  }

  handleEvent(event: CallEvent): void {
    const call = this.callsById.get(event.call_id);
    const leg = call?.legs.find(({ leg_id }) => leg_id === event.leg_id);
    if (call?.stay && "stay_answered_at" in event.data) call.stay.answered_at = event.time;
    switch (event.type) {
      case "call.joined":
        event.data.sources.forEach((source) => this.callsById.delete(source.call_id));
        return this.#storeCall(event.call_id, event.data);
      case "call.created":
        return this.#storeCall(event.call_id, event.data);
      case "call.resynchronized":
        return this.#storeCall(event.call_id, event.data as Partial<CallContext>);
      case "call.split":
        for (const { call_id, agent_ids } of event.data.targets)
          this.callsById.set(call_id, { stay: undefined, legs: [], reservedAgentIds: agent_ids });
        return void this.callsById.delete(event.call_id);
      case "call.ended":
        return void this.callsById.delete(event.call_id);
      case "call.enqueued":
        if (call) call.stay = event.data;
        else if (event.data.call) this.#storeCall(event.call_id, event.data.call);
        return;
      case "call.dequeued":
        // After a join, this can close the other source's stay.
        if (call?.stay?.stay_id === event.data.stay_id) call.stay = undefined;
        return;
      case "leg.created":
        if (call) call.legs.push({ ...event.data, leg_id: event.leg_id, role: "participant" });
        else if (event.data.call) this.#storeCall(event.call_id, event.data.call);
        return;
      case "leg.answered":
        if (leg) leg.answered_at = event.time;
        return;
      case "leg.role_changed":
        if (leg) leg.role = event.data.role;
        return;
      case "leg.hangup":
        if (call) call.legs = call.legs.filter((other) => other !== leg);
    }
  }

  getBusyAgentIds(): Set<string | undefined> {
    const calls = [...this.callsById.values()];
    return new Set(calls.flatMap((call) => [...call.legs.map((leg) => leg.agent_id), ...call.reservedAgentIds]));
  }

  #storeCall(callId: string, { queue, queue_stay, legs = [] }: Partial<CallContext>): void {
    if (queue === this.queue || legs.some(({ agent_id }) => agent_id && this.agentIds.has(agent_id)))
      this.callsById.set(callId, { stay: queue_stay, legs, reservedAgentIds: [] });
    else this.callsById.delete(callId);
  }
}

import type { Call, CallEvent, CallswitchClient } from "@callswitch/sdk";

export const ROUTING_EVENT_TYPES: CallEvent["type"][] = [
  "call.created",
  "call.joined",
  "call.split",
  "call.enqueued",
  "call.dequeued",
  "leg.created",
  "leg.answered",
  "leg.hangup",
];

const RING_TIMEOUT_MS = 15_000;
const WRAP_UP_MS = 2000;
const OFFLINE_RETRY_MS = 1000;

/** Matches one queue's callers with its agents. Only `routeCalls` changes calls, and it must not run concurrently. */
export class QueueRouter {
  /** The active calls that wait in the queue or have one of its agents. */
  readonly #calls = new Map<string, Call>();
  readonly #staleCallIds = new Set<string>();
  readonly #lastBusyMsByAgentId = new Map<string, number>();

  constructor(
    private readonly client: CallswitchClient,
    private readonly queue: string,
    private readonly numbersByAgentId: Map<string, string>,
    initialCalls: Call[],
  ) {
    initialCalls.forEach((call) => this.#storeCall(call));
  }

  handleEvent(event: CallEvent): void {
    const sourceIds = event.type === "call.joined" ? event.data.sources.map((source) => source.call_id) : [];
    for (const callId of [event.call_id, ...sourceIds]) {
      if (this.#calls.has(callId) || event.queue === this.queue || this.#hasOwnAgent(event))
        this.#staleCallIds.add(callId);
    }
  }

  async routeCalls(): Promise<void> {
    await this.#reloadStaleCalls();
    const idleAgentIds = this.#findIdleAgents();
    const queuedCalls = [...this.#calls.values()]
      .filter((call) => call.queue_stay?.queue === this.queue && !this.#staleCallIds.has(call.call_id))
      .sort((first, second) => first.queue_stay!.enqueued_at.localeCompare(second.queue_stay!.enqueued_at));
    for (const call of queuedCalls) {
      if (call.legs.some((leg) => leg.agent_id && leg.answered_at)) await this.#dequeueCall(call);
      else if (call.legs.length === 1 && idleAgentIds.length > 0) await this.#offerCall(call, idleAgentIds.shift()!);
    }
  }

  /** The iteration also reaches the ids that are added meanwhile, such as a transferred call's successors. */
  async #reloadStaleCalls(): Promise<void> {
    for (const callId of this.#staleCallIds) {
      this.#staleCallIds.delete(callId);
      const call = await this.client.getCall(callId).catch((error: unknown) => {
        this.#staleCallIds.add(callId);
        throw error;
      });
      if (call.status === "offline") setTimeout(() => this.#staleCallIds.add(callId), OFFLINE_RETRY_MS);
      else this.#storeCall(call);
    }
  }

  #storeCall(call: Call): void {
    for (const agentId of this.#calls.get(call.call_id)?.agent_ids ?? [])
      this.#lastBusyMsByAgentId.set(agentId, Date.now());
    for (const successorId of call.successors) this.#staleCallIds.add(successorId);
    if (call.status === "active" && (call.queue_stay?.queue === this.queue || this.#hasOwnAgent(call)))
      this.#calls.set(call.call_id, call);
    else this.#calls.delete(call.call_id);
  }

  /** Returns the agents who can take a call, longest idle first. */
  #findIdleAgents(): string[] {
    const busyAgentIds = new Set([...this.#calls.values()].flatMap((call) => call.agent_ids));
    const getLastBusyMs = (agentId: string) => this.#lastBusyMsByAgentId.get(agentId) ?? 0;
    return [...this.numbersByAgentId.keys()]
      .filter((agentId) => !busyAgentIds.has(agentId) && Date.now() - getLastBusyMs(agentId) >= WRAP_UP_MS)
      .sort((first, second) => getLastBusyMs(first) - getLastBusyMs(second));
  }

  async #offerCall(call: Call, agentId: string): Promise<void> {
    const { leg_id, answered_at } = call.legs[0]!;
    // The agent counts as busy until the call is read again, whatever the transfer's outcome.
    call.agent_ids.push(agentId);
    this.#staleCallIds.add(call.call_id);
    if (!answered_at) await this.client.sendCommand(call.call_id, { type: "answer", leg_id });
    await this.client.sendCommand(call.call_id, {
      type: "blind_transfer",
      leg_id,
      agent_id: agentId,
      to: this.numbersByAgentId.get(agentId),
      ring_timeout_ms: RING_TIMEOUT_MS,
      keep_on_failure: true,
    });
    console.log(`Offered ${call.call_id} to ${agentId}`);
  }

  async #dequeueCall(call: Call): Promise<void> {
    this.#staleCallIds.add(call.call_id);
    await this.client.sendCommand(call.call_id, { type: "dequeue", queue: this.queue });
  }

  #hasOwnAgent({ agent_ids }: Call | CallEvent): boolean {
    return agent_ids.some((agentId) => this.numbersByAgentId.has(agentId));
  }
}

import { setTimeout } from "node:timers/promises";
import { type Call, type CallEvent, type CallswitchClient, type Command, generateRequestId } from "@callswitch/sdk";
import { handleRequestError, isRetryableError } from "../support/errors.js";
import { findOnlyParty } from "../support/parties.js";
import { type LiveCall, LiveCalls } from "./live-calls.js";

const RING_TIMEOUT_MS = 15_000;
const WRAP_UP_MS = 2000;
const RETRY_DELAY_MS = 1000;
/** The SDK retries a request to an offline call until this timeout, and the offer's agent is reserved meanwhile. */
const OFFER_OPTIONS = { timeoutMs: 5000 };

/** Matches one queue's callers with its agents. Each call's requests run concurrently with those of the others. */
export class QueueRouter {
  readonly #calls: LiveCalls;
  /** The calls that have a running offer or dequeue. */
  readonly #pendingCallIds = new Set<string>();
  /** An agent may have hung up just before the snapshot. */
  readonly #firstOfferMs = Date.now() + WRAP_UP_MS;

  /** @param lastBusyMsByAgentId has Infinity for an agent who must get no call yet */
  constructor(
    private readonly client: CallswitchClient,
    private readonly queue: string,
    private readonly numbersByAgentId: Map<string, string>,
    private readonly lastBusyMsByAgentId: Map<string, number>,
    initialCalls: Call[],
  ) {
    this.#calls = new LiveCalls(queue, new Set(numbersByAgentId.keys()), initialCalls);
  }

  handleEvent(event: CallEvent): void {
    this.#calls.handleEvent(event);
    const agentId = event.type === "leg.hangup" && event.data.agent_id;
    if (agentId && this.numbersByAgentId.has(agentId)) this.lastBusyMsByAgentId.set(agentId, Date.now());
  }

  /** Starts the offers and dequeues that are due. An unexpected error of one is an unhandled rejection. */
  routeCalls(): void {
    const queuedCalls = [...this.#calls.callsById]
      .filter(([callId, call]) => call.stay?.queue === this.queue && !this.#pendingCallIds.has(callId))
      .sort(([, first], [, second]) => first.stay!.enqueued_at.localeCompare(second.stay!.enqueued_at));
    const idleAgentIds = queuedCalls.length === 0 || Date.now() < this.#firstOfferMs ? [] : this.#findIdleAgents();
    for (const [callId, call] of queuedCalls) {
      if (call.stay!.answered_at) void this.#trackTask(callId, this.#dequeueCall(callId));
      else if (idleAgentIds.length > 0 && call.reservedAgentIds.length === 0 && findTransferableLeg(call.legs))
        void this.#trackTask(callId, this.#offerCall(callId, call, idleAgentIds.shift()!));
    }
  }

  /** Returns the agents who can take a call, longest idle first. */
  #findIdleAgents(): string[] {
    const busyAgentIds = this.#calls.getBusyAgentIds();
    const getLastBusyMs = (agentId: string) => this.lastBusyMsByAgentId.get(agentId) ?? 0;
    return [...this.numbersByAgentId.keys()]
      .filter((agentId) => !busyAgentIds.has(agentId) && Date.now() - getLastBusyMs(agentId) > WRAP_UP_MS)
      .sort((first, second) => getLastBusyMs(first) - getLastBusyMs(second));
  }

  /** Excludes `callId` from routing until `task` has ended and the call is online, so an offline call takes no agent. */
  async #trackTask(callId: string, task: Promise<void>): Promise<void> {
    this.#pendingCallIds.add(callId);
    await task.catch(handleRequestError);
    do await setTimeout(RETRY_DELAY_MS);
    while (this.#calls.callsById.has(callId) && (await this.#isOffline(callId)));
    this.#pendingCallIds.delete(callId);
  }

  async #isOffline(callId: string): Promise<boolean> {
    const call = await this.client.getCall(callId).catch(handleRequestError);
    return call?.status === "offline";
  }

  /** After a transfer, `agentId` stays reserved until the `call.split` replaces `call`. */
  async #offerCall(callId: string, call: LiveCall, agentId: string): Promise<void> {
    let isTransferred = false;
    call.reservedAgentIds = [agentId];
    try {
      // The events may be behind, and do not tell whether the call is offline.
      const { status, queue_stay, legs } = await this.client.getCall(callId, OFFER_OPTIONS);
      const leg = queue_stay?.queue === this.queue && !queue_stay.answered_at && findTransferableLeg(legs);
      if (status !== "active" || !leg) return;
      if (!leg.answered_at)
        await this.client.sendCommand(callId, { type: "answer", leg_id: leg.leg_id }, OFFER_OPTIONS);
      await this.#sendUntilDecided(callId, {
        type: "blind_transfer",
        leg_id: leg.leg_id,
        agent_id: agentId,
        to: this.numbersByAgentId.get(agentId),
        ring_timeout_ms: RING_TIMEOUT_MS,
        keep_on_failure: true,
      });
      isTransferred = true;
      console.log(`Offered ${callId} to ${agentId}`);
    } finally {
      if (!isTransferred) call.reservedAgentIds = [];
    }
  }

  /** Retries `command` with one request id after an unknown outcome. It has no deadline, because the agent may have answered. */
  async #sendUntilDecided(callId: string, command: Command): Promise<unknown> {
    const request_id = generateRequestId();
    let mayHaveTakenEffect = false;
    for (;;) {
      try {
        return await this.client.sendCommand(callId, { ...command, request_id }, OFFER_OPTIONS);
      } catch (error) {
        if (!isRetryableError(error)) throw error;
        mayHaveTakenEffect ||= error.outcome === "unknown";
        if (!mayHaveTakenEffect) throw error;
        console.warn(error.message);
        await setTimeout(RETRY_DELAY_MS);
      }
    }
  }

  async #dequeueCall(callId: string): Promise<void> {
    // The call may have started another wait since its last event.
    const { queue_stay } = await this.client.getCall(callId);
    if (queue_stay?.answered_at) await this.client.sendCommand(callId, { type: "dequeue", queue: this.queue });
  }
}

/** A transfer would release a second party, and only its own phone may answer an outbound leg. */
function findTransferableLeg(legs: LiveCall["legs"]): LiveCall["legs"][number] | undefined {
  const leg = findOnlyParty(legs);
  return leg?.answered_at || leg?.direction === "inbound" ? leg : undefined;
}

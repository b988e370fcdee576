import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { CallReply, Command, Reply } from "../../src/client/model.js";
import type { Application } from "../support/application.js";
import { DOWNTIME_MS, type RecordedRequest } from "./fixture.js";

const LONG_TIMEOUT_MS = 86_400_000;

/** Creates a fixture's calls, and records each request with its reply. */
export class CallScript {
  readonly requests: RecordedRequest[] = [];
  readonly replies: Reply[] = [];
  readonly laterRequests: RecordedRequest[] = [];
  readonly timerEventTypes: Record<string, string> = {};
  readonly stableCallIds = new Set<string>();

  constructor(
    private readonly api: Application,
    private readonly application: string,
    private readonly getTimeMs: () => number,
  ) {}

  createCall(fields: object = {}): Promise<CallReply> {
    const time = this.getTimeMs().toString(16).padStart(12, "0");
    const uuidV7 = `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
    const body = {
      request_id: this.stableCallIds.size % 2 === 0 ? uuidV7 : `creation-${this.requests.length}`,
      type: "incoming",
      from: "+12025550177",
      to: "+12025550100",
      trunk: "manual",
      interaction_id: `fixture-${this.requests.length}`,
      ...fields,
    };
    return this.sendRequest({ application: this.application, path: "/v1/calls", body });
  }

  async createAnsweredCall(fields: object = {}): Promise<CallReply> {
    const call = await this.createCall(fields);
    await this.sendRequest(this.createSignal(call, 1, { type: "answer" }));
    return call;
  }

  createCommand(callId: string, command: Command): RecordedRequest {
    const body = { request_id: randomUUID(), ...command };
    return { application: this.application, path: `/v1/calls/${callId}/commands`, body };
  }

  async runEndedCalls(callCount: number): Promise<void> {
    for (let index = 0; index < callCount; index++) {
      const call = await this.createAnsweredCall({ attributes: { ticket: randomUUID() } });
      await this.sendRequest(this.createSignal(call, 2, { type: "hangup" }));
    }
  }

  /** Leaves calls in every state, with every kind of timer and outcome. */
  async createEveryState(): Promise<void> {
    await this.createLegStates();
    await this.createMediaStates();
    await this.createQueueStates();
    await this.createTimers();
    await this.createTransfers();
    await this.createConference();
    await this.createReleases();
  }

  private async createLegStates(): Promise<void> {
    await this.createCall({ attributes: { name: "Zoë 顧客", nested: { list: [1, 2.5, true] } } });
    await this.sendRequest(this.createSignal(await this.createCall({ type: "originate" }), 1, { type: "ringing" }));
    await this.createAnsweredCall({ max_duration_ms: LONG_TIMEOUT_MS });
    const { call_id, leg_id } = await this.createAnsweredCall();
    await this.runCommand(call_id, { type: "unhold", leg_id }, 409);
    await this.runCommand(call_id, { type: "hold", leg_id, request_id: "reused" });
    await this.runCommand(call_id, { type: "mute", leg_id, request_id: "reused" }, 422);
    await this.runCommand(call_id, { type: "mute", leg_id, user_data: "ticket 5512" });
    await this.runCommand(call_id, { type: "dial", to: "2041", agent_id: "a17", ring_timeout_ms: LONG_TIMEOUT_MS });
  }

  private async createMediaStates(): Promise<void> {
    for (const sensitive of [false, true]) {
      const call = await this.createAnsweredCall();
      const { call_id, leg_id } = call;
      await this.runCommand(call_id, { type: "start_recording" });
      if (sensitive) await this.runCommand(call_id, { type: "pause_recording" });
      await this.runCommand(call_id, { type: "play", media: "music" });
      const { playback_id } = await this.runCommand(call_id, { type: "play", leg_id, text: "Enter your number" });
      await this.runCommand(call_id, { type: "send_dtmf", leg_id, digits: "12#" });
      await this.runCommand(call_id, { type: "gather", leg_id, max_digits: 2, timeout_ms: LONG_TIMEOUT_MS, sensitive });
      await this.sendRequest(this.createSignal(call, 2, { type: "dtmf", digit: "4" }));
      await this.sendRequest(this.createSignal(call, 3, { type: "speech", text: "four" }));
      this.laterRequests.push(
        this.createSignal(call, 4, { type: "dtmf", digit: "2" }),
        this.createSignal(call, 5, { type: "playback_finished", playback_id }),
      );
    }
  }

  private async createQueueStates(): Promise<void> {
    for (const dequeued of [false, true]) {
      const { call_id } = await this.createAnsweredCall({ queue: "ivr" });
      await this.runCommand(call_id, { type: "set_attributes", attributes: { language: "fr" } });
      await this.runCommand(call_id, { type: "enqueue", queue: "sales" });
      if (dequeued) await this.runCommand(call_id, { type: "dequeue" });
    }
  }

  private async createTimers(): Promise<void> {
    const ringing = await this.createCall({ type: "originate", ring_timeout_ms: DOWNTIME_MS });
    const limited = await this.createAnsweredCall({ max_duration_ms: DOWNTIME_MS });
    const { call_id, leg_id } = await this.createAnsweredCall();
    await this.runCommand(call_id, { type: "gather", leg_id, max_digits: 4, timeout_ms: DOWNTIME_MS });
    const types = { [ringing.call_id]: "call.ended", [limited.call_id]: "call.ended", [call_id]: "gather.finished" };
    Object.assign(this.timerEventTypes, types);
    for (const callId of Object.keys(types)) this.stableCallIds.delete(callId);
  }

  private async createTransfers(): Promise<void> {
    const caller = await this.createAnsweredCall();
    const agent = await this.createAgentCall(caller, "a18");
    const command = { type: "set_attributes", attributes: { inherited: true }, request_id: randomUUID() };
    const { sequence } = await this.runCommand(agent.call_id, command);
    const bridged = await this.runCommand(caller.call_id, { type: "bridge", other_call_id: agent.call_id });
    await this.runCommand(caller.call_id, { type: "hangup" }, 409);
    const expert = await this.createAgentCall(caller, "a19");
    const transferred = await this.runCommand(bridged.call_id, {
      type: "attended_transfer",
      other_call_id: expert.call_id,
      drop_leg_ids: [agent.leg_id],
    });
    assert.equal((await this.runCommand(transferred.call_id, command)).sequence, sequence);
    // The signal names the leg's first call, and the hangup releases the other party.
    this.laterRequests.push(this.createSignal(expert, 2, { type: "hangup" }));

    const { call_id, leg_id } = await this.createAnsweredCall();
    await this.runCommand(call_id, { type: "blind_transfer", leg_id, agent_id: "a20", keep_on_failure: true });
  }

  private async createConference(): Promise<void> {
    const host = await this.createAnsweredCall();
    const guest = await this.createAgentCall(host, "a21");
    const supervisor = await this.createAgentCall(host, "a22");
    const { conference_id } = await this.runCommand(host.call_id, { type: "conference", other_call_id: guest.call_id });
    await this.runCommand(conference_id, { type: "conference", other_call_id: supervisor.call_id, role: "monitor" });
    await this.runCommand(conference_id, { type: "set_role", leg_id: supervisor.leg_id, role: "barge" });
    await this.runCommand(conference_id, { type: "start_recording" });
    await this.runCommand(conference_id, { type: "leave_conference", leg_id: guest.leg_id });
    this.laterRequests.push(this.createCommand(conference_id, { type: "stop_recording" }));
  }

  /** The trunk `carrier` never connects, so its release stays pending. */
  private async createReleases(): Promise<void> {
    const { call_id } = await this.createCall({ type: "originate", trunk: "carrier" });
    await this.runCommand(call_id, { type: "hangup" });
  }

  /** Returns a call in another shard than that of `peer`. */
  private async createAgentCall(peer: CallReply, agentId: string): Promise<CallReply> {
    const call = await this.createAnsweredCall({ type: "originate", to: "2041", agent_id: agentId });
    return call.call_id.split("-")[0] === peer.call_id.split("-")[0] ? this.createAgentCall(peer, agentId) : call;
  }

  private createSignal({ call_id, leg_id }: CallReply, sequence: number, fields: object): RecordedRequest {
    const body = { leg_id, signal_sequence: sequence, ...fields };
    return { application: this.application, path: `/v1/calls/${call_id}/signals`, body };
  }

  private runCommand(callId: string, command: Command, expectedStatus?: number): Promise<CallReply> {
    return this.sendRequest(this.createCommand(callId, command), expectedStatus);
  }

  private async sendRequest(request: RecordedRequest, expectedStatus = 200): Promise<CallReply> {
    const { status, body } = await this.api.sendRequest("POST", request.path, request.body);
    assert.equal(status, expectedStatus, JSON.stringify({ request, body }));
    this.requests.push(request);
    this.replies.push({ status, body });
    for (const callId of [body.call_id, body.successors].flat().filter(Boolean)) this.stableCallIds.add(callId);
    return body;
  }
}

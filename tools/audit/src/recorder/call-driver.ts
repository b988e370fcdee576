import { randomUUID } from "node:crypto";
import type { CallReply, Command, Reply } from "../client/model.js";
import { type Action, INTERACTION_PREFIX } from "../history.js";
import { waitUntil } from "../wait.js";
import type { ActionSender } from "./action-sender.js";
import type { Random } from "./random.js";

/** The steps of one call flow. It plays both the application and the phones of the `manual` trunk. */
export class CallDriver {
  private readonly signalSequences = new Map<string, number>();
  readonly createdCallIds: string[] = [];

  constructor(
    private readonly sender: ActionSender,
    private readonly random: Random,
    private readonly tenant?: string,
  ) {}

  async createAnsweredCall(): Promise<CallReply> {
    const call = await this.runCommand(undefined, {
      type: this.random.drawElement(["originate", "incoming"]),
      trunk: "manual",
      to: "+15550100",
      agent_id: `audit-agent-${this.random.drawInteger(8)}`,
      queue: `audit-queue-${this.random.drawInteger(4)}`,
      interaction_id: `${INTERACTION_PREFIX}${this.random.drawInteger(16)}`,
    });
    this.createdCallIds.push(call.call_id);
    await this.sendSignal(call, "answer");
    return call;
  }

  /** Returns the final reply, which may be a rejection. */
  sendCommand(callId: string | undefined, command: Command): Promise<Reply> {
    return this.sendWithDuplicate({ kind: "command", callId, command: { request_id: randomUUID(), ...command } });
  }

  /** Sends a command that is valid in the call's state, and throws if it is rejected. */
  async runCommand(callId: string | undefined, command: Command): Promise<CallReply> {
    return requireSuccess(await this.sendCommand(callId, command), `${command.type} on ${callId}`);
  }

  /** Does the same in whichever call has the leg. */
  async runLegCommand(legId: string, command: Command): Promise<CallReply> {
    const action: Action = { kind: "command", legId, command: { request_id: randomUUID(), ...command } };
    return requireSuccess(await this.sendWithDuplicate(action), `${command.type} on ${legId}`);
  }

  /** Sends `count` commands to the call without waiting for replies. */
  sendPipelined(callId: string, count: number): Promise<void> {
    const commands = Array.from({ length: count }, (_, index) => ({
      type: "set_attributes",
      request_id: randomUUID(),
      attributes: { index },
    }));
    return this.sender.sendPipelined(this.tenant, callId, commands);
  }

  async waitForEnd(callId: string): Promise<void> {
    await waitUntil(`the end of ${callId}`, async () => (await this.readCall(callId))?.body.status === "ended");
  }

  /** Makes a single attempt, so that the checker can tell whether a refused attempt had an effect. */
  async sendWithoutRetry(callId: string): Promise<void> {
    const command = { type: "set_attributes", request_id: randomUUID(), attributes: { note: `é\n😀${randomUUID()}` } };
    await this.sender.sendOnce({ kind: "command", tenant: this.tenant, callId, command });
  }

  /** Sends a signal that applies to the leg's state, addressed to the call that created the leg. */
  async sendSignal(leg: CallReply, type: string, fields: object = {}): Promise<void> {
    const sequence = (this.signalSequences.get(leg.leg_id) ?? 0) + 1;
    this.signalSequences.set(leg.leg_id, sequence);
    const signal = { type, leg_id: leg.leg_id, signal_sequence: sequence, ...fields };
    requireSuccess(
      await this.sendWithDuplicate({ kind: "signal", callId: leg.call_id, signal }),
      `${type} of ${leg.leg_id}`,
    );
  }

  readCall(callId: string): Promise<Reply | undefined> {
    return this.sender.sendOnce({ kind: "read", tenant: this.tenant, callId });
  }

  /** A quarter of the actions get a concurrent duplicate, and a quarter a later one. */
  private async sendWithDuplicate(request: Action): Promise<Reply> {
    const action = { ...request, tenant: this.tenant };
    const variant = this.random.drawInteger(4);
    const [reply] = await Promise.all([
      this.sender.sendUntilFinal(action),
      variant === 0 && this.sender.sendOnce(action),
    ]);
    if (variant === 1) await this.sender.sendOnce(action);
    return reply;
  }
}

function requireSuccess(reply: Reply, description: string): CallReply {
  if (reply.status !== 200) throw new Error(`${description} was rejected: ${JSON.stringify(reply.body)}`);
  return reply.body;
}

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { CommandSocket } from "../../src/client/command-socket.js";
import type { CallReply, Command, Reply } from "../../src/client/model.js";
import { Application } from "./application.js";
import { Cluster } from "./cluster.js";
import { createUuidV7 } from "./load.js";

export const CREATION = { type: "originate", to: "100", trunk: "manual" };
const TIMEOUT_MS = 30_000;

/** An application that pipelines commands over one WebSocket, and retries none. */
export class HeavyApplication {
  private constructor(
    readonly admin: Application,
    private readonly socket: CommandSocket,
  ) {}

  /** Starts a cluster for the test, whose nodes have the heap of the recommended switch node. */
  static async start(context: TestContext, ...clusterOptions: string[]): Promise<HeavyApplication> {
    const cluster = new Cluster({ environment: { JAVA_TOOL_OPTIONS: "-Xmx2g" } });
    context.after(() => cluster.remove());
    await cluster.start("--set=quotas.max_requests_per_second=1000000", ...clusterOptions);
    const admin = new Application(cluster);
    const { url, token } = await admin.useNode("switch-1").createApplication(["commands"]);
    const socket = new CommandSocket(url, token, TIMEOUT_MS);
    context.after(() => socket.close());
    return new HeavyApplication(admin, socket);
  }

  sendCommand(callId: string | undefined, command: Command): Promise<Reply> {
    return this.socket.sendMessage({ call_id: callId, command: { request_id: createUuidV7(), ...command } });
  }

  async runCommand(callId: string | undefined, command: Command): Promise<CallReply> {
    const reply = await this.sendCommand(callId, command);
    assert.equal(reply.status, 200, JSON.stringify(reply.body));
    return reply.body;
  }

  createCall(): Promise<CallReply> {
    return this.runCommand(undefined, CREATION);
  }

  /** Sends `command` under `count` request ids, and returns the number of replies with each status. */
  async repeatCommand(callId: string | undefined, command: Command, count: number, concurrency: number) {
    const countsByStatus: Record<number, number> = {};
    let sentCount = 0;
    const sendInSequence = async () => {
      while (sentCount++ < count) {
        const { status } = await this.sendCommand(callId, command);
        countsByStatus[status] = (countsByStatus[status] ?? 0) + 1;
      }
    };
    await Promise.all(Array.from({ length: concurrency }, sendInSequence));
    console.log(`Replies to ${command.type}: ${JSON.stringify(countsByStatus)}`);
    return countsByStatus;
  }
}

import { CommandSocket } from "../client/command-socket.js";
import { sendRequest } from "../client/http.js";
import { type ClusterFile, type Command, getNodeUrls, isFinal, type Reply } from "../client/model.js";
import type { Action, Recorder } from "../history.js";
import { waitUntil } from "../wait.js";
import type { Random } from "./random.js";

/** Longer than the 5 s after which a node answers `outcome_unknown`. */
const ATTEMPT_TIMEOUT_MS = 6000;
/** Backpressure can keep a pipelined command in the socket's buffers. */
const PIPELINE_TIMEOUT_MS = 30_000;
const MAX_PIPELINE_RETRY_COUNT = 20;

/** Sends each attempt to a random node, by HTTP or WebSocket, and records it. */
export class ActionSender {
  private readonly sockets = new Map<string, CommandSocket>();

  constructor(
    private readonly cluster: ClusterFile,
    private readonly random: Random,
    private readonly addRecord: Recorder,
    private readonly tokensByTenant = new Map<string, string>(),
  ) {}

  async sendOnce(action: Action): Promise<Reply | undefined> {
    const url = this.random.drawElement(getNodeUrls(this.cluster));
    const startMs = Date.now();
    const reply = await this.tryNode(url, action);
    this.addRecord({ ...action, url, startMs, endMs: Date.now(), reply });
    return reply;
  }

  /** Sends `commands` on one new WebSocket without waiting, and then retries the last ones that got no final reply. */
  async sendPipelined(tenant: string | undefined, callId: string, commands: (Command & { request_id: string })[]) {
    const url = this.random.drawElement(getNodeUrls(this.cluster));
    const socket = new CommandSocket(url, this.getToken(tenant), PIPELINE_TIMEOUT_MS);
    const startMs = Date.now();
    const attempts = await Promise.all(
      commands.map(async (command) => {
        const action: Action = { kind: "command", tenant, callId, command };
        const reply = await socket.sendMessage({ call_id: callId, command }).catch(() => undefined);
        this.addRecord({ ...action, url, startMs, endMs: Date.now(), reply });
        return { action, reply };
      }),
    );
    socket.close();
    const replies = attempts.map(({ reply }) => ({ status: reply?.status, sequence: reply?.body.sequence }));
    this.addRecord({ kind: "pipeline", callId, startMs, endMs: Date.now(), replies });
    const unfinished = attempts.filter(({ reply }) => reply === undefined || !isFinal(reply));
    await Promise.all(unfinished.slice(-MAX_PIPELINE_RETRY_COUNT).map(({ action }) => this.sendUntilFinal(action)));
  }

  /** Makes one attempt of an action that names another tenant's call. */
  async sendForeignAction(action: Action): Promise<void> {
    const reply = await this.tryNode(this.random.drawElement(getNodeUrls(this.cluster)), action);
    this.addRecord({ kind: "foreign", action, reply });
  }

  sendUntilFinal(action: Action): Promise<Reply> {
    return waitUntil(`a final reply to ${JSON.stringify(action)}`, async () => {
      const reply = await this.sendOnce(action);
      return reply && isFinal(reply) && reply;
    });
  }

  close(): void {
    for (const socket of this.sockets.values()) socket.close();
  }

  private getToken(tenant: string | undefined): string {
    return tenant === undefined ? this.cluster.token : this.tokensByTenant.get(tenant)!;
  }

  private tryNode(url: string, action: Action): Promise<Reply | undefined> {
    return this.sendToNode(url, action).then(
      ({ status, body }) => ({ status, body }),
      () => undefined,
    );
  }

  private sendToNode(url: string, action: Action): Promise<Reply> {
    const token = this.getToken(action.tenant);
    const options = { token, timeoutMs: ATTEMPT_TIMEOUT_MS };
    if (action.kind === "read") return sendRequest("GET", `${url}/v1/calls/${action.callId}`, options);
    const body = action.kind === "command" ? action.command : action.signal;
    const legId = action.kind === "command" ? action.legId : undefined;
    if (this.random.drawInteger(2) === 0) {
      return this.getSocket(url, token).sendMessage({ call_id: action.callId, leg_id: legId, [action.kind]: body });
    }
    if (legId !== undefined) return sendRequest("POST", `${url}/v1/legs/${legId}/commands`, { ...options, body });
    const path = action.callId === undefined ? "/v1/calls" : `/v1/calls/${action.callId}/${action.kind}s`;
    return sendRequest("POST", url + path, { ...options, body });
  }

  private getSocket(url: string, token: string): CommandSocket {
    let socket = this.sockets.get(url + token);
    if (socket === undefined || socket.isClosed()) {
      socket = new CommandSocket(url, token, ATTEMPT_TIMEOUT_MS);
      this.sockets.set(url + token, socket);
    }
    return socket;
  }
}

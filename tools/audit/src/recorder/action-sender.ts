import { CommandSocket } from "../client/command-socket.js";
import { sendRequest } from "../client/http.js";
import { type ClusterFile, getNodeUrls, isFinal, type Reply } from "../client/model.js";
import type { Action, Recorder } from "../history.js";
import { waitUntil } from "../wait.js";
import type { Random } from "./random.js";

/** Longer than the 5 s after which a node answers `outcome_unknown`. */
const ATTEMPT_TIMEOUT_MS = 6000;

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

  private tryNode(url: string, action: Action): Promise<Reply | undefined> {
    return this.sendToNode(url, action).then(
      ({ status, body }) => ({ status, body }),
      () => undefined,
    );
  }

  private sendToNode(url: string, action: Action): Promise<Reply> {
    const token = action.tenant === undefined ? this.cluster.token : this.tokensByTenant.get(action.tenant)!;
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

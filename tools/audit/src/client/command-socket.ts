import { once } from "node:events";
import WebSocket from "ws";
import { createHeaders } from "./http.js";
import type { Reply } from "./model.js";

/** One connection to `/v1/commands`. A disconnect or a timeout fails its pending messages. */
export class CommandSocket {
  private readonly socket: WebSocket;
  private readonly opened: Promise<unknown>;
  private readonly pending = new Map<string, { resolve(reply: Reply): void; reject(error: Error): void }>();
  private messageCount = 0;

  constructor(
    nodeUrl: string,
    token: string,
    private readonly timeoutMs: number,
  ) {
    this.socket = new WebSocket(`${nodeUrl}/v1/commands`, {
      headers: createHeaders({ token }),
      handshakeTimeout: timeoutMs,
    });
    this.opened = once(this.socket, "open");
    this.socket.on("message", (data: Buffer) => {
      const { id, status, body } = JSON.parse(data.toString()) as Reply & { id: string };
      this.pending.get(id)?.resolve({ status, body });
    });
    this.socket.on("error", (error) => this.failPending(error));
    this.socket.on("close", (code) => this.failPending(new Error(`${nodeUrl} closed with code ${code}`)));
  }

  isClosed(): boolean {
    return this.socket.readyState >= WebSocket.CLOSING;
  }

  async sendMessage(message: object): Promise<Reply> {
    await this.opened;
    const id = String(++this.messageCount);
    let timer: NodeJS.Timeout | undefined;
    return new Promise<Reply>((resolve, reject) => {
      this.pending.set(id, { resolve, reject });
      timer = setTimeout(() => reject(new Error(`no reply within ${this.timeoutMs} ms`)), this.timeoutMs);
      this.socket.send(JSON.stringify({ id, ...message }));
    }).finally(() => {
      clearTimeout(timer);
      this.pending.delete(id);
    });
  }

  close(): void {
    this.socket.terminate();
  }

  private failPending(error: Error): void {
    for (const waiter of this.pending.values()) waiter.reject(error);
  }
}

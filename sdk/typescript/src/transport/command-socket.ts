import WebSocket from "ws";
import { CallswitchError, convertFailure, convertProblem, convertResponse } from "../errors.js";
import type { Problem, ReplyMessage } from "../generated/schemas.js";

interface PendingRequest {
  message: string;
  resolve(body: unknown): void;
  reject(error: CallswitchError): void;
}

/** One WebSocket of pipelined commands and signals. Node.js only, because a browser cannot set its headers. */
export class CommandSocket {
  /** Whether the upgrade got status 400, as it does behind a proxy that removes the `Upgrade` header. */
  upgradeUnsupported = false;
  readonly #url: string;
  readonly #socket: WebSocket;
  readonly #pendingRequests = new Map<ReplyMessage["id"], PendingRequest>();
  #nextId = 1;
  #replyCount = 0;
  #opened = false;

  constructor(url: string, headers: Record<string, string>) {
    this.#url = url;
    this.#socket = new WebSocket(`${url}/v1/commands`, { headers, perMessageDeflate: false })
      .on("open", () => {
        this.#opened = true;
        this.#pendingRequests.forEach((request) => this.#socket.send(request.message));
      })
      .on("message", (data: Buffer) => this.#handleReply(data.toString()))
      .on("unexpected-response", (_, response) => {
        const { statusCode = 0, headers } = response;
        this.upgradeUnsupported = statusCode === 400;
        response
          .toArray()
          .then((chunks: Buffer[]) => {
            const body: unknown = JSON.parse(Buffer.concat(chunks).toString());
            this.#failRequests(convertResponse(url, statusCode, headers["content-type"] ?? "", body));
          })
          .catch(() => this.#failRequests(new Error(`The WebSocket upgrade got status ${statusCode}`)));
      })
      .on("error", (error) => this.#failRequests(error))
      .on("close", (status) => this.#failRequests(new Error(`The WebSocket closed with status ${status}`)));
  }

  get closed(): boolean {
    return this.#socket.readyState >= WebSocket.CLOSING;
  }

  /** Sends the JSON object `messageJson` with an added `id`. Once `signal` aborts, the promise never settles. */
  sendMessage(messageJson: string, signal: AbortSignal): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const id = this.#nextId++;
      const message = `{"id":${id},${messageJson.slice(1)}`;
      const initialReplyCount = this.#replyCount;
      signal.addEventListener("abort", () => {
        const timedOut = signal.reason instanceof DOMException && signal.reason.name === "TimeoutError";
        // A connection with no reply for a whole attempt may be half-open.
        if (this.#pendingRequests.delete(id) && timedOut && this.#replyCount === initialReplyCount) {
          this.#failRequests(signal.reason);
        }
      });
      this.#pendingRequests.set(id, { message, resolve, reject });
      if (this.#opened) this.#socket.send(message);
    });
  }

  close(): void {
    this.#socket.terminate();
  }

  #handleReply(json: string): void {
    try {
      const reply = JSON.parse(json) as ReplyMessage;
      const request = this.#pendingRequests.get(reply.id);
      if (reply.status === 200) request?.resolve(reply.body);
      else request?.reject(convertProblem(reply.body as Problem));
      this.#pendingRequests.delete(reply.id);
      this.#replyCount++;
    } catch (error) {
      this.#failRequests(error);
    }
  }

  #failRequests(cause: unknown): void {
    let failure = convertFailure(this.#url, cause);
    if (!this.#opened && failure.outcome !== "refused") {
      failure = new CallswitchError("unavailable", "refused", failure.message, { cause });
    }
    this.#pendingRequests.forEach((request) => request.reject(failure));
    this.#pendingRequests.clear();
    this.close();
  }
}

import { CallswitchError, requireIntegers } from "../errors.js";
import { formatJson } from "../json.js";
import { CommandSocket } from "./command-socket.js";
import { Endpoints } from "./endpoints.js";
import { fetchResponse, type HttpMethod, readJson } from "./http.js";
import { type AttemptSender, type RequestOptions, type RoutingOptions, sendWithRetries } from "./retries.js";
import type { Address } from "./paths.js";

const MAX_PENDING_REQUESTS = 16_384;
const MAX_BODY_BYTES = 64 * 1024;
const FETCH_TIMEOUT_MS = 1000;

export interface SendOptions extends RequestOptions {
  /** Whether the request may be sent again after an attempt with an unknown outcome. */
  idempotent?: boolean;
}

/** A node closes the connection on a much larger body, which would look like an unknown outcome and be retried. */
function serializeBody(body: object): string {
  const json = formatJson(body);
  const byteCount = new TextEncoder().encode(json).length;
  if (byteCount <= MAX_BODY_BYTES) return json;
  throw new CallswitchError(
    "request_too_large",
    "rejected",
    `The request has ${byteCount} bytes, but the limit is ${MAX_BODY_BYTES}`,
  );
}

/** Sends one client's requests over either transport, and ends them when the client closes. */
export class Requests {
  readonly #sockets = new Map<string, CommandSocket>();
  readonly #pendingRequests = new Set<AbortController>();
  #closed = false;

  constructor(
    readonly headers: Record<string, string>,
    readonly requestTimeoutMs: number,
    private readonly attemptTimeoutMs: number | undefined,
  ) {
    requireIntegers(1, { requestTimeoutMs, attemptTimeoutMs });
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** Sends `GET path` to `url` with no retry. Resolves to undefined after any failure. */
  fetchOnce<T>(url: string, path: string): Promise<T | undefined> {
    const options = { timeoutMs: FETCH_TIMEOUT_MS, attemptTimeoutMs: FETCH_TIMEOUT_MS, singleAttempt: true };
    return this.sendHttp<T>(new Endpoints([url]), "GET", path, undefined, options).catch(() => undefined);
  }

  async sendHttp<T>(
    endpoints: Endpoints,
    method: HttpMethod,
    path: string,
    body?: object,
    options?: SendOptions & RoutingOptions,
  ): Promise<T> {
    return this.#sendRequest(endpoints, options, this.#createHttpSender<T>(method, path, body));
  }

  /** Sends `body` as the property `kind` of a message about `address`, or posts it to `path` for a URL that does not support WebSocket. */
  async sendWebSocketMessage<T>(
    endpoints: Endpoints,
    { address, kind }: { address: Address; kind: string },
    path: string,
    body: object,
    options?: SendOptions & RoutingOptions,
  ): Promise<T> {
    // A node applies the size limit to the body and to its envelope separately.
    const envelopeJson = serializeBody({ ...address, [kind]: null });
    const messageJson = `${envelopeJson.slice(0, -"null}".length)}${serializeBody(body)}}`;
    let sendHttpAttempt: AttemptSender<T> | undefined;
    return this.#sendRequest(endpoints, options, (url, signal) =>
      this.#sockets.get(url)?.upgradeUnsupported
        ? (sendHttpAttempt ??= this.#createHttpSender<T>("POST", path, body))(url, signal)
        : (this.#getSocket(url).sendMessage(messageJson, signal) as Promise<T>),
    );
  }

  close(): void {
    this.#closed = true;
    this.#pendingRequests.forEach((controller) => controller.abort());
    this.#sockets.forEach((socket) => socket.close());
  }

  #createHttpSender<T>(method: HttpMethod, path: string, body: object | undefined): AttemptSender<T> {
    const headers = body ? { ...this.headers, "content-type": "application/json" } : this.headers;
    const request = { method, headers, body: body && serializeBody(body) };
    return async (url, signal) =>
      readJson<T>(await fetchResponse(url + path, "application/json", { ...request, signal }));
  }

  #getSocket(url: string): CommandSocket {
    let socket = this.#sockets.get(url);
    if (!socket || socket.closed) {
      socket = new CommandSocket(url, this.headers);
      this.#sockets.set(url, socket);
    }
    return socket;
  }

  async #sendRequest<T>(
    endpoints: Endpoints,
    options: (SendOptions & RoutingOptions) | undefined,
    sendAttempt: AttemptSender<T>,
  ): Promise<T> {
    const {
      timeoutMs = this.requestTimeoutMs,
      attemptTimeoutMs = this.attemptTimeoutMs,
      idempotent = true,
      signal,
    } = options ?? {};
    requireIntegers(1, { timeoutMs, attemptTimeoutMs });
    if (this.#pendingRequests.size >= MAX_PENDING_REQUESTS && !options?.isAcknowledgment) {
      throw new CallswitchError("overloaded", "refused", `The client has ${MAX_PENDING_REQUESTS} pending requests`);
    }
    const controller = new AbortController();
    const abortRequest = () => controller.abort();
    if (this.#closed || signal?.aborted) abortRequest();
    signal?.addEventListener("abort", abortRequest);
    this.#pendingRequests.add(controller);
    try {
      const policy = { ...options, timeoutMs, idempotent, attemptTimeoutMs, signal: controller.signal };
      return await sendWithRetries(endpoints, policy, sendAttempt);
    } finally {
      this.#pendingRequests.delete(controller);
      signal?.removeEventListener("abort", abortRequest);
    }
  }
}

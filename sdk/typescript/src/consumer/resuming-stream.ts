import { CallswitchError, convertFailure } from "../errors.js";
import type { CallEvent, ControlMessage } from "../generated/schemas.js";
import { parseJson } from "../json.js";
import { type Endpoints, SHORT_ATTEMPT_COUNT, SHORT_ATTEMPT_TIMEOUT_MS } from "../transport/endpoints.js";
import { fetchResponse, IS_NODE } from "../transport/http.js";
import { appendQuery } from "../transport/paths.js";
import { openEventStream, openWebSocketStream, type StreamReader } from "../transport/stream-readers.js";
import { AttemptController, getBackoffMs, waitForDelay } from "../transport/timers.js";
import { UnmatchedRange } from "./unmatched-range.js";

const MAX_BACKOFF_MS = 1000;
const MAX_TIMEOUT_DOUBLINGS = 8;
/** Further doublings require a gateway that answers other requests. */
const UNCHECKED_TIMEOUT_DOUBLINGS = 2;
const DEFAULT_IDLE_TIMEOUT_MS = 5000;
/** With these, several short attempts fit into a failover of 3 s through a load balancer. */
const SINGLE_URL_HEARTBEAT_MS = 500;
const SINGLE_URL_IDLE_TIMEOUT_MS = 1200;

export interface StreamSource {
  gateways: Endpoints;
  headers: Record<string, string>;
  usesWebSocket?: boolean;
  /** Returns the path and query of the next connection. */
  getPath(): Promise<string>;
}

/** What a stream asks for when it connects. */
export interface Assignment {
  /** Undefined unless the subscription is known to be partitioned. */
  partition: number | undefined;
  /** Whether the stream waits for its partition, and releases it to other instances. */
  isShared: boolean;
  /** Whether the consumer names neither a partition nor an offset, and shares the subscription if the gateway asks for that. */
  sharesIfAsked?: boolean;
  instance: { readonly id: string; attemptCount: number; hasConnected: boolean };
}

export interface Connection {
  url: string;
  /** 0 unless the stream is a subscription's. */
  consumerEpoch: number;
  afterOffset: number;
}

export interface StreamSink {
  /** The connection is read no further until the promise resolves. */
  onEvents(events: CallEvent[]): Promise<void>;
  /** Returns the offset to start after. The stream then reconnects, so that the gateway validates it. */
  loadOffset?: (connection: Connection) => Promise<number>;
  /** Whether the sink acknowledges the events of a subscription. */
  acknowledges: boolean;
  onStandby(): void;
  /** The gateway saved the connection after `requestTimeMs`. */
  onConnected(connection: Connection, requestTimeMs: number): void;
  /** Called at the end of every attempt, including those that `onDisconnected` does not report. */
  onConnectionEnded(): void;
  onAckRequested(throughOffset: number, callIds: string[]): void;
  /** Present if the sink can delay the calls that are at a barrier, which the gateway then sends without waiting. */
  onBarriers?: (callIds: Set<string>, completeOffset: number) => void;
  onReleaseRequested(): void;
  onDisconnected(error: CallswitchError): void;
}

async function checkHealth(url: string, stopSignal: AbortSignal): Promise<boolean> {
  const attempt = new AttemptController(stopSignal);
  const request = { method: "GET", headers: {}, signal: attempt.signal } as const;
  try {
    await attempt.runWithTimeout(DEFAULT_IDLE_TIMEOUT_MS, () => fetchResponse(`${url}/healthz`, "", request));
    return true;
  } catch {
    return false;
  } finally {
    attempt.close();
  }
}

/** One sequence of events over successive connections, with no gap or repeat. */
export class ResumingStream {
  /** The current connection, from its `ready` message until it fails. */
  connection: Connection | undefined;

  readonly unmatchedRange = new UnmatchedRange();

  #failureCount = 0;
  #retryHintMs = 0;
  #openTimeoutCount = 0;
  #hasValidatedOffset = false;
  /** Whether the cursor is known to be above `receivedOffset`. */
  #resumesAtCursor = false;
  #requestTimeMs = 0;
  /** The connection that holds the partition while the gateway validates a loaded offset for the next one. */
  #retainedAttempt: AttemptController | undefined;
  /** The gateway to which another one has moved this stream. */
  #assignedUrl: string | undefined;
  #isMoving = false;
  /** The epoch of the last `ready` message. */
  #consumerEpoch = 0;
  /** Whether the last connection used the gateway's own URL, through which short timeouts cannot reach another one. */
  #isDirect = false;
  readonly #allowsShortTimeouts: boolean;
  readonly #timeoutMs: number;

  /** @param receivedOffset the offset through which every matching event was passed to `sink` */
  constructor(
    private readonly source: StreamSource,
    private readonly assignment: Assignment,
    private readonly sink: StreamSink,
    idleTimeoutMs: number | undefined,
    public receivedOffset: number | undefined,
  ) {
    this.#allowsShortTimeouts = idleTimeoutMs === undefined && source.gateways.hasSingleUrl;
    this.#timeoutMs = idleTimeoutMs ?? DEFAULT_IDLE_TIMEOUT_MS;
  }

  /** Once a connection has validated the URL, any error from a proxy is temporary, such as a 404 during its reload. */
  isTemporary(failure: CallswitchError): boolean {
    return failure.retryable || (this.assignment.instance.hasConnected && failure.code === "invalid_response");
  }

  get hasRetainedConnection(): boolean {
    return this.#retainedAttempt !== undefined;
  }

  /** Resolves when `stopSignal` aborts, and rejects on a failure that a new connection cannot fix. */
  async readEvents(stopSignal: AbortSignal): Promise<void> {
    while (!stopSignal.aborted) {
      const url = this.#assignedUrl ?? this.source.gateways.currentUrl;
      this.#isMoving = false;
      const attempt = new AttemptController(stopSignal);
      const failure = await this.#readConnection(url, attempt).catch((error) => convertFailure(url, error));
      const timedOut = attempt.signal.aborted;
      if (failure) attempt.close();
      else this.#retainedAttempt = attempt;
      if (timedOut && this.receivedOffset !== undefined && !this.#isShortAttempt())
        void this.#countOpenTimeout(url, stopSignal);
      this.connection = undefined;
      this.sink.onConnectionEnded();
      if (stopSignal.aborted) return;
      if (!failure) continue;
      // This consumer's acknowledgment can move the cursor over events that its predecessor acknowledged by call.
      this.#resumesAtCursor =
        failure.code === "cursor_conflict" &&
        this.#hasValidatedOffset &&
        !this.#resumesAtCursor &&
        this.sink.acknowledges;
      if (this.#resumesAtCursor) continue;
      if (!this.isTemporary(failure)) throw failure;
      // Only the end of a ticket is both temporary and `unauthorized`. That is no fault of the gateway.
      if (failure.code === "unauthorized") continue;

      if (this.#isMoving) continue;
      this.#assignedUrl = undefined;
      this.source.gateways.reportFailure(url);
      this.sink.onDisconnected(failure);
      // A retry hint describes one gateway, so the first failovers ignore it.
      const ignoresHint = ++this.#failureCount === 1 || (this.#isShortAttempt() && failure.code === "unavailable");
      const minDelayMs = ignoresHint ? 0 : this.#retryHintMs;
      this.#retryHintMs = 0;
      if (timedOut) continue;
      await waitForDelay(Math.max(minDelayMs, getBackoffMs(this.#failureCount, MAX_BACKOFF_MS)), stopSignal);
    }
  }

  /** Counts a timeout that a long scan can explain, but not those of an outage. */
  async #countOpenTimeout(url: string, stopSignal: AbortSignal): Promise<void> {
    if (this.#hasValidatedOffset) return;
    if (this.#openTimeoutCount < UNCHECKED_TIMEOUT_DOUBLINGS || (await checkHealth(url, stopSignal)))
      this.#openTimeoutCount++;
  }

  #closeRetainedConnection(): void {
    this.#retainedAttempt?.close();
    this.#retainedAttempt = undefined;
  }

  get #usesShortTimeouts(): boolean {
    return this.#allowsShortTimeouts && !this.#isDirect;
  }

  get #idleTimeoutMs(): number {
    return this.#usesShortTimeouts ? SINGLE_URL_IDLE_TIMEOUT_MS : this.#timeoutMs;
  }

  #isShortAttempt(): boolean {
    return this.#usesShortTimeouts && this.#failureCount > 0 && this.#failureCount <= SHORT_ATTEMPT_COUNT;
  }

  /** Resolves if the next connection should start after a loaded offset. */
  async #readConnection(url: string, attempt: AttemptController): Promise<undefined> {
    // A gateway sends nothing while it scans from a stored offset to the cursor, so a fixed timeout might never suffice.
    const openTimeoutMs =
      this.#timeoutMs * (this.#hasValidatedOffset ? 1 : 2 ** Math.min(this.#openTimeoutCount, MAX_TIMEOUT_DOUBLINGS));
    const reconnectTimeoutMs = this.#isShortAttempt() ? SHORT_ATTEMPT_TIMEOUT_MS : openTimeoutMs;
    const path = await attempt.runWithTimeout(this.#timeoutMs, () => this.source.getPath());
    const { gateways } = this.source;
    const minTimeoutMs = this.#usesShortTimeouts ? gateways.minAttemptTimeoutMs : 0;
    const readMessages = await attempt.runWithTimeout(
      Math.max(this.#failureCount === 0 ? this.#idleTimeoutMs : reconnectTimeoutMs, minTimeoutMs),
      () => this.#openConnection(url + path, !gateways.isOnlyLocalUrl(url), attempt.signal),
    );
    gateways.reportLatency(performance.now() - this.#requestTimeMs);
    for (;;) {
      // The timeout runs only during a read, so a slow handler does not look like an unresponsive gateway.
      const messages = await attempt.runWithTimeout(this.#idleTimeoutMs, readMessages);
      if (!messages) throw new CallswitchError("unavailable", "refused", `The stream from ${url} has ended`);
      await this.#handleMessages(url, messages);
      if (this.connection && this.sink.loadOffset && this.receivedOffset === undefined) {
        this.receivedOffset = await this.sink.loadOffset(this.connection);
        return;
      }
      if (gateways.shouldLeave(url)) {
        this.#isMoving = true;
        this.#assignedUrl = undefined;
        throw new CallswitchError("unavailable", "refused", `The stream returns from ${url} to the client's site`);
      }
    }
  }

  async #openConnection(url: string, movable: boolean, signal: AbortSignal): Promise<StreamReader> {
    const { partition, isShared, instance } = this.assignment;
    this.#requestTimeMs = performance.now();
    // The path of a ticket can make every connection a standby, which resumes no epoch.
    const isStandby = /[?&]standby=true(&|$)/.test(url);
    // Resuming after the received events lets the gateway translate or refuse their offsets after a recovery.
    const createAttemptUrl = () =>
      appendQuery(url, {
        after_offset: this.#resumesAtCursor ? undefined : this.receivedOffset,
        heartbeat_ms: this.#allowsShortTimeouts ? SINGLE_URL_HEARTBEAT_MS : undefined,
        movable: this.source.gateways.hasSingleUrl ? undefined : String(movable),
        instance_id: instance.id,
        attempt: ++instance.attemptCount,
        resume_epoch: this.#consumerEpoch > 0 && !isStandby ? this.#consumerEpoch : undefined,
        partition,
        ...(isShared && { balance: "true", standby: String(this.#consumerEpoch === 0) }),
      });
    // After a failed upgrade, the same request by HTTP gets the gateway's error.
    const reader = this.source.usesWebSocket ? await openWebSocketStream(createAttemptUrl(), signal) : undefined;
    const headers = { ...this.source.headers };
    // The CORS policy of 0.3.0 does not allow these headers.
    if (IS_NODE && this.assignment.sharesIfAsked && this.#consumerEpoch === 0) headers["callswitch-sharing"] = "auto";
    if (IS_NODE && this.sink.onBarriers && partition !== undefined) headers["callswitch-barriers"] = "client";
    return reader ?? openEventStream(createAttemptUrl(), headers, signal);
  }

  async #handleMessages(url: string, messages: string[]): Promise<void> {
    const events: CallEvent[] = [];
    let offset = this.receivedOffset;
    for (const json of messages) {
      const message = parseJson(json) as CallEvent | ControlMessage;
      if ("offset" in message) {
        if (offset === undefined || message.offset > offset) {
          events.push(message);
          offset = message.offset;
        }
      } else if (message.type === "heartbeat") {
        offset = Math.max(offset ?? 0, message.scanned_offset);
        this.unmatchedRange.addHeartbeat(message.scanned_offset, message.unmatched_event_count);
      } else if (message.type === "ready") {
        this.#consumerEpoch = message.consumer_epoch;
        this.#isDirect = message.gateway_url === url;
        this.#failureCount = 0;
        this.assignment.instance.hasConnected = true;
        this.#closeRetainedConnection();
        this.connection = { url, consumerEpoch: message.consumer_epoch, afterOffset: message.after_offset };
        if (this.sink.loadOffset && this.receivedOffset === undefined) return;
        this.#hasValidatedOffset = true;
        this.#resumesAtCursor = false;
        offset = this.receivedOffset ??= message.after_offset;
        this.sink.onConnected(this.connection, this.#requestTimeMs);
      } else if (message.type === "standby") {
        this.#failureCount = 0;
        this.assignment.instance.hasConnected = true;
        this.sink.onStandby();
      } else if (message.type === "ack_request") {
        offset = Math.max(offset ?? 0, message.through_offset);
        this.sink.onAckRequested(message.through_offset, message.call_ids ?? []);
      } else if (message.type === "barriers") {
        this.sink.onBarriers?.(new Set(message.call_ids), message.complete_offset);
      } else if (message.type === "release_request") {
        this.sink.onReleaseRequested();
      } else if (message.type === "superseded") {
        const detail = `Consumer epoch ${this.connection?.consumerEpoch} was superseded by a ${message.reason}`;
        throw new CallswitchError("consumer_superseded", "rejected", detail);
      } else if (message.type === "closing") {
        await this.#deliverEvents(events, offset);
        // If the cause is permanent, the next connection gets it as an error response.
        this.#retryHintMs = message.retry_ms;
        if (message.gateway_url !== undefined) {
          this.#isMoving = true;
          this.#assignedUrl = this.source.gateways.selectReplacement(url, message.gateway_url);
        }
        throw new CallswitchError(message.code, "refused", `${url} closed the stream: ${message.reason}`);
      }
    }
    await this.#deliverEvents(events, offset);
  }

  #deliverEvents(events: CallEvent[], receivedOffset: number | undefined): Promise<void> {
    this.receivedOffset = receivedOffset;
    return this.sink.onEvents(events);
  }
}

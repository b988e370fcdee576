import { v4 as generateUuid } from "uuid";
import { CallswitchError, convertFailure } from "../errors.js";
import type { CallEvent, ControlMessage } from "../generated/schemas.js";
import type { Endpoints } from "../transport/endpoints.js";
import { appendQuery } from "../transport/paths.js";
import { openEventStream, openWebSocketStream, type StreamReader } from "../transport/stream-readers.js";
import { AttemptController, getBackoffMs, waitForDelay } from "../transport/timers.js";

const MAX_BACKOFF_MS = 1000;

export interface StreamSource {
  gateways: Endpoints;
  headers: Record<string, string>;
  usesWebSocket?: boolean;
  /** Returns the path and query of the next connection. */
  getPath(): Promise<string>;
}

export interface Connection {
  url: string;
  /** 0 unless the stream is a subscription's. */
  consumerEpoch: number;
  afterOffset: number;
}

export interface StreamSink {
  /** Returns the offset through which every event is handled, where a new connection starts. */
  getResumeOffset(): number | undefined;
  /** The stream reads no more until the promise resolves. */
  onEvents(events: CallEvent[]): Promise<void>;
  onConnected(connection: Connection): void;
  onDisconnected(error: CallswitchError): void;
}

/** One sequence of events over successive connections, with no gap or repeat. */
export class ResumingStream {
  /** The current connection, from its `ready` message until it fails. */
  connection: Connection | undefined;
  readonly #instanceId = generateUuid();
  #attemptCount = 0;
  #failureCount = 0;
  #retryHintMs = 0;

  /** @param receivedOffset the offset through which every matching event was passed to `sink` */
  constructor(
    private readonly source: StreamSource,
    private readonly sink: StreamSink,
    private readonly idleTimeoutMs: number,
    public receivedOffset: number | undefined,
  ) {}

  /** Resolves when `stopSignal` aborts, and rejects on a failure that a new connection cannot fix. */
  async readEvents(stopSignal: AbortSignal): Promise<void> {
    while (!stopSignal.aborted) {
      const url = this.source.gateways.currentUrl;
      const attempt = new AttemptController(stopSignal);
      const failure = await this.#readConnection(url, attempt).catch((error) => convertFailure(url, error));
      attempt.detachFromParent();
      attempt.abort();
      this.connection = undefined;
      if (stopSignal.aborted) return;
      if (!failure.retryable) throw failure;

      this.source.gateways.reportFailure(url);
      this.sink.onDisconnected(failure);
      // A retry hint describes one gateway, so the first failover ignores it.
      const minDelayMs = ++this.#failureCount === 1 ? 0 : this.#retryHintMs;
      this.#retryHintMs = 0;
      await waitForDelay(Math.max(minDelayMs, getBackoffMs(this.#failureCount, MAX_BACKOFF_MS)), stopSignal);
    }
  }

  async #readConnection(url: string, attempt: AttemptController): Promise<never> {
    const readMessages = await attempt.runWithTimeout(this.idleTimeoutMs, () =>
      this.#openConnection(url, attempt.signal),
    );
    for (;;) {
      // The timeout runs only during a read, so a slow handler does not look like a silent gateway.
      const messages = await attempt.runWithTimeout(this.idleTimeoutMs, readMessages);
      if (!messages) throw new CallswitchError("unavailable", "refused", `The stream from ${url} has ended`);
      await this.#handleMessages(url, messages);
    }
  }

  async #openConnection(url: string, signal: AbortSignal): Promise<StreamReader> {
    const path = await this.source.getPath();
    const createAttemptUrl = () =>
      appendQuery(url + path, {
        after_offset: this.sink.getResumeOffset(),
        instance_id: this.#instanceId,
        attempt: ++this.#attemptCount,
      });
    // After a failed upgrade, the same request by HTTP gets the gateway's error.
    const reader = this.source.usesWebSocket ? await openWebSocketStream(createAttemptUrl(), signal) : undefined;
    return reader ?? openEventStream(createAttemptUrl(), this.source.headers, signal);
  }

  async #handleMessages(url: string, messages: string[]): Promise<void> {
    const events: CallEvent[] = [];
    let offset = this.receivedOffset;
    for (const json of messages) {
      const message = JSON.parse(json) as CallEvent | ControlMessage;
      if ("offset" in message) {
        // A new connection repeats the events that were received but not yet handled.
        if (offset === undefined || message.offset > offset) {
          events.push(message);
          offset = message.offset;
        }
      } else if (message.type === "heartbeat") {
        offset = Math.max(offset ?? 0, message.scanned_offset);
      } else if (message.type === "ready") {
        offset = this.receivedOffset ??= message.after_offset;
        this.#failureCount = 0;
        this.connection = { url, consumerEpoch: message.consumer_epoch, afterOffset: message.after_offset };
        this.sink.onConnected(this.connection);
      } else if (message.type === "superseded") {
        const detail = `Consumer epoch ${this.connection?.consumerEpoch} was superseded by a ${message.reason}`;
        throw new CallswitchError("consumer_superseded", "rejected", detail);
      } else if (message.type === "closing") {
        await this.#deliverEvents(events, offset);
        // If the cause is permanent, the next connection gets it as an error response.
        this.#retryHintMs = message.retry_ms;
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

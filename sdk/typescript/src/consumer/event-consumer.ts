import { CallswitchError, requireIntegers } from "../errors.js";
import { waitForDelay } from "../transport/timers.js";
import { Acknowledger, type AcknowledgmentSender } from "./acknowledger.js";
import type { Dispatcher, EventHandler } from "./dispatcher.js";
import { ParallelDispatcher } from "./parallel-dispatcher.js";
import { type Connection, ResumingStream, type StreamSink, type StreamSource } from "./resuming-stream.js";
import { SerialDispatcher } from "./serial-dispatcher.js";

export interface ConsumerOptions {
  /** Start after this offset. The default is a subscription's cursor, or else the newest offset. */
  afterOffset?: number;
  /** The number of handlers that may run at once, on causally unrelated events. The default, 1, keeps offset order. */
  concurrency?: number;
  /** The time between acknowledgments. The default is 1,000. */
  ackIntervalMs?: number;
  /** The time without data after which the consumer changes gateways. A gateway sends a heartbeat each second. The default is 5,000, or 1,200 with one URL. */
  idleTimeoutMs?: number;
  /** `zstd` saves bandwidth, but is off by default because it costs CPU (journal/typescript-sdk.md). Use it on a slow link. */
  compression?: "none" | "zstd";
  /** Called for each connection. If this or `onRetry` throws or rejects, the consumer stops with that error. */
  onConnected?: (connection: Connection) => unknown;
  /** Called for each failed connection or acknowledgment that the consumer will retry. The default logs a warning. */
  onRetry?: (error: CallswitchError) => unknown;
}

interface ConsumerSource extends StreamSource {
  sendAcknowledgment?: AcknowledgmentSender;
  onStopped?(): void;
}

/** A running consumer. It passes each event to its handler once, and resumes on any gateway after a failure. */
export class EventConsumer {
  readonly #done: Promise<void>;
  #isDoneObserved = false;
  readonly #stopController = new AbortController();
  readonly #onRetry: (error: CallswitchError) => unknown;
  readonly #stream: ResumingStream;
  readonly #dispatcher: Dispatcher;
  readonly #acknowledger: Acknowledger | undefined;
  #resolveReadiness!: (connected: boolean) => void;
  readonly #readiness = new Promise<boolean>((resolve) => (this.#resolveReadiness = resolve));
  #consumerEpoch = 0;
  #failure: { error: unknown } | undefined;

  constructor(source: ConsumerSource, handler: EventHandler, options: ConsumerOptions) {
    const { afterOffset, concurrency = 1, ackIntervalMs = 1000, idleTimeoutMs } = options;
    requireIntegers(0, { afterOffset });
    requireIntegers(1, { concurrency, ackIntervalMs, idleTimeoutMs });
    const { signal } = this.#stopController;
    const sink: StreamSink = {
      getResumeOffset: () => this.processedOffset,
      onEvents: (events) => this.#dispatcher.addEvents(events),
      onConnected: (connection) => {
        this.#consumerEpoch = connection.consumerEpoch;
        this.#resolveReadiness(true);
        this.#callListener(options.onConnected, connection);
      },
      onDisconnected: (error) => this.#callListener(this.#onRetry, error),
    };
    this.#onRetry = options.onRetry ?? ((error) => console.warn(`A callswitch consumer is retrying: ${error.message}`));
    this.#stream = new ResumingStream(source, sink, idleTimeoutMs, afterOffset);
    this.#dispatcher =
      concurrency === 1
        ? new SerialDispatcher(handler, signal, this.#stopWithFailure)
        : new ParallelDispatcher(handler, signal, this.#stopWithFailure, concurrency);
    this.#acknowledger = source.sendAcknowledgment && new Acknowledger(source.sendAcknowledgment);
    this.#done = this.#consumeStream(ackIntervalMs).finally(() => source.onStopped?.());
    // An unhandled rejection would end a Node.js process.
    this.#done.catch((error: unknown) => {
      if (!this.#isDoneObserved) console.error("A callswitch consumer has stopped:", error);
    });
  }

  /**
   * Resolves after `stop`. Rejects with the handler's exception, or with a `CallswitchError` such as
   * `consumer_superseded` or `cursor_expired`. Either way, no handler is still running. If the application has not read
   * this property by then, the error is logged.
   */
  get done(): Promise<void> {
    this.#isDoneObserved = true;
    return this.#done;
  }

  /** An offset through which every matching event is handled. Without `afterOffset`, undefined until connected. */
  get processedOffset(): number | undefined {
    const pendingOffset = this.#dispatcher.firstPendingOffset;
    return pendingOffset === undefined ? this.#stream.receivedOffset : pendingOffset - 1;
  }

  /** Resolves once the first connection has fixed the starting offset. Rejects if the consumer ends before that. */
  async waitUntilReady(): Promise<void> {
    if (await this.#readiness) return;
    await this.done;
    throw new CallswitchError("aborted", "refused", "The consumer was stopped before it connected");
  }

  /** Lets running handlers finish, acknowledges their events and returns `done`, which a handler must not await. */
  stop(): Promise<void> {
    this.#stopController.abort();
    return this.#done;
  }

  readonly #stopWithFailure = (error: unknown): void => {
    this.#failure ??= { error };
    this.#stopController.abort();
  };

  async #consumeStream(ackIntervalMs: number): Promise<void> {
    await Promise.all([
      this.#stream.readEvents(this.#stopController.signal).catch(this.#stopWithFailure),
      this.#acknowledger && this.#acknowledgePeriodically(ackIntervalMs),
    ]);
    this.#resolveReadiness(false);
    await this.#dispatcher.waitForHandlers();
    // An epoch stays valid after a disconnect, so the last acknowledgment needs no stream.
    await this.#saveProgress().catch(this.#stopWithFailure);
    if (this.#failure) throw this.#failure.error;
  }

  async #acknowledgePeriodically(intervalMs: number): Promise<void> {
    const { signal } = this.#stopController;
    while (!signal.aborted) {
      await waitForDelay(intervalMs, signal);
      // A cursor that passed the after_offset of a connecting stream would cause cursor_conflict.
      const { connection } = this.#stream;
      if (!connection) continue;
      await this.#saveProgress(signal).catch((error: CallswitchError) => {
        // This consumer's own next connection also supersedes the acknowledgment's epoch.
        if (signal.aborted || connection !== this.#stream.connection) return;
        if (this.#stream.isTemporary(error)) this.#callListener(this.#onRetry, error);
        else this.#stopWithFailure(error);
      });
    }
  }

  async #saveProgress(signal?: AbortSignal): Promise<void> {
    const { processedOffset } = this;
    if (this.#consumerEpoch === 0 || processedOffset === undefined) return;
    const handledSequences = this.#dispatcher.getHandledSequences();
    const progress = { consumerEpoch: this.#consumerEpoch, processedOffset, handledSequences };
    await this.#acknowledger?.saveProgress(progress, signal);
  }

  #callListener<T>(listener: ((argument: T) => unknown) | undefined, argument: T): void {
    try {
      Promise.resolve(listener?.(argument)).catch(this.#stopWithFailure);
    } catch (error) {
      this.#stopWithFailure(error);
    }
  }
}

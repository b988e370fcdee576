import { CallswitchError, requireIntegers } from "../errors.js";
import { waitForDelay } from "../transport/timers.js";
import { Acknowledger, type AcknowledgmentSender } from "./acknowledger.js";
import type { Dispatcher, DispatcherFactory } from "./dispatcher.js";
import { RetryCancellation } from "./failure-policy.js";
import { HandlerLease } from "./handler-lease.js";
import type { BatchOptions, PartitionContext } from "./options.js";
import {
  type Assignment,
  type Connection,
  ResumingStream,
  type StreamSink,
  type StreamSource,
} from "./resuming-stream.js";

/** A shared partition goes to another instance after five of these intervals without an acknowledgment. */
const KEEPALIVE_INTERVAL_MS = 1000;
/** How often progress is checked while an acknowledgment is requested, because handlers do not report each event. */
const PROGRESS_POLL_MS = 5;
/** How long a stop waits for manual acknowledgments. */
const MANUAL_ACK_TIMEOUT_MS = 2000;
/** How long a stop waits for the epoch of a connection that is opening. */
const STOP_RECONNECT_TIMEOUT_MS = 10_000;
/** Only a stop acknowledges more events than this by call, because a gateway pauses the stream at four times as many. */
const MAX_ACKED_AHEAD_COUNT = 8192;

/** Consumes one stream, or one partition until it is released. */
export class StreamConsumer implements PartitionContext {
  /** Resolves after `stop` or a release of the partition. */
  readonly done: Promise<void>;
  /** The code of the gateway's error that ended the stream. A handler's exception has none. */
  fatalErrorCode: string | undefined;
  /** Whether the only failure is that of the acknowledgment of handled events at the stop. */
  hasFailedLastAck = false;
  readonly #stopController = new AbortController();
  readonly #lease = new HandlerLease(this.#stopController.signal);
  readonly #closeController = new AbortController();
  #ackDelayController = new AbortController();
  #keepaliveDelayController = new AbortController();
  readonly #stream: ResumingStream;
  readonly #dispatcher: Dispatcher;
  readonly #sendAcknowledgment: AcknowledgmentSender | undefined;
  #dispatching = Promise.resolve();
  /** Every matching event up to here was passed to the dispatcher. */
  #dispatchedOffset: number | undefined;
  #lastEventOffset = 0;
  #isAssigned = false;
  #hasStreamFailed = false;
  #consumerEpoch = 0;
  /** When the stream connected or last sent an acknowledgment. */
  #lastRequestTimeMs = 0;
  /** When it last acknowledged every call that is ahead of the cursor. */
  #lastCallsAckTimeMs = performance.now();
  #manualAckOffset = 0;
  #requestedOffset = 0;
  /** The lowest requested offset for which `onAckRequested` was not called. */
  #unreportedRequestOffset: number | undefined;
  #failure: { error: unknown } | undefined;

  /** @param onReady called once the stream has started, or waits as a standby */
  constructor(
    source: StreamSource & { sendAcknowledgment?: AcknowledgmentSender },
    private readonly assignment: Assignment,
    createDispatcher: DispatcherFactory,
    private readonly options: BatchOptions,
    onReady: () => void,
  ) {
    const { sendAcknowledgment } = source;
    this.#sendAcknowledgment =
      sendAcknowledgment &&
      (async (acknowledgment, requestOptions) => {
        const { connection } = this.#stream;
        const sendTimeMs = (this.#lastRequestTimeMs = performance.now());
        this.#lease.limitFrom(sendTimeMs);
        const unmatchedCount =
          "offset" in acknowledgment && this.#stream.unmatchedRange.countEventsThrough(acknowledgment.offset);
        const state = await sendAcknowledgment(
          {
            ...acknowledgment,
            partition: assignment.partition,
            ...(unmatchedCount && { unmatched_event_count: unmatchedCount }),
          },
          requestOptions,
        );
        if (connection && connection === this.#stream.connection) this.#renewLease(sendTimeMs);
        return state;
      });
    this.#dispatchedOffset = options.afterOffset;
    this.#dispatcher = createDispatcher(this, this.#lease, {
      onFailure: this.#stopWithFailure,
      onProgress: this.#handleProgress,
    });
    this.#stream = new ResumingStream(
      source,
      assignment,
      this.#createSink(onReady),
      options.idleTimeoutMs,
      options.afterOffset,
    );
    this.done = this.#consumeStream();
  }

  get partition(): number {
    return this.assignment.partition ?? 0;
  }

  get processedOffset(): number | undefined {
    const pendingOffset = this.#dispatcher.firstPendingOffset;
    return pendingOffset === undefined ? this.#dispatchedOffset : pendingOffset - 1;
  }

  readonly acknowledge = (offset: number): void => {
    requireIntegers(0, { offset });
    this.#manualAckOffset = Math.max(this.#manualAckOffset, Math.min(offset, this.#dispatchedOffset ?? 0));
    this.#handleProgress();
  };

  stop(): void {
    const drains = this.#sendAcknowledgment && !this.#failure;
    this.#lease.drainOffset = (drains && this.#dispatcher.findDrainOffset?.()) || 0;
    this.#stopController.abort();
    this.#ackDelayController.abort();
    // A partition stays connected until its last acknowledgment, so that its next consumer repeats nothing.
    if (!this.#sendAcknowledgment || this.#consumerEpoch === 0) this.#closeStream();
  }

  #closeStream(): void {
    this.#closeController.abort();
    this.#keepaliveDelayController.abort();
  }

  /** The offset through which the application has finished every event. */
  get #finishedOffset(): number {
    const processedOffset = this.processedOffset ?? 0;
    return this.#awaitsManualAck ? Math.min(processedOffset, this.#manualAckOffset) : processedOffset;
  }

  get #awaitsManualAck(): boolean {
    return this.options.manualAck === true && this.#manualAckOffset < (this.#dispatcher.lastHandledOffset ?? 0);
  }

  #createSink(onReady: () => void): StreamSink {
    const { loadOffset } = this.options;
    return {
      loadOffset:
        loadOffset &&
        (async ({ consumerEpoch, afterOffset }) => {
          this.#consumerEpoch = consumerEpoch;
          try {
            const offset = await loadOffset(this.partition, afterOffset);
            requireIntegers(0, { "The result of loadOffset": offset ?? NaN });
            return offset;
          } catch (error) {
            this.#stopWithFailure(error);
            return afterOffset;
          }
        }),
      onEvents: async (events) => {
        if (this.#stopController.signal.aborted)
          return waitForDelay(KEEPALIVE_INTERVAL_MS, this.#closeController.signal);
        this.#dispatchedOffset = this.#stream.receivedOffset;
        this.#lastEventOffset = events.at(-1)?.offset ?? this.#lastEventOffset;
        await (this.#dispatching = this.#dispatcher.addEvents(events));
        this.#handleProgress();
      },
      acknowledges: this.#sendAcknowledgment !== undefined,
      onStandby: onReady,
      onConnectionEnded: () => {
        if (this.#sendAcknowledgment) this.#lease.revoke();
      },
      onConnected: (connection, requestTimeMs) => {
        this.#lastRequestTimeMs = performance.now();
        this.#renewLease(requestTimeMs);
        // The request of a standby that has waited is too old for a lease.
        this.#keepaliveDelayController.abort();
        this.#handleConnection(connection);
        onReady();
      },
      onBarriers: this.#dispatcher.setBarriers?.bind(this.#dispatcher),
      onAckRequested: (offset, callIds) => {
        this.#requestedOffset = Math.max(this.#requestedOffset, offset);
        this.#unreportedRequestOffset ??= offset;
        this.#dispatcher.onAckRequested?.(offset, callIds);
        this.#handleProgress();
      },
      onReleaseRequested: () => this.stop(),
      onDisconnected: (error) => this.#reportRetry(error),
    };
  }

  #handleConnection(connection: Connection): void {
    this.#consumerEpoch = connection.consumerEpoch;
    this.#dispatchedOffset ??= this.#stream.receivedOffset;
    if (this.#stopController.signal.aborted) return;
    if (!this.#isAssigned) this.#callListener(this.options.onAssigned, this);
    this.#isAssigned = true;
    this.#callListener(this.options.onConnected, connection);
  }

  /** A consumer that is not shared has no session timeout, so its lease ends only while an acknowledgment is unconfirmed. */
  #renewLease(sendTimeMs: number): void {
    this.#lease.renewFrom(this.assignment.isShared ? sendTimeMs : Infinity);
  }

  readonly #handleProgress = (): void => {
    if (this.#requestedOffset > 0) this.#ackDelayController.abort();
  };

  readonly #stopWithFailure = (error: unknown): void => {
    if (!(error instanceof RetryCancellation)) this.#failure ??= { error };
    this.stop();
  };

  readonly #stopWithGatewayError = (error: unknown): void => {
    if (!this.#failure && error instanceof CallswitchError) this.fatalErrorCode = error.code;
    this.#stopWithFailure(error);
  };

  async #consumeStream(): Promise<void> {
    const send = this.#sendAcknowledgment;
    const acknowledger = send && new Acknowledger(send);
    const reading = Promise.all([
      this.#stream.readEvents(this.#closeController.signal).catch((error: unknown) => {
        this.#hasStreamFailed = true;
        // Once the consumer is stopping, only its last acknowledgment can fail it.
        if (!this.#stopController.signal.aborted) this.#stopWithGatewayError(error);
      }),
      send && this.#sendKeepalives(send),
    ]);
    await (acknowledger ? this.#acknowledgeUntilStopped(acknowledger) : reading);
    await this.#dispatching;
    await this.#dispatcher.waitForHandlers();
    if (!this.#failure && this.#awaitsManualAck) await this.#waitForManualAck();
    if (acknowledger) {
      await this.#saveLastProgress(acknowledger).catch((error: unknown) => {
        const hasUnsavedEvents =
          Math.min(this.#finishedOffset, this.#lastEventOffset) > acknowledger.savedOffset ||
          this.#dispatcher.getHandledSequences().size > 0;
        this.hasFailedLastAck = !this.#failure && hasUnsavedEvents;
        this.#stopWithGatewayError(error);
      });
    }
    this.#closeStream();
    await reading;
    if (this.#isAssigned) await this.options.onReleased?.(this);
    if (this.#failure) throw this.#failure.error;
  }

  /** An epoch stays valid after a disconnect, but this consumer's own next connection replaces it before `ready` arrives. */
  async #saveLastProgress(acknowledger: Acknowledger): Promise<void> {
    const deadlineMs = performance.now() + STOP_RECONNECT_TIMEOUT_MS;
    const canWait = () => !this.#hasStreamFailed && performance.now() < deadlineMs;
    for (;;) {
      const consumerEpoch = this.#consumerEpoch;
      try {
        return await this.#saveProgress(acknowledger);
      } catch (error) {
        if (!(error instanceof CallswitchError && error.code === "consumer_superseded" && canWait())) throw error;
        while (consumerEpoch === this.#consumerEpoch && !this.#stream.connection && canWait()) {
          await waitForDelay(PROGRESS_POLL_MS, this.#closeController.signal);
        }
        if (consumerEpoch === this.#consumerEpoch) throw error;
      }
    }
  }

  async #waitForManualAck(): Promise<void> {
    this.#callListener(this.options.onAckRequested, this);
    const timeout = AbortSignal.timeout(MANUAL_ACK_TIMEOUT_MS);
    while (this.#awaitsManualAck && !timeout.aborted) await waitForDelay(PROGRESS_POLL_MS, timeout);
  }

  async #acknowledgeUntilStopped(acknowledger: Acknowledger): Promise<void> {
    const { signal } = this.#stopController;
    const { ackIntervalMs = 1000 } = this.options;
    let delayMs = ackIntervalMs;
    while (!signal.aborted) {
      if (delayMs > 0) await waitForDelay(delayMs, (this.#ackDelayController = new AbortController()).signal);
      if (signal.aborted) return;
      this.#reportAckRequest();
      const isSaved = await this.#sendWhileConnected(() => this.#saveProgress(acknowledger, signal), signal);
      if (acknowledger.savedOffset >= this.#requestedOffset) this.#requestedOffset = 0;
      const isDue = isSaved && this.#finishedOffset > acknowledger.savedOffset;
      delayMs = this.#requestedOffset === 0 ? ackIntervalMs : isDue ? 0 : PROGRESS_POLL_MS;
    }
  }

  #reportAckRequest(): void {
    const processedOffset = this.processedOffset ?? 0;
    if (processedOffset < (this.#unreportedRequestOffset ?? Infinity)) return;
    this.#unreportedRequestOffset = this.#requestedOffset > processedOffset ? this.#requestedOffset : undefined;
    this.#callListener(this.options.onAckRequested, this);
  }

  /** The response also has a release request, which on the stream can wait behind a slow handler's backlog. */
  async #sendKeepalives(send: AcknowledgmentSender): Promise<void> {
    const { isShared } = this.assignment;
    const { signal } = isShared ? this.#closeController : this.#stopController;
    while (!signal.aborted) {
      this.#keepaliveDelayController = new AbortController();
      if (isShared || this.#needsEpochCheck) {
        await this.#sendWhileConnected(async () => {
          const state = await send({ consumer_epoch: this.#consumerEpoch, offset: 0 }, { signal });
          // A standby may take a partition with no recorded connection at any time.
          if (isShared && (state.release_requested || state.connected === false)) this.stop();
        }, signal);
      }
      await waitForDelay(KEEPALIVE_INTERVAL_MS, this.#keepaliveDelayController.signal);
    }
  }

  /** A `superseded` message waits behind the backlog, so only a refused request reveals a successor. */
  get #needsEpochCheck(): boolean {
    return (
      this.#dispatcher.firstPendingOffset !== undefined &&
      performance.now() - this.#lastRequestTimeMs >= KEEPALIVE_INTERVAL_MS
    );
  }

  /** Returns whether `send` succeeded. */
  async #sendWhileConnected(send: () => Promise<void>, signal: AbortSignal): Promise<boolean> {
    const { connection } = this.#stream;
    if (!connection && !this.#stream.hasRetainedConnection) return false;
    try {
      await send();
      return true;
    } catch (error) {
      // This consumer's own next connection also supersedes the acknowledgment's epoch.
      if (signal.aborted || !connection || connection !== this.#stream.connection) return false;
      if (error instanceof CallswitchError && this.#stream.isTemporary(error)) this.#reportRetry(error);
      else this.#stopWithGatewayError(error);
      return false;
    }
  }

  async #saveProgress(acknowledger: Acknowledger, signal?: AbortSignal): Promise<void> {
    if (this.#consumerEpoch === 0) return;
    const progress = {
      consumerEpoch: this.#consumerEpoch,
      processedOffset: this.#finishedOffset,
      handledSequences: this.#selectSequences(),
    };
    await acknowledger.saveProgress(progress, signal);
  }

  /** An acknowledgment by call costs the gateway a search for each, so between two intervals it has only the calls that are awaited. */
  #selectSequences(): Map<string, number> {
    const { ackIntervalMs = 1000 } = this.options;
    const isDue = this.#requestedOffset === 0 || performance.now() - this.#lastCallsAckTimeMs >= ackIntervalMs;
    if (this.#lease.isStopped || (isDue && (this.#dispatcher.handledAheadCount ?? 0) <= MAX_ACKED_AHEAD_COUNT)) {
      this.#lastCallsAckTimeMs = performance.now();
      return this.#dispatcher.getHandledSequences();
    }
    return this.#dispatcher.getAwaitedSequences?.() ?? new Map<string, number>();
  }

  #reportRetry(error: CallswitchError): void {
    if (this.options.onRetry) this.#callListener(this.options.onRetry, error);
    else console.warn(`A callswitch consumer is retrying: ${error.message}`);
  }

  #callListener<T>(listener: ((argument: T) => unknown) | undefined, argument: T): void {
    try {
      Promise.resolve(listener?.(argument)).catch(this.#stopWithFailure);
    } catch (error) {
      this.#stopWithFailure(error);
    }
  }
}

import type { CallEvent } from "../generated/schemas.js";
import type { Dispatcher, DispatcherListener } from "./dispatcher.js";
import type { HandlerLease } from "./handler-lease.js";

/** Handles one batch at a time, in offset order. The next batch fills while a handler runs. */
export class BatchDispatcher implements Dispatcher {
  lastHandledOffset = 0;
  /** Includes the running batch. */
  readonly #pending: CallEvent[] = [];
  #flushOffset = 0;
  #flushTimer: ReturnType<typeof setTimeout> | undefined;
  #running: Promise<void> | undefined;

  constructor(
    private readonly handler: (events: CallEvent[]) => unknown,
    private readonly lease: HandlerLease,
    private readonly listener: DispatcherListener,
    private readonly maxSize = 500,
    private readonly maxDelayMs = 0,
  ) {}

  get firstPendingOffset(): number | undefined {
    return this.#pending[0]?.offset;
  }

  async addEvents(events: CallEvent[]): Promise<void> {
    for (const event of events) this.#pending.push(event);
    this.#startBatch();
    while (this.#running && this.#pending.length >= 2 * this.maxSize) await this.#running;
  }

  onAckRequested(throughOffset: number): void {
    this.#flushThrough(throughOffset);
  }

  #flushThrough(offset: number): void {
    this.#flushOffset = Math.max(this.#flushOffset, offset);
    this.#startBatch();
  }

  getHandledSequences(): Map<string, number> {
    return new Map();
  }

  async waitForHandlers(): Promise<void> {
    clearTimeout(this.#flushTimer);
    await this.#running;
  }

  #startBatch(): void {
    const [first] = this.#pending;
    if (!first || this.#running || this.lease.isStopped) return;
    if (this.maxDelayMs > 0 && this.#pending.length < this.maxSize && first.offset > this.#flushOffset) {
      this.#flushTimer ??= setTimeout(() => this.#flushThrough(first.offset), this.maxDelayMs);
      return;
    }
    clearTimeout(this.#flushTimer);
    this.#flushTimer = undefined;
    this.#running = this.#handleBatch()
      .catch(this.listener.onFailure)
      .then(() => {
        this.#running = undefined;
        this.listener.onProgress();
        this.#startBatch();
      });
  }

  async #handleBatch(): Promise<void> {
    while (!this.lease.tryStartHandler()) {
      if (this.lease.isStopped) return;
      await this.lease.waitForRetry();
    }
    const size = Math.min(this.#pending.length, this.maxSize);
    await this.handler(this.#pending.slice(0, size));
    this.lastHandledOffset = this.#pending.splice(0, size).at(-1)!.offset;
  }
}

import { tryUseTimeSlice, waitForTimeSlice } from "./time-slices.js";

/** Below the 5 s without an acknowledgment after which a shared partition goes to another instance. */
const LEASE_MS = 4500;

/** The time during which a consumer may start handlers, because it knows that it holds its partition. */
export class HandlerLease {
  /** The events up to this offset may start after the stop too, while the lease lasts. */
  drainOffset = 0;
  #deadlineMs = Infinity;
  readonly #renewalWaiters: (() => void)[] = [];

  constructor(readonly stopSignal: AbortSignal) {
    stopSignal.addEventListener("abort", () => this.#notifyWaiters());
  }

  get isStopped(): boolean {
    return this.stopSignal.aborted;
  }

  isStoppedAt(offset: number): boolean {
    return this.isStopped && (offset > this.drainOffset || performance.now() >= this.#deadlineMs);
  }

  /** Returns whether a handler may start now. Otherwise, unless `isStoppedAt(offset)`, call `waitForRetry` and try again. */
  tryStartHandler(offset = Infinity): boolean {
    return !this.isStoppedAt(offset) && performance.now() < this.#deadlineMs && tryUseTimeSlice();
  }

  waitForRetry(): Promise<void> {
    if (performance.now() < this.#deadlineMs) return waitForTimeSlice();
    if (this.isStopped) return Promise.resolve();
    return new Promise((resolve) => this.#renewalWaiters.push(resolve));
  }

  /** Records that the cluster has confirmed a request that was sent at `sendTimeMs`. With Infinity, the lease has no end. */
  renewFrom(sendTimeMs: number): void {
    this.#deadlineMs = Math.max(this.#deadlineMs, sendTimeMs + LEASE_MS);
    this.#notifyWaiters();
  }

  /** Makes the lease end unless the request that was sent at `sendTimeMs` is confirmed. */
  limitFrom(sendTimeMs: number): void {
    this.#deadlineMs = Math.min(this.#deadlineMs, sendTimeMs + LEASE_MS);
  }

  revoke(): void {
    this.#deadlineMs = -Infinity;
  }

  #notifyWaiters(): void {
    this.#renewalWaiters.splice(0).forEach((resolve) => resolve());
  }
}

import { tryUseTimeSlice, waitForTimeSlice } from "./time-slices.js";

/** Below the 5 s without an acknowledgment after which a shared partition goes to another instance. */
const LEASE_MS = 4500;

/** The time during which a consumer may start handlers, because it knows that it holds its partition. */
export class HandlerLease {
  #deadlineMs = Infinity;
  readonly #renewalWaiters: (() => void)[] = [];

  constructor(private readonly stopSignal: AbortSignal) {
    stopSignal.addEventListener("abort", () => this.#notifyWaiters());
  }

  get isStopped(): boolean {
    return this.stopSignal.aborted;
  }

  /** Returns whether a handler may start now. Otherwise, unless `isStopped`, call `waitForRetry` and try again. */
  tryStartHandler(): boolean {
    return !this.isStopped && performance.now() < this.#deadlineMs && tryUseTimeSlice();
  }

  waitForRetry(): Promise<void> {
    if (this.isStopped) return Promise.resolve();
    if (performance.now() < this.#deadlineMs) return waitForTimeSlice();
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

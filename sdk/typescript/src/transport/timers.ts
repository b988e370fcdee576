/** After a blocked event loop, timers run before input is read. A timeout waits this much longer for such input. */
const INPUT_POLL_MS = 5;
const WAIT_POLL_MS = 100;

/** Returns an exponential delay with jitter, which spreads the clients of a failed node over time. */
export function getBackoffMs(failureCount: number, maxDelayMs: number): number {
  return Math.min(maxDelayMs, 10 * 2 ** failureCount) * (0.5 + Math.random() / 2);
}

/** Resolves after `delayMs`, or as soon as `signal` aborts. */
export function waitForDelay(delayMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(finishWait, signal.aborted ? 0 : delayMs);
    signal.addEventListener("abort", finishWait);
    function finishWait() {
      clearTimeout(timer);
      signal.removeEventListener("abort", finishWait);
      resolve();
    }
  });
}

/** Aborts one attempt when its parent aborts or an operation times out. */
export class AttemptController {
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal;
  readonly #forwardAbort = () => this.#controller.abort(this.#parent.reason);
  readonly signal = this.#controller.signal;

  // AbortSignal.any is not used because, in Node.js 20, a long-lived parent retains every signal derived from it.
  constructor(parent: AbortSignal) {
    this.#parent = parent;
    parent.addEventListener("abort", this.#forwardAbort);
    if (parent.aborted) this.#forwardAbort();
  }

  /** Settles like `operation`, or rejects once `signal` aborts, which it does after `timeoutMs` unless `shouldWait` returns true. */
  runWithTimeout<T>(timeoutMs: number, operation: () => Promise<T>, shouldWait?: () => boolean): Promise<T> {
    const abortAttempt = () =>
      this.#controller.abort(new DOMException(`No response in ${Math.round(timeoutMs)} ms`, "TimeoutError"));
    const handleTimeout = () => {
      timer = shouldWait?.() ? setTimeout(handleTimeout, WAIT_POLL_MS) : setTimeout(abortAttempt, INPUT_POLL_MS);
    };
    let timer = setTimeout(handleTimeout, timeoutMs);
    let handleAbort: () => void;
    return new Promise<T>((resolve, reject) => {
      handleAbort = () => reject(this.signal.reason as Error);
      this.signal.throwIfAborted();
      this.signal.addEventListener("abort", handleAbort);
      operation().then(resolve, reject);
    }).finally(() => {
      clearTimeout(timer);
      this.signal.removeEventListener("abort", handleAbort);
    });
  }

  detachFromParent(): void {
    this.#parent.removeEventListener("abort", this.#forwardAbort);
  }

  close(): void {
    this.detachFromParent();
    this.#controller.abort();
  }
}

import { CallswitchError } from "../errors.js";
import type { CallEvent } from "../generated/schemas.js";
import { waitForDelay } from "../transport/timers.js";
import type { HandlerLease } from "./handler-lease.js";
import type { FailureOptions, PartitionContext } from "./options.js";

const MAX_DELAY_DOUBLINGS = 5;

/** Leaves an event unhandled without failing its consumer, which has stopped between two attempts. */
export class RetryCancellation extends Error {}

type Call = (signal?: AbortSignal) => unknown;

/** Returns whether `options` change anything about a handler call. */
export function hasFailurePolicy({ handlerTimeoutMs, maxAttempts = 1, onDeadLetter }: FailureOptions): boolean {
  return handlerTimeoutMs !== undefined || maxAttempts > 1 || onDeadLetter !== undefined;
}

/** Applies the timeout, the retries and the dead letter handler of `options` to the handler calls of one stream. */
export class FailurePolicy {
  constructor(
    private readonly options: FailureOptions,
    private readonly context: PartitionContext,
    private readonly lease: HandlerLease,
  ) {}

  /** Resolves once `call` has succeeded, or `onDeadLetter` has taken `events`. */
  async runHandler(events: CallEvent[], call: Call): Promise<void> {
    const { maxAttempts = 1, retryDelayMs = 1000, onDeadLetter } = this.options;
    const { offset } = events[0]!;
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await this.#callWithTimeout(offset, call);
      } catch (error) {
        if (attemptCount < maxAttempts) {
          const delayMs = retryDelayMs * 2 ** Math.min(attemptCount - 1, MAX_DELAY_DOUBLINGS);
          console.warn(`A callswitch consumer retries offset ${offset} in ${delayMs} ms: ${String(error)}`);
          await waitForDelay(delayMs, this.lease.stopSignal);
          await this.#waitForLease();
        } else if (onDeadLetter) {
          await this.#waitForLease();
          console.warn(`A callswitch consumer passes offset ${offset} to onDeadLetter: ${String(error)}`);
          return this.#callWithTimeout(offset, () => onDeadLetter(events, error, this.context));
        } else {
          throw error;
        }
      }
    }
  }

  async #waitForLease(): Promise<void> {
    while (!this.lease.tryStartHandler()) {
      if (this.lease.isStopped) throw new RetryCancellation();
      await this.lease.waitForRetry();
    }
  }

  /** A handler may ignore its signal, so a timeout abandons the call instead of waiting for it. */
  async #callWithTimeout(offset: number, call: Call): Promise<void> {
    const { handlerTimeoutMs } = this.options;
    if (handlerTimeoutMs === undefined) return void (await call());
    const controller = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeout = new Promise<never>((_resolve, reject) => {
      timer = setTimeout(() => {
        const detail = `The handler of offset ${offset} did not finish in ${handlerTimeoutMs} ms`;
        const error = new CallswitchError("handler_timeout", "unknown", detail);
        reject(error);
        controller.abort(error);
      }, handlerTimeoutMs);
    });
    try {
      await Promise.race([call(controller.signal), timeout]);
    } finally {
      clearTimeout(timer);
    }
  }
}

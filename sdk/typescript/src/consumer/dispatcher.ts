import type { CallEvent } from "../generated/schemas.js";

/** Processes one event, and may return a promise. An exception or a rejection stops the consumer before that event. */
export type EventHandler = (event: CallEvent) => unknown;

/** Runs a handler on events. It starts no handler once its consumer is stopping. */
export interface Dispatcher {
  /** The lowest offset that was added and is not handled. */
  readonly firstPendingOffset: number | undefined;
  /** Adds events in offset order, and resolves when the dispatcher can take more. */
  addEvents(events: CallEvent[]): Promise<void>;
  /** Returns each call's last handled sequence, for the handled events above `firstPendingOffset`. */
  getHandledSequences(): Map<string, number>;
  /** Resolves when no handler is running. Call it only after `addEvents` has resolved. */
  waitForHandlers(): Promise<void>;
}

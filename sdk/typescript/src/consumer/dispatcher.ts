import type { CallEvent } from "../generated/schemas.js";
import type { HandlerLease } from "./handler-lease.js";
import type { PartitionContext } from "./options.js";

export type DispatcherFactory = (
  context: PartitionContext,
  lease: HandlerLease,
  listener: DispatcherListener,
) => Dispatcher;

export interface DispatcherListener {
  onFailure: (error: unknown) => void;
  /** Reports handlers that have succeeded after `addEvents` resolved. */
  onProgress: () => void;
}

/** Runs a handler on events. It starts a handler only if its lease allows it. */
export interface Dispatcher {
  /** The lowest offset that was added and is not handled. */
  readonly firstPendingOffset: number | undefined;
  /** The offset of the last handled event, if the dispatcher supports manual acknowledgment. */
  readonly lastHandledOffset?: number;
  /** The number of handled events after `firstPendingOffset`, if there can be any. */
  readonly handledAheadCount?: number;
  /** Returns the offset through which a stop should still handle events, because too many later ones are handled to acknowledge them by call. */
  findDrainOffset?(): number;
  /** Adds events in offset order, and resolves when the dispatcher can take more. */
  addEvents(events: CallEvent[]): Promise<void>;
  /** Reports that another partition waits for events up to `throughOffset`, among them the last ones of `callIds`. */
  onAckRequested?(throughOffset: number, callIds: string[]): void;
  /** Replaces the calls whose events must not start. The list says nothing about the events after `completeOffset` that wait already. */
  setBarriers?(callIds: Set<string>, completeOffset: number): void;
  /** Returns the part of `getHandledSequences` for which other partitions wait. */
  getAwaitedSequences?(): Map<string, number>;
  /** Returns each call's last handled sequence, for the handled events above `firstPendingOffset`. */
  getHandledSequences(): Map<string, number>;
  /** Resolves when no handler is running. Call it only after `addEvents` has resolved. */
  waitForHandlers(): Promise<void>;
}

import { type CallswitchError, requireIntegers } from "../errors.js";
import type { CallEvent } from "../generated/schemas.js";
import type { Connection } from "./resuming-stream.js";

/** 12 hours. A timer of more than 2 ** 31 ms fires at once, and `retryDelayMs` grows 32 times. */
const MAX_DELAY_MS = 43_200_000;

/** One period in which a consumer holds a partition. A stream with no partitions has the partition 0. */
export interface PartitionContext {
  readonly partition: number;
  /** An offset through which the handler has succeeded for every matching event of the partition. Undefined until it starts. */
  readonly processedOffset: number | undefined;
  /** With `manualAck`, marks the partition's events up to `offset` as finished. It has no effect once the partition is released. */
  acknowledge(offset: number): void;
}

/**
 * Processes one event, and may return a promise. By default, an exception or a rejection stops the consumer before that event.
 * With `handlerTimeoutMs`, `signal` aborts at the timeout.
 */
export type EventHandler = (event: CallEvent, signal?: AbortSignal) => unknown;

/** Processes consecutive events of one partition. By default, an exception or a rejection stops the consumer before the first. */
export type BatchHandler = (events: CallEvent[], context: PartitionContext, signal?: AbortSignal) => unknown;

/** What follows a handler call that fails. */
export interface FailureOptions {
  /** Fails a handler call that takes longer with `handler_timeout`, and no longer waits for it. The default is no timeout. */
  handlerTimeoutMs?: number;
  /** How often a failing handler is called in all. The default is 1. */
  maxAttempts?: number;
  /** The wait before the second attempt, which doubles up to 32 times that. The default is 1,000. */
  retryDelayMs?: number;
  /** Takes an event or a batch whose last attempt has failed, which then counts as handled. Without it, or if it fails, the consumer stops. */
  onDeadLetter?: (events: CallEvent[], error: unknown, context: PartitionContext) => unknown;
}

export interface ConsumerOptions extends FailureOptions {
  /** Start after this offset. The default is a subscription's cursor, or else the newest offset. */
  afterOffset?: number;
  /** The number of handlers that may run at once, on causally unrelated events. The default, 1, keeps offset order. */
  concurrency?: number;
  /** The time between acknowledgments. The default is 1,000. */
  ackIntervalMs?: number;
  /** The time without data after which the consumer changes gateways. A gateway sends a heartbeat each second. The default is 5,000, or 1,200 with one URL. */
  idleTimeoutMs?: number;
  /** `zstd` saves bandwidth, but is off by default because it costs CPU (journal/decisions/typescript-sdk.md). Use it on a slow link. */
  compression?: "none" | "zstd";
  /** Called for each connection. If this or `onRetry` throws or rejects, the consumer stops with that error. */
  onConnected?: (connection: Connection) => unknown;
  /** Called for each failed connection or acknowledgment that the consumer will retry. The default logs a warning. */
  onRetry?: (error: CallswitchError) => unknown;
}

export interface SubscriptionOptions extends ConsumerOptions {
  /** Wait while another instance holds the subscription, instead of superseding it. A consumer of several partitions always does. */
  standby?: boolean;
  /** Consume only this partition. The default is an even share of all partitions. */
  partition?: number;
  /** Called whenever the consumer has taken a partition. Returns the offset to start after: the stored one, or else `cursor`. */
  loadOffset?: (partition: number, cursor: number) => number | Promise<number>;
  /** Called when another partition, a release or a stop waits for the acknowledgment of events that the handler has received. */
  onAckRequested?: (context: PartitionContext) => unknown;
  /** Called when the consumer has taken a partition, before its first event. */
  onAssigned?: (context: PartitionContext) => unknown;
  /** Called when the consumer no longer holds a partition, and no handler of it is running. */
  onReleased?: (context: PartitionContext) => unknown;
}

export interface BatchOptions extends Omit<SubscriptionOptions, "concurrency"> {
  /** Acknowledge only what the application passes to `PartitionContext.acknowledge`, in the handler or later. */
  manualAck?: boolean;
  /** The most events in one batch. The default is 500. */
  maxBatchSize?: number;
  /** How long an event may wait for a fuller batch, unless another partition waits for it. The default is 0. */
  maxBatchDelayMs?: number;
}

export function validateOptions(options: SubscriptionOptions & BatchOptions): void {
  const { afterOffset, partition, maxBatchDelayMs, concurrency, ackIntervalMs, idleTimeoutMs, maxBatchSize } = options;
  requireIntegers(0, { afterOffset, partition, maxBatchDelayMs });
  requireIntegers(1, { concurrency, ackIntervalMs, idleTimeoutMs, maxBatchSize });
  const { handlerTimeoutMs, maxAttempts, retryDelayMs } = options;
  requireIntegers(1, { handlerTimeoutMs, maxAttempts, retryDelayMs });
  for (const [name, delayMs = 0] of Object.entries({ handlerTimeoutMs, retryDelayMs })) {
    if (delayMs > MAX_DELAY_MS) throw new RangeError(`${name} must be at most ${MAX_DELAY_MS}, not ${delayMs}`);
  }
  if (afterOffset !== undefined && (options.standby || options.loadOffset)) {
    throw new TypeError("afterOffset excludes standby and loadOffset. Return the offset from loadOffset");
  }
}

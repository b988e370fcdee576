import { type CallswitchError, requireIntegers } from "../errors.js";
import type { CallEvent } from "../generated/schemas.js";
import type { Connection } from "./resuming-stream.js";

/** One period in which a consumer holds a partition. A stream with no partitions has the partition 0. */
export interface PartitionContext {
  readonly partition: number;
  /** An offset through which the handler has succeeded for every matching event of the partition. Undefined until it starts. */
  readonly processedOffset: number | undefined;
  /** With `manualAck`, marks the partition's events up to `offset` as finished. It has no effect once the partition is released. */
  acknowledge(offset: number): void;
}

/** Processes one event, and may return a promise. An exception or a rejection stops the consumer before that event. */
export type EventHandler = (event: CallEvent) => unknown;

/** Processes consecutive events of one partition. An exception or a rejection stops the consumer before the first. */
export type BatchHandler = (events: CallEvent[], context: PartitionContext) => unknown;

export interface ConsumerOptions {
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
  if (afterOffset !== undefined && (options.standby || options.loadOffset)) {
    throw new TypeError("afterOffset excludes standby and loadOffset. Return the offset from loadOffset");
  }
}

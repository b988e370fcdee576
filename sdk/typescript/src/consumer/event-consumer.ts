import { v4 as generateUuid } from "uuid";
import { CallswitchError } from "../errors.js";
import type { Subscription } from "../generated/schemas.js";
import type { AcknowledgmentSender } from "./acknowledger.js";
import { BatchDispatcher } from "./batch-dispatcher.js";
import type { DispatcherFactory } from "./dispatcher.js";
import { FailurePolicy, hasFailurePolicy } from "./failure-policy.js";
import {
  type BatchHandler,
  type BatchOptions,
  type ConsumerOptions,
  type EventHandler,
  validateOptions,
} from "./options.js";
import { ParallelDispatcher } from "./parallel-dispatcher.js";
import type { Assignment, StreamSource } from "./resuming-stream.js";
import { SerialDispatcher } from "./serial-dispatcher.js";
import { StreamConsumer } from "./stream-consumer.js";

export interface ConsumerSource extends StreamSource {
  sendAcknowledgment?: AcknowledgmentSender;
  getSubscription?: () => Promise<Subscription>;
  onStopped?(): void;
}

export function createEventDispatchers(handler: EventHandler, options: ConsumerOptions): DispatcherFactory {
  if ("manualAck" in options) throw new TypeError("manualAck requires consumeSubscriptionBatches");
  const { concurrency = 1 } = options;
  return (context, lease, { onFailure }) => {
    const policy = new FailurePolicy(options, context, lease);
    const handleEvent: EventHandler = hasFailurePolicy(options)
      ? (event) => policy.runHandler([event], (signal) => handler(event, signal))
      : handler;
    return concurrency === 1
      ? new SerialDispatcher(handleEvent, lease, onFailure)
      : new ParallelDispatcher(handleEvent, lease, onFailure, concurrency);
  };
}

export function createBatchDispatchers(handler: BatchHandler, options: BatchOptions): DispatcherFactory {
  return (context, lease, listener) => {
    const policy = new FailurePolicy(options, context, lease);
    return new BatchDispatcher(
      (events) => policy.runHandler(events, (signal) => handler(events, context, signal)),
      lease,
      listener,
      options.maxBatchSize,
      options.maxBatchDelayMs,
    );
  };
}

/**
 * A running consumer. It passes each event to its handler once, and resumes on any gateway after a failure. It shares a
 * partitioned subscription with the other consumers of that name.
 */
export class EventConsumer {
  readonly #done: Promise<void>;
  #isDoneObserved = false;
  /** The latest stream of each partition. */
  readonly #streams = new Map<number, StreamConsumer>();
  /** The result of `#consumePartition` for each partition that is shared. */
  readonly #partitionRuns = new Map<number, Promise<void>>();
  #resolveReadiness!: (connected: boolean) => void;
  readonly #readiness = new Promise<boolean>((resolve) => (this.#resolveReadiness = resolve));
  readonly #readyPartitions = new Set<number>();
  #isStopping = false;
  #failure: { error: unknown } | undefined;

  constructor(
    private readonly source: ConsumerSource,
    private readonly createDispatcher: DispatcherFactory,
    private readonly options: BatchOptions,
  ) {
    validateOptions(options);
    const instance = { id: generateUuid(), attemptCount: 0, hasConnected: false };
    this.#done = this.#consumePartition({
      partition: options.partition,
      isShared: options.standby ?? false,
      sharesIfAsked:
        source.getSubscription && !options.standby && (options.partition ?? options.afterOffset) === undefined,
      instance,
    }).then(() => {
      this.#resolveReadiness(false);
      source.onStopped?.();
      if (this.#failure) throw this.#failure.error;
    });
    // An unhandled rejection would end a Node.js process.
    this.#done.catch((error: unknown) => {
      if (!this.#isDoneObserved) console.error("A callswitch consumer has stopped:", error);
    });
  }

  /**
   * Resolves after `stop`. Rejects with the handler's exception, or with a `CallswitchError` such as
   * `consumer_superseded` or `cursor_expired`. Either way, no handler is still running. If the application has not read
   * this property by then, the error is logged.
   */
  get done(): Promise<void> {
    this.#isDoneObserved = true;
    return this.#done;
  }

  /** An offset through which every matching event of the held partitions is handled. Without `afterOffset`, undefined until connected. */
  get processedOffset(): number | undefined {
    const offsets = [...this.#streams.values()].flatMap((stream) => stream.processedOffset ?? []);
    return offsets.length === 0 ? undefined : Math.min(...offsets);
  }

  /** Resolves once each partition has its starting offset or waits as a standby. Rejects if the consumer ends before that. */
  async waitUntilReady(): Promise<void> {
    if (await this.#readiness) return;
    await this.done;
    throw new CallswitchError("aborted", "refused", "The consumer was stopped before it connected");
  }

  /** Lets running handlers finish, acknowledges their events and returns `done`, which a handler must not await. */
  stop(): Promise<void> {
    this.#isStopping = true;
    this.#streams.forEach((stream) => stream.stop());
    return this.#done;
  }

  async #consumePartition(assignment: Assignment): Promise<void> {
    const partition = assignment.partition ?? 0;
    while (!this.#isStopping) {
      try {
        await this.#runStream(assignment);
      } catch (error) {
        const isRemoved = this.#streams.get(partition)?.fatalErrorCode === "partition_not_found";
        if (isRemoved && this.options.partition === undefined) return this.#removePartition(partition);
        this.#failure ??= { error };
        void this.stop();
      }
    }
  }

  /** A change has removed the partition, after all its events were acknowledged. */
  #removePartition(partition: number): void {
    this.#partitionRuns.delete(partition);
    this.#streams.delete(partition);
    this.#readyPartitions.delete(partition);
    if (this.#readyPartitions.size === this.#streams.size) this.#resolveReadiness(true);
  }

  async #runStream(assignment: Assignment): Promise<void> {
    const partition = assignment.partition ?? 0;
    const source =
      assignment.partition === this.options.partition ? this.source : this.#watchPartitionCount(assignment.instance);
    const stream = new StreamConsumer(source, assignment, this.createDispatcher, this.options, () => {
      if (this.#readyPartitions.add(partition).size === this.#streams.size) this.#resolveReadiness(true);
    });
    this.#streams.set(partition, stream);
    try {
      await stream.done;
    } catch (error) {
      if (this.#isStopping && stream.hasFailedLastAck) throw error;
      if (assignment.isShared && stream.fatalErrorCode === "consumer_superseded") return;
      // The last acknowledgment before a release has failed, so the next consumer repeats those events.
      if (stream.fatalErrorCode && !this.#isStopping && (error as CallswitchError).retryable) return;
      if (assignment.partition !== undefined || stream.fatalErrorCode !== "invalid_request") throw error;
      await this.#sharePartitions(assignment, error);
    }
  }

  /** A gateway refuses a stream that names none of several partitions. So a subscription with one partition needs no extra request. */
  async #sharePartitions({ instance, sharesIfAsked }: Assignment, refusal: unknown): Promise<void> {
    let subscription: Subscription | undefined;
    try {
      subscription = await this.source.getSubscription?.();
    } catch (error) {
      if (error instanceof CallswitchError && error.retryable) return;
      throw error;
    }
    if (!(subscription && (subscription.partitions > 1 || (subscription.shared && sharesIfAsked)))) throw refusal;
    if (this.options.afterOffset !== undefined) {
      throw new TypeError(
        `Subscription ${subscription.name} has an offset for each partition. Use loadOffset instead of afterOffset`,
      );
    }
    this.#startPartitions(subscription.partitions, instance);
    // The iterator includes the runs that are added meanwhile.
    for (const run of this.#partitionRuns.values()) await run;
  }

  #startPartitions(partitionCount: number, instance: Assignment["instance"]): void {
    for (let partition = 0; partition < partitionCount; partition++) {
      if (this.#partitionRuns.has(partition)) continue;
      this.#partitionRuns.set(partition, this.#consumePartition({ partition, isShared: true, instance }));
    }
  }

  /** A subscription that is changed, or deleted and created again, can have more partitions than this consumer shares. */
  #watchPartitionCount(instance: Assignment["instance"]): ConsumerSource {
    return {
      ...this.source,
      sendAcknowledgment: async (acknowledgment, options) => {
        const subscription = await this.source.sendAcknowledgment!(acknowledgment, options);
        this.#startPartitions(subscription.partitions, instance);
        return subscription;
      },
    };
  }
}

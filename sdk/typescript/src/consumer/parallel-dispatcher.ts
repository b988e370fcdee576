import type { CallEvent } from "../generated/schemas.js";
import type { Dispatcher } from "./dispatcher.js";
import { HandledCalls } from "./handled-calls.js";
import type { HandlerLease } from "./handler-lease.js";
import type { EventHandler } from "./options.js";

/** Reading pauses at this many unhandled events. */
const MAX_PENDING_COUNT = 8192;
/** Bounds `#handledCalls` to about 30 MB. */
const MAX_HANDLED_CALL_COUNT = 200_000;
/** Half of the events above its cursor that a partition can have acknowledged by call. */
const MAX_UNDRAINED_EVENT_COUNT = 32_768;

interface Task {
  event: CallEvent;
  /** The number of events that were added before this one. */
  index: number;
  orderingKeys: Set<string>;
  dependents: Task[];
  /** The unhandled predecessors, and one more while the event's call is at a barrier. */
  conditionCount: number;
}

/** Interactions and legs, unlike call ids, still order a call before its successors if a filter omits the join or split. */
function getOrderingKeys(event: CallEvent): Set<string> {
  const keys = new Set<string>().add(event.interaction_id);
  if (event.leg_id !== undefined) keys.add(event.leg_id);
  if (event.type === "call.joined" || event.type === "call.split") {
    for (const call of [...event.data.sources, ...event.data.targets]) keys.add(call.interaction_id);
  }
  return keys;
}

/**
 * Handles unrelated calls concurrently. An event waits for every earlier event with which it shares an ordering key. Only unhandled
 * events stay in memory, so a slow handler call delays nothing but the events that wait for it. The cursor stays before it.
 *
 * An event of a call that the gateway lists as at a barrier is pending like any other, so no acknowledged or processed offset passes it. The
 * message that clears the barrier follows in the stream, so reading never pauses while no handler runs. Every pending event then
 * follows a listed one, and the gateway limits how much it sends after that.
 */
export class ParallelDispatcher implements Dispatcher {
  /** The unhandled events, in offset order. */
  readonly #pendingTasks = new Set<Task>();
  readonly #newTasks: Task[] = [];
  /** The ready tasks that have waited for another. They go first, or each event of a busy call would wait for all of `#newTasks`. */
  readonly #unblockedTasks: Task[] = [];
  readonly #lastTaskByKey = new Map<string, Task>();
  readonly #handledCalls = new HandledCalls();
  readonly #tasksByBarrierCall = new Map<string, Task[]>();
  #barrierCallIds = new Set<string>();
  #barrierTaskCount = 0;
  #addedCount = 0;
  #highestHandledOffset = 0;
  #runningCount = 0;
  #notifyProgress: (() => void) | undefined;

  constructor(
    private readonly handler: EventHandler,
    private readonly lease: HandlerLease,
    private readonly onFailure: (error: unknown) => void,
    private readonly concurrency: number,
  ) {}

  get firstPendingOffset(): number | undefined {
    return this.#firstPendingTask?.event.offset;
  }

  get handledAheadCount(): number {
    return this.#addedCount - (this.#firstPendingTask?.index ?? this.#addedCount) - this.#pendingTasks.size;
  }

  get #firstPendingTask(): Task | undefined {
    return this.#pendingTasks.values().next().value;
  }

  addEvents(events: CallEvent[]): Promise<void> {
    events.forEach((event) => this.#addTask(event));
    this.#startReadyTasks();
    return this.#waitUntil(() => !this.#isFull || this.#runningCount === 0);
  }

  get #isFull(): boolean {
    return (
      this.#pendingTasks.size - this.#barrierTaskCount >= MAX_PENDING_COUNT ||
      this.#handledCalls.callCount >= MAX_HANDLED_CALL_COUNT
    );
  }

  setBarriers(callIds: Set<string>, completeOffset: number): void {
    this.#barrierCallIds = callIds;
    for (const [callId, tasks] of this.#tasksByBarrierCall) {
      if (callIds.has(callId) || tasks[0]!.event.offset > completeOffset) continue;
      this.#tasksByBarrierCall.delete(callId);
      this.#barrierTaskCount -= tasks.length;
      tasks.forEach(this.#removeCondition);
    }
    this.#startReadyTasks();
  }

  onAckRequested(throughOffset: number, callIds: string[]): void {
    this.#handledCalls.addAwaitedCalls(callIds, throughOffset);
  }

  getAwaitedSequences(): Map<string, number> {
    return this.#handledCalls.getAwaitedSequencesAfter(this.firstPendingOffset ?? Infinity);
  }

  findDrainOffset(): number {
    const endIndex = this.#addedCount - MAX_UNDRAINED_EVENT_COUNT;
    const tasks = [...this.#pendingTasks].filter(
      ({ event, index }) => index < endIndex && event.offset < this.#highestHandledOffset,
    );
    return tasks.at(-1)?.event.offset ?? 0;
  }

  getHandledSequences(): Map<string, number> {
    return this.#handledCalls.getSequencesAfter(this.firstPendingOffset ?? Infinity);
  }

  waitForHandlers(): Promise<void> {
    return this.#waitUntil(() => this.#runningCount === 0);
  }

  #addTask(event: CallEvent): void {
    const task: Task = {
      event,
      index: this.#addedCount++,
      orderingKeys: getOrderingKeys(event),
      dependents: [],
      conditionCount: 0,
    };
    for (const key of task.orderingKeys) {
      const predecessor = this.#lastTaskByKey.get(key);
      this.#lastTaskByKey.set(key, task);
      if (predecessor) {
        predecessor.dependents.push(task);
        task.conditionCount++;
      }
    }
    this.#pendingTasks.add(task);
    if (this.#barrierCallIds.has(event.call_id)) {
      const tasks = this.#tasksByBarrierCall.get(event.call_id) ?? [];
      this.#tasksByBarrierCall.set(event.call_id, tasks);
      tasks.push(task);
      this.#barrierTaskCount++;
      task.conditionCount++;
    }
    if (task.conditionCount === 0) this.#newTasks.push(task);
  }

  #startReadyTasks(): void {
    while (this.#runningCount < this.concurrency) {
      const task = this.#unblockedTasks.shift() ?? this.#newTasks.shift();
      if (!task) return;
      if (!this.lease.isStoppedAt(task.event.offset)) void this.#runTask(task);
    }
  }

  async #runTask(task: Task): Promise<void> {
    const { offset } = task.event;
    this.#runningCount++;
    try {
      while (!this.lease.isStoppedAt(offset) && !this.lease.tryStartHandler(offset)) await this.lease.waitForRetry();
      if (!this.lease.isStoppedAt(offset)) {
        await this.handler(task.event);
        this.#finishTask(task);
      }
    } catch (error) {
      this.onFailure(error);
    }
    this.#runningCount--;
    this.#startReadyTasks();
    this.#notifyProgress?.();
  }

  #finishTask(task: Task): void {
    const hadFullCalls = this.#handledCalls.callCount >= MAX_HANDLED_CALL_COUNT && task === this.#firstPendingTask;
    this.#pendingTasks.delete(task);
    this.#highestHandledOffset = Math.max(this.#highestHandledOffset, task.event.offset);
    this.#handledCalls.addEvent(task.event);
    if (hadFullCalls || this.#handledCalls.needsPurge)
      this.#handledCalls.removeBefore(this.firstPendingOffset ?? Infinity);
    for (const key of task.orderingKeys) {
      if (this.#lastTaskByKey.get(key) === task) this.#lastTaskByKey.delete(key);
    }
    task.dependents.forEach(this.#removeCondition);
  }

  readonly #removeCondition = (task: Task): void => {
    if (--task.conditionCount === 0) this.#unblockedTasks.push(task);
  };

  async #waitUntil(condition: () => boolean): Promise<void> {
    while (!condition()) await new Promise<void>((resolve) => (this.#notifyProgress = resolve));
    this.#notifyProgress = undefined;
  }
}

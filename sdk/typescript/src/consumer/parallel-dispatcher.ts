import type { CallEvent } from "../generated/schemas.js";
import type { Dispatcher } from "./dispatcher.js";
import type { HandlerLease } from "./handler-lease.js";
import type { EventHandler } from "./options.js";

/** Reading pauses when this many events, handled or not, follow the first unhandled one. */
const MAX_WINDOW_SIZE = 8192;

interface Task {
  event: CallEvent;
  orderingKeys: Set<string>;
  dependents: Task[];
  predecessorCount: number;
  handled: boolean;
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

/** Handles unrelated calls concurrently. An event waits for every earlier event with which it shares an ordering key. */
export class ParallelDispatcher implements Dispatcher {
  readonly #window: Task[] = [];
  readonly #readyTasks: Task[] = [];
  readonly #lastTaskByKey = new Map<string, Task>();
  #runningCount = 0;
  #notifyProgress: (() => void) | undefined;

  constructor(
    private readonly handler: EventHandler,
    private readonly lease: HandlerLease,
    private readonly onFailure: (error: unknown) => void,
    private readonly concurrency: number,
  ) {}

  get firstPendingOffset(): number | undefined {
    return this.#window[0]?.event.offset;
  }

  addEvents(events: CallEvent[]): Promise<void> {
    events.forEach((event) => this.#addTask(event));
    this.#startReadyTasks();
    return this.#waitUntil(() => this.#window.length < MAX_WINDOW_SIZE || this.#runningCount === 0);
  }

  getHandledSequences(): Map<string, number> {
    return new Map(this.#window.filter((task) => task.handled).map(({ event }) => [event.call_id, event.sequence]));
  }

  waitForHandlers(): Promise<void> {
    return this.#waitUntil(() => this.#runningCount === 0);
  }

  #addTask(event: CallEvent): void {
    const task: Task = {
      event,
      orderingKeys: getOrderingKeys(event),
      dependents: [],
      predecessorCount: 0,
      handled: false,
    };
    for (const key of task.orderingKeys) {
      const predecessor = this.#lastTaskByKey.get(key);
      this.#lastTaskByKey.set(key, task);
      if (predecessor) {
        predecessor.dependents.push(task);
        task.predecessorCount++;
      }
    }
    this.#window.push(task);
    if (task.predecessorCount === 0) this.#readyTasks.push(task);
  }

  #startReadyTasks(): void {
    while (this.#runningCount < this.concurrency && this.#readyTasks.length > 0 && !this.lease.isStopped) {
      void this.#runTask(this.#readyTasks.shift()!);
    }
  }

  async #runTask(task: Task): Promise<void> {
    this.#runningCount++;
    try {
      while (!this.lease.isStopped && !this.lease.tryStartHandler()) await this.lease.waitForRetry();
      if (!this.lease.isStopped) {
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
    task.handled = true;
    for (const key of task.orderingKeys) {
      if (this.#lastTaskByKey.get(key) === task) this.#lastTaskByKey.delete(key);
    }
    for (const dependent of task.dependents) {
      if (--dependent.predecessorCount === 0) this.#readyTasks.push(dependent);
    }
    while (this.#window[0]?.handled) this.#window.shift();
  }

  async #waitUntil(condition: () => boolean): Promise<void> {
    while (!condition()) await new Promise<void>((resolve) => (this.#notifyProgress = resolve));
    this.#notifyProgress = undefined;
  }
}

/** The handlers of all consumers together start during at most this long in one turn of the event loop. */
const TIME_SLICE_MS = 10;

const waiters: (() => void)[] = [];
let sliceStartMs: number | undefined;

/** Returns whether a handler may start in this turn of the event loop. Acknowledgments need the turns in between. */
export function tryUseTimeSlice(): boolean {
  return performance.now() - (sliceStartMs ?? startSlice()) < TIME_SLICE_MS;
}

/** Resolves during a later slice, in the order of the calls. */
export function waitForTimeSlice(): Promise<void> {
  if (sliceStartMs === undefined) return Promise.resolve();
  return new Promise((resolve) => waiters.push(resolve));
}

function startSlice(): number {
  scheduleMacrotask(endSlice);
  return (sliceStartMs = performance.now());
}

function endSlice(): void {
  sliceStartMs = undefined;
  void wakeWaiters();
}

/** A waiter that the slice has no time for keeps its position, so that no consumer starves. */
async function wakeWaiters(): Promise<void> {
  while (waiters.length > 0 && tryUseTimeSlice()) {
    waiters.shift()!();
    // The waiter starts its handler in the microtask before this function continues.
    await Promise.resolve();
  }
}

/** A browser has no `setImmediate`, and throttles the timers of a background tab. */
function scheduleMacrotask(task: () => void): void {
  if (typeof setImmediate === "function") return void setImmediate(task);
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    task();
  };
  port2.postMessage(undefined);
}

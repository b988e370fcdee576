import { setTimeout } from "node:timers/promises";

/** Polls `getValue` until it returns a truthy value, and returns that value. */
export async function waitUntil<T>(
  description: string,
  getValue: () => T | Promise<T>,
  timeoutMs = 60_000,
): Promise<NonNullable<T>> {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (performance.now() > deadline) throw new Error(`Timed out after ${timeoutMs} ms waiting until ${description}`);
    await setTimeout(20);
  }
}

/** Runs `action` repeatedly. The returned function ends the loop, and rejects if `action` has failed. */
export function repeatUntilStopped(action: () => Promise<unknown>, intervalMs = 5): () => Promise<void> {
  let stopped = false;
  const loop = (async () => {
    while (!stopped) await Promise.all([action(), setTimeout(intervalMs)]);
  })();
  return () => {
    stopped = true;
    return loop;
  };
}

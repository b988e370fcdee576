import { setTimeout as sleep } from "node:timers/promises";

/** Polls `getValue` until it returns a truthy value. */
export async function waitUntil<Value>(
  description: string,
  getValue: () => Value | false | undefined | Promise<Value | false | undefined>,
  timeoutMs = 120_000,
): Promise<Value> {
  const deadlineMs = performance.now() + timeoutMs;
  while (performance.now() < deadlineMs) {
    const value = await getValue();
    if (value) return value;
    await sleep(50);
  }
  throw new Error(`Timeout of ${timeoutMs} ms while waiting for ${description}`);
}

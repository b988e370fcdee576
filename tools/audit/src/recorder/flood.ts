import { setTimeout as sleep } from "node:timers/promises";
import type { CallDriver } from "./call-driver.js";
import type { Random } from "./random.js";

const CALL_COUNT = 8;
const MAX_INTERVAL_MS = 30_000;

/** Pipelines `commandCount` commands at once, divided among new calls, at random times until `stopSignal`. */
export async function runFloods(driver: CallDriver, commandCount: number, random: Random, stopSignal: AbortSignal) {
  while (!stopSignal.aborted) {
    const calls = await Promise.all(Array.from({ length: CALL_COUNT }, () => driver.createAnsweredCall()));
    await Promise.all(
      calls.map(async (call) => {
        await driver.sendPipelined(call.call_id, commandCount / CALL_COUNT);
        await driver.runCommand(call.call_id, { type: "hangup" });
      }),
    );
    await sleep(random.drawInteger(MAX_INTERVAL_MS), undefined, { signal: stopSignal }).catch(() => undefined);
  }
}

import { setTimeout as sleep } from "node:timers/promises";
import { TRUNK_INTERACTION_ID } from "../history.js";
import type { CallDriver } from "./call-driver.js";
import type { Random } from "./random.js";

const MAX_TALK_MS = 8000;

/**
 * Runs one call on the phone simulator, which a phone, a peer, a command or a deadline ends.
 * A phone can hang up at any time, so a command may be rejected.
 */
export async function runTrunkFlow(driver: CallDriver, trunk: string, random: Random): Promise<void> {
  const drawNumber = () => `talk-${1 + random.drawInteger(MAX_TALK_MS)}`;
  const originateCall = (fields?: object) =>
    driver.runCommand(undefined, {
      type: "originate",
      trunk,
      to: drawNumber(),
      interaction_id: TRUNK_INTERACTION_ID,
      ...fields,
    });
  const variant = random.drawElement(["single", "hangup", "deadline", "dial", "bridge"]);
  const call = await originateCall(variant === "deadline" ? { max_duration_ms: MAX_TALK_MS / 2 } : {});
  if (variant === "dial") await driver.sendCommand(call.call_id, { type: "dial", to: drawNumber() });
  if (variant === "bridge")
    await driver.sendCommand(call.call_id, { type: "bridge", other_call_id: (await originateCall()).call_id });
  await sleep(random.drawInteger(MAX_TALK_MS));
  if (variant === "hangup") await driver.sendCommand(call.call_id, { type: "hangup" });
}

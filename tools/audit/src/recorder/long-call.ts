import { setTimeout as sleep } from "node:timers/promises";
import type { CallReply, Snapshot } from "../client/model.js";
import type { Recorder } from "../history.js";
import type { CallDriver } from "./call-driver.js";
import type { Random } from "./random.js";

interface LongCallOptions {
  random: Random;
  stopSignal: AbortSignal;
  addRecord: Recorder;
  readSnapshot: (callId: string) => Promise<Snapshot | undefined>;
}

const MAX_STEP_INTERVAL_MS = 2000;
const STEPS_PER_SNAPSHOT = 32;

function selectState(call: CallReply) {
  const legs = call.legs as { state: string }[];
  return { sequence: call.sequence, attributes: call.attributes, legStates: legs.map((leg) => leg.state) };
}

/** Changes one call until `stopSignal`, and records its state at the owner and at gateways beside the expected one. */
export async function runLongCall(driver: CallDriver, options: LongCallOptions): Promise<void> {
  const { random, stopSignal, addRecord, readSnapshot } = options;
  const call = await driver.createAnsweredCall();
  const callId = call.call_id;
  const attributes = new Map<string, string>();
  for (let isHeld = true; !stopSignal.aborted; isHeld = !isHeld) {
    await driver.sendSignal(call, isHeld ? "hold" : "unhold");
    const key = `key-${random.drawInteger(6)}`;
    const value = random.drawInteger(4) === 0 ? null : 'é"😀'.repeat(random.drawInteger(2 ** random.drawInteger(10)));
    const { sequence } = await driver.runCommand(callId, { type: "set_attributes", attributes: { [key]: value } });
    if (value === null) attributes.delete(key);
    else attributes.set(key, value);
    await sleep(random.drawInteger(MAX_STEP_INTERVAL_MS));

    const expected = {
      sequence,
      attributes: Object.fromEntries(attributes),
      legStates: [isHeld ? "held" : "answered"],
    };
    const recordState = (actual: CallReply) =>
      addRecord({ kind: "state", callId, expected, actual: selectState(actual) });
    const reply = await driver.readCall(callId);
    if (reply?.status === 200 && reply.body.status !== "offline") recordState(reply.body);
    if (random.drawInteger(STEPS_PER_SNAPSHOT) > 0) continue;
    // A gateway may lag behind the owner.
    const snapshotCall = (await readSnapshot(callId))?.calls[0];
    if (snapshotCall && snapshotCall.sequence >= sequence) recordState(snapshotCall);
  }
  await driver.sendSignal(call, "hangup");
}

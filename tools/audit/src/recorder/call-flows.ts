import { randomUUID } from "node:crypto";
import type { CallReply } from "../client/model.js";
import { SENSITIVE_INPUT } from "../history.js";
import type { CallDriver } from "./call-driver.js";

/** Signals, commands and reads that race with a join or split of the call. */
async function sendConcurrentActions(driver: CallDriver, call: CallReply): Promise<void> {
  for (const digit of "12") {
    await Promise.all([
      driver.sendSignal(call, "dtmf", { digit }),
      driver.sendCommand(call.call_id, { type: "play", leg_id: call.leg_id, text: "One moment" }),
      driver.sendWithoutRetry(call.call_id),
      driver.readCall(call.call_id),
    ]);
  }
}

async function runAttendedTransfer(driver: CallDriver): Promise<void> {
  const [caller, target] = await Promise.all([driver.createAnsweredCall(), driver.createAnsweredCall()]);
  const dial = { type: "dial", to: "2041", agent_id: "audit-agent-0" };
  const consultationDial = { ...dial, request_id: randomUUID() };
  const agentLegs = await Promise.all([
    driver.runCommand(caller.call_id, dial),
    driver.runCommand(target.call_id, consultationDial),
  ]);
  await driver.runCommand(caller.call_id, { type: "start_recording" });
  const [joined] = await Promise.all([
    driver.runCommand(caller.call_id, {
      type: "attended_transfer",
      other_call_id: target.call_id,
      drop_leg_ids: agentLegs.map((leg) => leg.leg_id),
    }),
    sendConcurrentActions(driver, target),
  ]);
  await driver.runCommand(joined.call_id, consultationDial);
  await driver.readCall(joined.call_id);
  await driver.sendSignal(target, "hangup");
}

/** Three joins in a cycle. Each pair of them shares a source, so exactly one succeeds. */
async function runCompetingJoins(driver: CallDriver): Promise<void> {
  const calls = await Promise.all([0, 1, 2].map(() => driver.createAnsweredCall()));
  const replies = await Promise.all(
    calls.map((call, index) =>
      driver.sendCommand(call.call_id, { type: "bridge", other_call_id: calls[(index + 1) % 3]!.call_id }),
    ),
  );
  const winnerIndex = replies.findIndex((reply) => reply.status === 200);
  if (winnerIndex < 0) throw new Error(`Every join of a cycle was rejected: ${JSON.stringify(replies)}`);
  await Promise.all([1, 2].map((distance) => driver.sendSignal(calls[(winnerIndex + distance) % 3]!, "hangup")));
}

async function runConference(driver: CallDriver): Promise<void> {
  const [host, guest, monitor] = await Promise.all([
    driver.createAnsweredCall(),
    driver.createAnsweredCall(),
    driver.createAnsweredCall(),
  ]);
  const { conference_id: conferenceId } = await driver.runCommand(host.call_id, {
    type: "conference",
    other_call_id: guest.call_id,
  });
  await driver.sendSignal(guest, "hold");
  const mute = { type: "mute", leg_id: guest.leg_id, request_id: randomUUID() };
  await Promise.all([
    driver.runCommand(conferenceId, mute),
    driver.runCommand(conferenceId, { type: "conference", other_call_id: monitor.call_id, role: "monitor" }),
    sendConcurrentActions(driver, monitor),
  ]);
  await driver.runCommand(conferenceId, { type: "leave_conference", leg_id: guest.leg_id });
  await driver.sendSignal(guest, "unhold");
  await driver.runCommand(conferenceId, mute);
  await driver.sendSignal(guest, "hangup");
  await driver.runCommand(conferenceId, { type: "hangup" });
}

async function runBlindTransfer(driver: CallDriver): Promise<void> {
  const caller = await driver.createAnsweredCall();
  await driver.runCommand(caller.call_id, { type: "enqueue", queue: "audit-queue-0" });
  await driver.runCommand(caller.call_id, { type: "gather", leg_id: caller.leg_id, max_digits: 2, timeout_ms: 50 });
  const transfer = { type: "blind_transfer", leg_id: caller.leg_id, to: "2042", request_id: randomUUID() };
  const [split] = await Promise.all([
    driver.runCommand(caller.call_id, transfer),
    sendConcurrentActions(driver, caller),
  ]);
  await driver.runCommand(split.successors[0], transfer);
  await driver.runCommand(split.successors[0], { type: "hangup" });
}

/** Commands that keep their address race with the joins and splits that move it between shards. */
async function runFollowingCommands(driver: CallDriver): Promise<void> {
  const [caller, agent, other] = await Promise.all([
    driver.createAnsweredCall(),
    driver.createAnsweredCall(),
    driver.createAnsweredCall(),
  ]);
  const legCommands = [1, 2, 3].map((number) => ({ type: "play", text: `${number}`, request_id: randomUUID() }));
  const callCommand = { type: "set_attributes", attributes: {}, follow_successors: true, request_id: randomUUID() };
  await Promise.all([
    driver.runLegCommand(agent.leg_id, { type: "bridge", other_call_id: caller.call_id }),
    driver.runLegCommand(caller.leg_id, legCommands[0]!),
    driver.runCommand(caller.call_id, callCommand),
  ]);
  const [split] = await Promise.all([
    driver.runLegCommand(caller.leg_id, { type: "park" }),
    driver.runLegCommand(caller.leg_id, legCommands[1]!),
    driver.sendCommand(agent.call_id, { ...callCommand, request_id: randomUUID() }),
  ]);
  await Promise.all([
    driver.runCommand(other.call_id, { type: "bridge", other_call_id: split.successors[0] }),
    driver.runLegCommand(caller.leg_id, legCommands[2]!),
    driver.runLegCommand(caller.leg_id, { type: "update_leg", keep_alone: true }),
  ]);
  await driver.sendSignal(other, "hangup");
  for (const command of legCommands) await driver.runLegCommand(caller.leg_id, command);
  await driver.runCommand(caller.call_id, callCommand);
  for (const { leg_id } of [caller, agent]) await driver.runLegCommand(leg_id, { type: "hangup" });
}

/** Only the fallback ends this call. */
async function runFallback(driver: CallDriver): Promise<void> {
  const caller = await driver.createAnsweredCall();
  const commands = [{ type: "set_attributes", attributes: {} }, { type: "answer" }, { type: "hangup" }];
  await driver.runCommand(caller.call_id, { type: "set_fallback", fallback: { after_ms: 300, commands } });
  await driver.waitForEnd(caller.call_id);
}

/** Sensitive input races with a gather's timeout and a join, and its last part arrives during a plain gather. */
async function runSensitiveGather(driver: CallDriver): Promise<void> {
  const [caller, agent] = await Promise.all([driver.createAnsweredCall(), driver.createAnsweredCall()]);
  const gather = { type: "gather", max_digits: 16, timeout_ms: 150 };
  const { sequence } = await driver.runLegCommand(caller.leg_id, { ...gather, sensitive: true });
  const sendInput = async () => {
    await driver.sendSignal(caller, "dtmf", { digit: "4", sequence, user_data: SENSITIVE_INPUT });
    await driver.sendSignal(caller, "speech", { text: "4111 1111", sequence, user_data: SENSITIVE_INPUT });
  };
  await Promise.all([sendInput(), driver.runCommand(agent.call_id, { type: "bridge", other_call_id: caller.call_id })]);
  await sendInput();
  await driver.runLegCommand(caller.leg_id, { type: "stop_gather" });
  await driver.runLegCommand(caller.leg_id, { ...gather, timeout_ms: 30_000 });
  await sendInput();
  await driver.sendSignal(caller, "hangup");
}

/** Each flow ends every call that it creates. */
export const CALL_FLOWS = [runAttendedTransfer, runCompetingJoins, runConference, runBlindTransfer];

/** A cluster refuses the further flows until its upgrade from release 0.3.0 is complete. */
export const FORMAT_4_FLOWS = [...CALL_FLOWS, runFollowingCommands, runFallback, runSensitiveGather];

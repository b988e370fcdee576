import { waitUntil } from "@callswitch/testing";
import type {
  Command,
  CommandResult,
  CommandToLeg,
  CreateCallCommand,
  CreateCallResult,
  Fallback,
  Signal,
} from "@callswitch/sdk";

export interface CallControl {
  createCall(command: CreateCallCommand): Promise<CreateCallResult>;
  sendCommand(callId: string, command: Command): Promise<CommandResult>;
  sendLegCommand(legId: string, command: CommandToLeg): Promise<CommandResult>;
  sendSignal(callId: string, signal: Signal): Promise<unknown>;
}

/** Uses every command and signal, and causes every type of event. */
export async function runCallScenario(control: CallControl): Promise<void> {
  await runMediaScenario(control);
  await runTransferScenario(control);
  await runFallbackScenario(control);
  await runParkScenario(control);
  await control.createCall({ type: "originate", to: "busy" });
  await control.createCall({ type: "originate", to: "no-answer", ring_timeout_ms: 1 });
  await control.createCall({ type: "originate", to: "2041", max_duration_ms: 1 });
}

async function runParkScenario(control: CallControl): Promise<void> {
  const caller = await control.createCall({ type: "incoming", trunk: "manual", to: "800" });
  const agent = await control.createCall({ type: "originate", trunk: "manual", to: "300" });
  await control.sendCommand(agent.call_id, { type: "bridge", other_call_id: caller.call_id });
  await control.sendCommand(caller.call_id, { type: "set_attributes", attributes: {}, follow_successors: true });
  await control.sendLegCommand(caller.leg_id, { type: "update_leg", keep_alone: true });
  await control.sendCommand(caller.call_id, { type: "park", leg_id: caller.leg_id, follow_successors: true });
  for (const { leg_id } of [caller, agent]) await control.sendLegCommand(leg_id, { type: "hangup" });
}

async function runFallbackScenario(control: CallControl): Promise<void> {
  const fallback: Fallback = {
    after_ms: 60_000,
    commands: [{ type: "unhold" }, { type: "answer" }, { type: "hangup" }],
  };
  const { call_id } = await control.createCall({ type: "incoming", trunk: "manual", to: "800", fallback });
  await control.sendCommand(call_id, { type: "set_fallback", fallback: { ...fallback, after_ms: 1 } });
}

async function runMediaScenario(control: CallControl): Promise<void> {
  const { call_id, leg_id } = await control.createCall({
    type: "originate",
    trunk: "manual",
    from: "100",
    to: "200",
    queue: "sales",
    attributes: { tier: { level: 1 } },
    headers: { "X-Account": "17" },
    media: "v=0",
    user_data: "ticket 1",
  });
  let signalSequence = 0;
  const createSignalFields = () => ({
    leg_id,
    signal_sequence: ++signalSequence,
    occurred_at: new Date().toISOString(),
  });
  for (const type of ["ringing", "answer", "hold", "unhold"] as const) {
    await control.sendSignal(call_id, { type, ...createSignalFields() });
  }
  for (const type of ["hold", "unhold", "mute", "unmute"] as const)
    await control.sendCommand(call_id, { type, leg_id });
  for (const type of ["start_recording", "pause_recording", "resume_recording", "stop_recording"] as const) {
    await control.sendCommand(call_id, { type });
  }
  const prompt = await control.sendCommand(call_id, { type: "play", leg_id, text: "Hello" });
  await control.sendSignal(call_id, {
    type: "playback_finished",
    playback_id: prompt.playback_id!,
    ...createSignalFields(),
  });
  const music = await control.sendCommand(call_id, { type: "play", media: "music.wav", loop: true });
  await control.sendCommand(call_id, { type: "stop_playback", playback_id: music.playback_id! });
  await control.sendCommand(call_id, {
    type: "gather",
    leg_id,
    max_digits: 4,
    terminator: "#",
    timeout_ms: 60_000,
    sensitive: true,
  });
  for (const digit of "1#") await control.sendSignal(call_id, { type: "dtmf", digit, ...createSignalFields() });
  const { sequence } = await control.sendCommand(call_id, {
    type: "gather",
    leg_id,
    max_digits: 4,
    sensitive: true,
    inter_digit_timeout_ms: 1,
  });
  await control.sendSignal(call_id, { type: "dtmf", digit: "1", ...createSignalFields() });
  await waitForTimerEvent(control, call_id, sequence + 1);
  await control.sendCommand(call_id, { type: "stop_gather", leg_id });
  await control.sendSignal(call_id, { type: "speech", text: "Billing", user_data: "en-US", ...createSignalFields() });
  await control.sendCommand(call_id, { type: "send_dtmf", leg_id, digits: "12*" });
  await control.sendCommand(call_id, { type: "set_attributes", attributes: { tier: null, tags: ["a"] } });
  for (const queue of ["sales", "support"]) await control.sendCommand(call_id, { type: "enqueue", queue });
  await control.sendCommand(call_id, { type: "dequeue", queue: "support" });
  await control.sendSignal(call_id, { type: "hangup", cause: 111, ...createSignalFields() });
}

/** Sends commands until a reply's sequence shows that a timer has added an event after `lastSequence`. */
async function waitForTimerEvent(control: CallControl, callId: string, lastSequence: number): Promise<void> {
  let expectedSequence = lastSequence;
  await waitUntil("the timer's event", async () => {
    const { sequence } = await control.sendCommand(callId, { type: "set_attributes", attributes: { waiting: true } });
    return sequence > ++expectedSequence;
  });
}

/** Creates a call with everything open that a join or split must carry over or close. */
async function createCallWithMedia(control: CallControl): Promise<CreateCallResult> {
  const call = await control.createCall({
    type: "incoming",
    trunk: "manual",
    from: "100",
    to: "200",
    max_duration_ms: 600_000,
  });
  const { call_id, leg_id } = call;
  await control.sendCommand(call_id, { type: "answer", leg_id });
  await control.sendCommand(call_id, { type: "start_recording" });
  await control.sendCommand(call_id, { type: "enqueue", queue: "sales" });
  await control.sendCommand(call_id, { type: "play", media: "music.wav" });
  await control.sendCommand(call_id, { type: "play", leg_id, text: "Please wait" });
  await control.sendCommand(call_id, { type: "gather", leg_id, max_digits: 1 });
  return call;
}

async function runTransferScenario(control: CallControl): Promise<void> {
  const createAgentCall = (agent_id: string) =>
    control.createCall({ type: "originate", trunk: "manual", to: "300", agent_id });
  const caller = await createCallWithMedia(control);
  const agent = await createAgentCall("a1");
  const bridge = await control.sendCommand(caller.call_id, {
    type: "bridge",
    other_call_id: agent.call_id,
    keep_on_failure: true,
  });
  const consultation = await createAgentCall("a1");
  await control.sendCommand(consultation.call_id, { type: "dial", to: "301", agent_id: "a2", keep_alone: true });
  const transfer = await control.sendCommand(bridge.call_id, {
    type: "attended_transfer",
    other_call_id: consultation.call_id,
    drop_leg_ids: [agent.leg_id, consultation.leg_id],
  });

  const supervisor = await createCallWithMedia(control);
  const conference = await control.sendCommand(transfer.call_id, {
    type: "conference",
    other_call_id: supervisor.call_id,
    role: "monitor",
  });
  const conferenceId = conference.conference_id!;
  await control.sendCommand(conferenceId, { type: "set_role", leg_id: supervisor.leg_id, role: "whisper" });
  await control.sendCommand(conferenceId, { type: "leave_conference", leg_id: supervisor.leg_id });
  const split = await control.sendCommand(conferenceId, {
    type: "blind_transfer",
    leg_id: caller.leg_id,
    to: "302",
    agent_id: "a3",
  });
  await control.sendCommand(split.successors![0]!, { type: "hangup", leg_id: caller.leg_id, cause: "normal_clearing" });
  await control.sendCommand(conferenceId, { type: "hangup" });
}

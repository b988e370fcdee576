import type { Call, CallEvent, CommandToLeg, Fallback, Leg } from "@callswitch/sdk";
import { createClient } from "../support/client.js";
import { handleRequestError } from "../support/errors.js";
import { findOnlyParty } from "../support/parties.js";

const NAME = "survey";
const GATHER_TIMEOUT_MS = 10_000;

/** A caller with `keep_alone` would wait forever while this program is down. The timeout exceeds that of the gather. */
const GOODBYE: Fallback = {
  after_ms: Number(process.env.FALLBACK_AFTER_MS ?? 15_000),
  commands: [{ type: "play", text: "Thank you for calling. Goodbye." }, { type: "hangup" }],
};

const client = createClient();
await client.createSubscription(NAME, {
  filter: {
    queues: [NAME],
    types: ["call.created", "call.joined", "leg.answered", "leg.hangup", "dtmf.received", "gather.finished"],
  },
});
const consumer = client.consumeSubscription(NAME, (event) => handleEvent(event).catch(handleRequestError), {
  concurrency: 64,
});
console.log("Ready");
await consumer.done;

async function handleEvent(event: CallEvent): Promise<void> {
  const call = await client.getCall(event.call_id);
  const caller = call.legs.find((leg) => leg.direction === "inbound" && !leg.agent_id);
  if (!caller) return;
  // The caller may move to another call at any time. Its leg id stays, so a redelivered event repeats no command.
  for (const [index, command] of selectCommands(event, call, caller).entries()) {
    const request_id = `${event.call_id}.${event.sequence}.${index}`;
    await client.sendLegCommand(caller.leg_id, { ...command, request_id });
  }
}

function selectCommands(event: CallEvent, call: Call, caller: Leg): CommandToLeg[] {
  const agents = call.legs.filter((leg) => leg.agent_id && leg.answered_at);
  if (event.type === "call.joined" || event.type === "leg.answered") {
    if (agents.length === 0) return [];
    return [
      { type: "set_fallback", fallback: GOODBYE },
      { type: "update_leg", keep_alone: true },
    ];
  }
  if (event.type === "dtmf.received")
    return event.data.digit === "*" && agents.some((leg) => leg.leg_id === event.leg_id) ? [{ type: "park" }] : [];
  if (!caller.keep_alone || findOnlyParty(call.legs) !== caller) return [];
  if (event.type === "gather.finished")
    return [{ type: "set_attributes", attributes: { score: event.data.digits || null } }, { type: "hangup" }];
  const agentLeft =
    event.type === "leg.hangup"
      ? event.data.answered_at
      : event.type === "call.created" && event.data.reason === "park";
  if (!agentLeft) return [];
  return [
    { type: "gather", max_digits: 1, timeout_ms: GATHER_TIMEOUT_MS },
    { type: "play", text: "How would you rate this call, from 1 to 5?" },
  ];
}

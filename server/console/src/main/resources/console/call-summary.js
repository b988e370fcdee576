/** @import { Leg } from "@callswitch/sdk" */
/** @import { Journal } from "./lineage.js" */

/** @typedef {{number: string, agentId: string, ending: string, hungUp: boolean}} Party */

/**
 * Returns every leg that the loaded events of a call name.
 * @param {Journal} journal
 */
export function listParties({ events, successorIds }) {
  /** @type {Map<string, Party>} */
  const parties = new Map();
  /** @type {(legId: string | undefined, leg: Pick<Leg, "direction" | "from" | "to" | "agent_id">, hangup?: string) => void} */
  const addParty = (legId = "", leg, hangup) => {
    const ending = hangup ?? (successorIds.length > 0 ? "moved to a later call" : "");
    const number = (leg.direction === "inbound" ? leg.from : leg.to) ?? "unknown";
    parties.set(legId, { number, agentId: leg.agent_id ?? "", ending, hungUp: hangup !== undefined });
  };
  for (const event of events) {
    if (event.type === "call.created" || event.type === "call.joined") {
      event.data.legs.forEach((leg) => addParty(leg.leg_id, leg));
    } else if (event.type === "leg.created") {
      addParty(event.leg_id, event.data);
    } else if (event.type === "leg.hangup") {
      const { cause, cause_name = "cause", reason, hung_up_by } = event.data;
      addParty(event.leg_id, event.data, `${cause_name} (${cause}): ${reason} by ${hung_up_by}`.replaceAll("_", " "));
    }
  }
  return [...parties.values()];
}

/**
 * Returns an empty string while the loaded events do not tell.
 * @param {Journal} journal
 */
export function getCallStatus({ closed, successorIds, complete }) {
  if (closed) return successorIds.length > 0 ? "superseded" : "ended";
  return complete ? "live" : "";
}

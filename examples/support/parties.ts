import type { Leg } from "@callswitch/sdk";

/** Returns the party of `legs` if there is exactly one. A supervisor who monitors or whispers is no party. */
export function findOnlyParty<T extends Pick<Leg, "role">>(legs: T[]): T | undefined {
  const parties = legs.filter(({ role }) => role !== "monitor" && role !== "whisper");
  return parties.length === 1 ? parties[0] : undefined;
}

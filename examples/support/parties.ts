import type { Leg } from "@callswitch/sdk";

/** A supervisor who monitors or whispers is no party. */
export function isParty({ role }: Pick<Leg, "role">): boolean {
  return role !== "monitor" && role !== "whisper";
}

/** Returns the party of `legs` if there is exactly one. */
export function findOnlyParty<T extends Pick<Leg, "role">>(legs: T[]): T | undefined {
  const parties = legs.filter(isParty);
  return parties.length === 1 ? parties[0] : undefined;
}

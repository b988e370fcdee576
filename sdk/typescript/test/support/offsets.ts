import { formatMessages } from "./mock-node.js";

/** Returns the offsets above `afterOffset`, up to and including `lastOffset`. */
export function listOffsets(afterOffset: number, lastOffset: number): number[] {
  return Array.from({ length: lastOffset - afterOffset }, (_, index) => afterOffset + index + 1);
}

/** Formats the events of one call, whose offsets are their sequences plus `shift`. */
export function formatEvents(afterSequence: number, lastSequence: number, shift = 0): string {
  return formatMessages(
    ...listOffsets(afterSequence, lastSequence).map((sequence) => ({
      offset: sequence + shift,
      call_id: "c",
      interaction_id: "i",
      sequence,
    })),
  );
}

/** Returns the offsets above `afterOffset`, up to and including `lastOffset`. */
export function listOffsets(afterOffset: number, lastOffset: number): number[] {
  return Array.from({ length: lastOffset - afterOffset }, (_, index) => afterOffset + index + 1);
}

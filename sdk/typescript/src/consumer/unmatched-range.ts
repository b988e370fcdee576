/** The latest offsets that heartbeats have shown not to match, over all connections of a stream. Acknowledgments repeat that to any gateway. */
export class UnmatchedRange {
  #afterOffset = 0;
  #throughOffset = 0;

  addHeartbeat(scannedOffset: number, unmatchedEventCount: number | undefined): void {
    if (!unmatchedEventCount) return;
    const startOffset = scannedOffset - unmatchedEventCount;
    if (startOffset < this.#afterOffset || startOffset > this.#throughOffset) this.#afterOffset = startOffset;
    this.#throughOffset = scannedOffset;
  }

  /** Returns the number of consecutive events through `offset` that are known not to match, if there are any. */
  countEventsThrough(offset: number): number | undefined {
    return this.#afterOffset < offset && offset <= this.#throughOffset ? offset - this.#afterOffset : undefined;
  }
}

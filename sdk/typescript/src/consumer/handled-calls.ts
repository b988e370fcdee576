import type { CallEvent } from "../generated/schemas.js";

/** The least number of calls that is worth a pass to remove some. */
const MIN_PURGE_COUNT = 1024;

/** The last handled event of each call that is ahead of a pending event. It takes the place of those events, which need not stay in memory. */
export class HandledCalls {
  /** In the order of handling, so a call follows its ancestors. */
  readonly #positionsByCall = new Map<string, { offset: number; sequence: number }>();
  /** The calls for which another partition waits, each with an offset after which it has no event. */
  readonly #endOffsetsByAwaitedCall = new Map<string, number>();
  #purgeCount = MIN_PURGE_COUNT;

  get callCount(): number {
    return this.#positionsByCall.size;
  }

  /** Whether enough calls were added since the last `removeBefore` to pay for another. */
  get needsPurge(): boolean {
    return this.callCount >= this.#purgeCount;
  }

  addEvent({ call_id, offset, sequence }: CallEvent): void {
    this.#positionsByCall.delete(call_id);
    this.#positionsByCall.set(call_id, { offset, sequence });
  }

  addAwaitedCalls(callIds: string[], throughOffset: number): void {
    for (const callId of callIds) this.#endOffsetsByAwaitedCall.set(callId, throughOffset);
  }

  /** Returns the last sequence of each awaited call that has a handled event after `offset`. */
  getAwaitedSequencesAfter(offset: number): Map<string, number> {
    const sequences = new Map<string, number>();
    for (const callId of this.#endOffsetsByAwaitedCall.keys()) {
      const position = this.#positionsByCall.get(callId);
      if (position && position.offset > offset) sequences.set(callId, position.sequence);
    }
    return sequences;
  }

  removeBefore(offset: number): void {
    for (const [callId, position] of this.#positionsByCall) {
      if (position.offset < offset) this.#positionsByCall.delete(callId);
    }
    for (const [callId, endOffset] of this.#endOffsetsByAwaitedCall) {
      if (endOffset < offset) this.#endOffsetsByAwaitedCall.delete(callId);
    }
    this.#purgeCount = Math.max(MIN_PURGE_COUNT, 2 * this.callCount);
  }

  /** Returns the last sequence of each call that has a handled event after `offset`. */
  getSequencesAfter(offset: number): Map<string, number> {
    this.removeBefore(offset);
    return new Map([...this.#positionsByCall].map(([callId, { sequence }]) => [callId, sequence]));
  }
}

import type { Acknowledgment, Subscription } from "../generated/schemas.js";
import type { RequestOptions } from "../transport/retries.js";

const ACKNOWLEDGMENT_TIMEOUT_MS = 10_000;
/** Keeps a request below the limit of 64 KiB. */
const MAX_CALLS_PER_REQUEST = 1000;

export type AcknowledgmentSender = (acknowledgment: Acknowledgment, options: RequestOptions) => Promise<Subscription>;

export interface Progress {
  consumerEpoch: number;
  processedOffset: number;
  /** Each call's last handled sequence, for the handled events above `processedOffset`. */
  handledSequences: Map<string, number>;
}

/** Sends the part of a consumer's progress that the cluster has not confirmed. */
export class Acknowledger {
  #savedOffset = 0;
  #savedSequences = new Map<string, number>();

  constructor(private readonly sendAcknowledgment: AcknowledgmentSender) {}

  get savedOffset(): number {
    return this.#savedOffset;
  }

  async saveProgress(
    { consumerEpoch, processedOffset, handledSequences }: Progress,
    signal?: AbortSignal,
  ): Promise<void> {
    const options = { timeoutMs: ACKNOWLEDGMENT_TIMEOUT_MS, signal };
    if (processedOffset > this.#savedOffset) {
      await this.sendAcknowledgment({ consumer_epoch: consumerEpoch, offset: processedOffset }, options);
      this.#savedOffset = processedOffset;
    }
    const unsaved = [...handledSequences].filter(([callId, sequence]) => this.#savedSequences.get(callId) !== sequence);
    while (unsaved.length > 0) {
      const calls = Object.fromEntries(unsaved.splice(0, MAX_CALLS_PER_REQUEST));
      await this.sendAcknowledgment({ consumer_epoch: consumerEpoch, calls }, options);
    }
    this.#savedSequences = handledSequences;
  }
}

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { sendRequest } from "../client/http.js";
import { type ClusterFile, type Filter, getNodeUrls } from "../client/model.js";
import type { Recorder } from "../history.js";
import { waitUntil } from "../wait.js";
import { Consumer, type ConsumerProgress } from "./consumer.js";
import type { Random } from "./random.js";

interface Subscription {
  filter?: Filter;
  pending_change?: { after_offset: number };
}

const MAX_PARTITION_COUNT = 4;
const MAX_INTERVAL_MS = 4000;
/** A change has no request id. So the next one waits until no paused gateway can still apply an unanswered attempt. */
const UNANSWERED_ATTEMPT_DELAY_MS = 30_000;

/** A subscription whose filter and partition count change, while one consumer for each partition stores its offset. */
export class ChangingSubscription {
  private readonly name = `audit-${randomUUID()}`;
  readonly consumers: Consumer[];

  constructor(
    private readonly cluster: ClusterFile,
    private readonly random: Random,
    private readonly addRecord: Recorder,
  ) {
    this.consumers = Array.from({ length: MAX_PARTITION_COUNT }, (_, index) => {
      const partition = { subscriptionName: this.name, index, count: MAX_PARTITION_COUNT, order: "causal" as const };
      const subscription = {
        filter: { queues: ["audit-queue-0"] },
        resumesFromCursor: false,
        isChanging: true,
        partition,
      };
      return new Consumer(cluster, { transport: index % 2 ? "sse" : "websocket", subscription }, random, addRecord);
    });
  }

  /** The last change restores every partition, so that each consumer can reach the end of the feed. */
  async changeUntilStopped(feed: ConsumerProgress, stopSignal: AbortSignal): Promise<void> {
    await waitUntil(`the consumers of ${this.name}`, () => this.consumers.every(({ progress }) => progress.epoch > 0));
    while (!stopSignal.aborted) {
      await this.changeDefinition(1 + this.random.drawInteger(MAX_PARTITION_COUNT), feed.position);
      await sleep(this.random.drawInteger(MAX_INTERVAL_MS));
    }
    await this.changeDefinition(MAX_PARTITION_COUNT, feed.position);
  }

  private async changeDefinition(partitionCount: number, seenOffset: number): Promise<void> {
    const uniqueQueue = randomUUID();
    const filter = { queues: [`audit-queue-${this.random.drawInteger(4)}`, uniqueQueue] };
    let hasUnansweredAttempt = false;
    const { pending_change: change } = await waitUntil(`a change of ${this.name}`, async () => {
      const reply = await this.sendToGateway("PATCH", { filter, partitions: partitionCount }).catch(
        (error: NodeJS.ErrnoException) => void (hasUnansweredAttempt ||= error.code !== "ECONNREFUSED"),
      );
      hasUnansweredAttempt ||= reply?.status === 504;
      return reply?.status === 200 && reply.body;
    });
    this.addRecord({ kind: "change", filter, partitionCount, seenOffset, afterOffset: change?.after_offset });
    await waitUntil(`the activation of a change of ${this.name}`, async () =>
      (await this.sendToGateway("GET").catch(() => undefined))?.body.filter?.queues?.includes(uniqueQueue),
    );
    if (hasUnansweredAttempt) await sleep(UNANSWERED_ATTEMPT_DELAY_MS);
  }

  private sendToGateway(method: string, body?: object) {
    const url = `${this.random.drawElement(getNodeUrls(this.cluster, "gateway"))}/v1/subscriptions/${this.name}`;
    return sendRequest<Subscription>(method, url, { token: this.cluster.token, body, timeoutMs: 6000 });
  }
}

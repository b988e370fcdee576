import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";
import {
  type EventStream,
  openStream,
  parseOffset,
  StreamRefusedError,
  type Transport,
} from "../client/event-stream.js";
import { sendRequest } from "../client/http.js";
import { type ClusterFile, type Control, getNodeUrls, type Reply } from "../client/model.js";
import type { Recorder, SubscriptionPlan } from "../history.js";
import { waitUntil } from "../wait.js";
import type { Random } from "./random.js";

export interface ConsumerPlan {
  transport: Transport;
  /** Absent for the consumer that records the whole feed from `/v1/events`. */
  subscription?: SubscriptionPlan;
  /** The consumer stays away for up to this long between connections, and so builds a backlog. */
  maxAbsenceMs?: number;
  /** Makes the consumer a standby that takes part in balancing. */
  instanceId?: string;
}

/** The instances that compete for one partition share this, as they would share a row of a database. */
export class ConsumerProgress {
  readonly name = `audit-${randomUUID()}`;
  isRecorded = false;
  epoch = 0;
  position = 0;
}

const IDLE_TIMEOUT_MS = 4000;
const ACK_INTERVAL_MS = 300;
/** An event that ignores its barrier arrives during this delay. */
const REQUESTED_ACK_DELAY_MS = 2;
const MAX_CONNECTION_AGE_MS = 20_000;

/** Records a stream from offset 0. It moves to a random gateway after a failure, and at random times. */
export class Consumer {
  private readonly name: string;
  private readonly subscriptionPath: string;
  private readonly absenceController = new AbortController();
  private stream?: EventStream;
  private epoch?: number;
  private isStopped = false;

  constructor(
    private readonly cluster: ClusterFile,
    private readonly plan: ConsumerPlan,
    private readonly random: Random,
    private readonly addRecord: Recorder,
    readonly progress = new ConsumerProgress(),
  ) {
    this.name = progress.name;
    this.subscriptionPath = `/subscriptions/${plan.subscription?.partition?.subscriptionName ?? this.name}`;
  }

  async consumeUntilStopped(): Promise<void> {
    const { subscription } = this.plan;
    if (subscription) {
      if (!this.progress.isRecorded) this.addRecord({ kind: "consumer", consumer: this.name, ...subscription });
      this.progress.isRecorded = true;
      const { filter, partition } = subscription;
      await waitUntil(`the creation of ${this.name}`, () =>
        this.changeSubscription("PUT", "", {
          filter: { ...filter, tenant: undefined },
          start: "earliest",
          partitions: partition?.count,
          order: partition?.order,
        }),
      );
    }
    for (let attempt = 1; !this.isStopped; attempt++) {
      await this.consumeConnection(attempt).catch((error: unknown) => {
        if (error instanceof StreamRefusedError && !this.isExpectedRefusal(error.reply)) {
          this.addRecord({ kind: "failure", detail: `${this.name}: ${JSON.stringify(error.reply.body)}` });
        }
      });
      const absenceMs = 50 + this.random.drawInteger(this.plan.maxAbsenceMs ?? 1);
      await sleep(absenceMs, undefined, { signal: this.absenceController.signal }).catch(() => sleep(50));
    }
  }

  endAbsences(): void {
    this.absenceController.abort();
  }

  stop(): void {
    this.isStopped = true;
    this.stream?.close();
  }

  private isExpectedRefusal({ status, body }: Reply): boolean {
    const isRemoved = this.plan.subscription?.isChanging === true && body.code === "partition_not_found";
    return isRemoved || [429, 503, 504].includes(status);
  }

  /** A redacted reader connects as a browser does, with a ticket for `path` and no token. */
  private async authorizeStream(path: string): Promise<{ url: string; token?: string }> {
    const { token } = this.cluster;
    if (!this.plan.subscription?.isRedacted) return { url: this.drawGatewayUrl() + path, token };
    const options = { token, body: { path }, timeoutMs: IDLE_TIMEOUT_MS };
    const reply = await sendRequest("POST", `${this.drawGatewayUrl()}/v1/tickets`, options);
    if (reply.status !== 200) throw new StreamRefusedError(reply);
    return { url: this.drawGatewayUrl() + String(reply.body.path) };
  }

  private async consumeConnection(attempt: number): Promise<void> {
    const { subscription, transport, instanceId } = this.plan;
    const query = new URLSearchParams(
      subscription && { instance_id: instanceId ?? this.name, attempt: String(attempt) },
    );
    if (!subscription?.resumesFromCursor) query.set("after_offset", String(this.progress.position));
    if (subscription?.partition) query.set("partition", String(subscription.partition.index));
    if (instanceId !== undefined) for (const parameter of ["standby", "balance"]) query.set(parameter, "true");
    if (subscription && this.random.drawInteger(2) === 0) query.set("compression", "zstd");
    const path = `/v1${subscription ? this.subscriptionPath : ""}/events?${query.toString()}`;
    const { url, token } = await this.authorizeStream(path);
    this.epoch = undefined;
    const stream = await openStream(
      transport,
      url,
      { token, timeoutMs: IDLE_TIMEOUT_MS },
      {
        onEvent: (json) => this.recordEvent(json),
        onControl: (control) => this.recordControl(control),
      },
    );
    this.stream = stream;
    const ackTimer = setInterval(() => void this.sendAck(), ACK_INTERVAL_MS);
    const closeTimer = setTimeout(
      () => stream.close(),
      this.isStopped ? 0 : this.random.drawInteger(MAX_CONNECTION_AGE_MS),
    );
    await stream.closed;
    clearInterval(ackTimer);
    clearTimeout(closeTimer);
  }

  private recordEvent(json: string): void {
    if (!this.holdsPartition()) return;
    this.progress.position = parseOffset(json);
    if (this.plan.subscription?.isRedacted) json = JSON.stringify(JSON.parse(json));
    this.addRecord(
      this.plan.subscription
        ? { kind: "delivery", consumer: this.name, offset: this.progress.position, checksum: crc32(json) }
        : { kind: "event", json, timeMs: Date.now() },
    );
  }

  private recordControl(control: Control): void {
    if (control.type === "ready" && this.plan.subscription) {
      this.epoch = control.consumer_epoch!;
      this.progress.epoch = Math.max(this.progress.epoch, this.epoch);
    }
    if (!this.holdsPartition()) return;
    this.progress.position = control.after_offset ?? control.scanned_offset ?? this.progress.position;
    if (!this.plan.subscription) return;
    this.addRecord({ kind: "control", consumer: this.name, control });
    if (control.type === "ack_request") setTimeout(() => void this.sendAck(), REQUESTED_ACK_DELAY_MS);
    if (control.type === "release_request") setTimeout(() => this.stream?.close(), ACK_INTERVAL_MS);
    if (control.type === "acked")
      this.addRecord({ kind: "ack_confirmed", consumer: this.name, offset: control.acked_offset! });
    if (control.type === "superseded" && this.plan.instanceId === undefined)
      this.addRecord({ kind: "failure", detail: `${this.name} was superseded by an earlier attempt` });
  }

  /** An instance may still receive messages after another one has got a higher epoch. */
  private holdsPartition(): boolean {
    return !this.isStopped && (this.plan.instanceId === undefined || this.epoch === this.progress.epoch);
  }

  private async sendAck(): Promise<void> {
    if (this.epoch === undefined || !this.holdsPartition()) return;
    const partition = this.plan.subscription?.partition?.index;
    const ack = { partition, consumer_epoch: this.epoch, offset: this.progress.position };
    this.addRecord({ kind: "ack_sent", consumer: this.name, offset: ack.offset });
    if (this.stream?.sendMessage) this.stream.sendMessage(ack);
    else if (await this.changeSubscription("POST", "/acks", ack)) {
      this.addRecord({ kind: "ack_confirmed", consumer: this.name, offset: ack.offset });
    }
  }

  /** Returns whether the change was confirmed. */
  private changeSubscription(method: string, pathSuffix: string, body: object): Promise<boolean> {
    const url = `${this.drawGatewayUrl()}/v1${this.subscriptionPath}${pathSuffix}`;
    return sendRequest(method, url, { token: this.cluster.token, body, timeoutMs: IDLE_TIMEOUT_MS }).then(
      (reply) => reply.status === 200,
      () => false,
    );
  }

  private drawGatewayUrl(): string {
    return this.random.drawElement(getNodeUrls(this.cluster, "gateway"));
  }
}

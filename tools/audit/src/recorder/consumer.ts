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
import { type ClusterFile, type Control, type Filter, getNodeUrls } from "../client/model.js";
import type { Recorder } from "../history.js";
import { waitUntil } from "../wait.js";
import type { Random } from "./random.js";

export interface ConsumerPlan {
  transport: Transport;
  /** Absent for the consumer that records the whole feed from `/v1/events`. */
  subscription?: { filter: Filter; resumesFromCursor: boolean };
}

const IDLE_TIMEOUT_MS = 4000;
const ACK_INTERVAL_MS = 300;
const MAX_CONNECTION_AGE_MS = 20_000;

/** Records a stream from offset 0. It moves to a random gateway after a failure, and at random times. */
export class Consumer {
  private readonly name = `audit-${randomUUID()}`;
  private stream?: EventStream;
  private epoch?: number;
  private isStopped = false;
  position = 0;

  constructor(
    private readonly cluster: ClusterFile,
    private readonly plan: ConsumerPlan,
    private readonly random: Random,
    private readonly addRecord: Recorder,
  ) {}

  async consumeUntilStopped(): Promise<void> {
    const { subscription } = this.plan;
    if (subscription) {
      this.addRecord({ kind: "consumer", consumer: this.name, ...subscription });
      await waitUntil(`the creation of ${this.name}`, () =>
        this.changeSubscription("PUT", "", { filter: subscription.filter, start: "earliest" }),
      );
    }
    for (let attempt = 1; !this.isStopped; attempt++) {
      await this.consumeConnection(attempt).catch((error: unknown) => {
        if (error instanceof StreamRefusedError && ![429, 503, 504].includes(error.reply.status)) {
          this.addRecord({ kind: "failure", detail: `${this.name}: ${JSON.stringify(error.reply.body)}` });
        }
      });
      await sleep(50);
    }
  }

  stop(): void {
    this.isStopped = true;
    this.stream?.close();
  }

  private async consumeConnection(attempt: number): Promise<void> {
    const { subscription, transport } = this.plan;
    const query = new URLSearchParams(subscription && { instance_id: this.name, attempt: String(attempt) });
    if (!subscription?.resumesFromCursor) query.set("after_offset", String(this.position));
    if (subscription && this.random.drawInteger(2) === 0) query.set("compression", "zstd");
    const url = `${this.drawGatewayUrl()}/v1${subscription ? `/subscriptions/${this.name}` : ""}/events?${query.toString()}`;
    this.epoch = undefined;
    const stream = await openStream(
      transport,
      url,
      { token: this.cluster.token, timeoutMs: IDLE_TIMEOUT_MS },
      {
        onEvent: (json) => this.recordEvent(json),
        onControl: (control) => this.recordControl(control),
      },
    );
    this.stream = stream;
    const ackTimer = setInterval(() => void this.sendAck(stream), ACK_INTERVAL_MS);
    const closeTimer = setTimeout(
      () => stream.close(),
      this.isStopped ? 0 : this.random.drawInteger(MAX_CONNECTION_AGE_MS),
    );
    await stream.closed;
    clearInterval(ackTimer);
    clearTimeout(closeTimer);
  }

  private recordEvent(json: string): void {
    this.position = parseOffset(json);
    this.addRecord(
      this.plan.subscription
        ? { kind: "delivery", consumer: this.name, offset: this.position, checksum: crc32(json) }
        : { kind: "event", json, timeMs: Date.now() },
    );
  }

  private recordControl(control: Control): void {
    this.position = control.after_offset ?? control.scanned_offset ?? this.position;
    if (!this.plan.subscription) return;
    this.addRecord({ kind: "control", consumer: this.name, control });
    if (control.type === "ready") this.epoch = control.consumer_epoch;
    if (control.type === "acked")
      this.addRecord({ kind: "ack_confirmed", consumer: this.name, offset: control.acked_offset! });
    if (control.type === "superseded")
      this.addRecord({ kind: "failure", detail: `${this.name} was superseded by an earlier attempt` });
  }

  private async sendAck(stream: EventStream): Promise<void> {
    if (this.epoch === undefined) return;
    const ack = { consumer_epoch: this.epoch, offset: this.position };
    this.addRecord({ kind: "ack_sent", consumer: this.name, offset: ack.offset });
    if (stream.sendMessage) stream.sendMessage(ack);
    else if (await this.changeSubscription("POST", "/acks", ack)) {
      this.addRecord({ kind: "ack_confirmed", consumer: this.name, offset: ack.offset });
    }
  }

  /** Returns whether the change was confirmed. */
  private changeSubscription(method: string, pathSuffix: string, body: object): Promise<boolean> {
    const url = `${this.drawGatewayUrl()}/v1/subscriptions/${this.name}${pathSuffix}`;
    return sendRequest(method, url, { token: this.cluster.token, body, timeoutMs: IDLE_TIMEOUT_MS }).then(
      (reply) => reply.status === 200,
      () => false,
    );
  }

  private drawGatewayUrl(): string {
    return this.random.drawElement(getNodeUrls(this.cluster, "gateway"));
  }
}

import { createReadStream, createWriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import { createGunzip, createGzip } from "node:zlib";
import type { Command, Control, Filter, Partition, PhoneRecord, Reply, Signal } from "./client/model.js";

/** Distinguishes the audit's calls from background load. */
export const INTERACTION_PREFIX = "audit-";

/** The audit's calls on a connected trunk, whose signals it does not send. */
export const TRUNK_INTERACTION_ID = `${INTERACTION_PREFIX}trunk`;

/** The `user_data` of a key or speech that began while its phone was masked. */
export const SENSITIVE_INPUT = "audit-sensitive";

export interface Interval {
  startMs: number;
  endMs: number;
}

/** One attempt. `reply` is absent after a connection error or a timeout. Times are Unix milliseconds. */
export interface Attempt extends Interval {
  url: string;
  reply?: Reply;
}

/** `tenant` is the sender's, and is absent in a recording without tenants. */
export type Action = { tenant?: string } & (
  | { kind: "command"; callId?: string; legId?: string; command: Command & { request_id: string } }
  | { kind: "signal"; callId: string; signal: Signal }
  | { kind: "read"; callId: string }
);

export interface SubscriptionPlan {
  filter: Filter;
  resumesFromCursor: boolean;
  partition?: Partition;
  /** The reader's token redacts numbers and content. Its checksums cover the JSON that `JSON.stringify` writes. */
  isRedacted?: boolean;
  /** `change` records replace the filter and the partition count. */
  isChanging?: boolean;
}

/** A confirmed change of the changing subscription. `afterOffset` is absent if the change was active before its reply. */
export interface ChangeRecord {
  kind: "change";
  filter: Filter;
  partitionCount: number;
  /** The last offset that the client had seen before its first attempt. */
  seenOffset: number;
  afterOffset?: number;
}

export interface FaultRecord extends Interval {
  kind: "fault";
  name: string;
  hostIds: string[];
  /** A time in which the nodes at `failedUrls` had no majority, and all others had one. */
  outage?: Interval & { failedUrls: string[] };
  /** An instance of the trunk exited, so estimates may be final. */
  endsInstance?: boolean;
  /** An instance was killed, or may have been silent for `trunk_timeout`. */
  losesLegs?: boolean;
}

/** Commands that one WebSocket sent to one call without waiting, each with the status and sequence of its reply. */
export interface PipelineRecord extends Interval {
  kind: "pipeline";
  callId: string;
  replies: { status?: number; sequence?: number }[];
}

export type ConsumerRecord = { consumer: string } & (
  | ({ kind: "consumer" } & SubscriptionPlan)
  | { kind: "control"; control: Control }
  | { kind: "delivery"; offset: number; checksum: number }
  | { kind: "ack_sent" | "ack_confirmed"; offset: number }
);

/** What a client sent or received. `event` records are the unfiltered feed from its first event, and `foreign` ones name another tenant's call. */
export type HistoryRecord =
  | (Action & Attempt)
  | { kind: "foreign"; action: Action; reply?: Reply }
  | ConsumerRecord
  | ChangeRecord
  | FaultRecord
  | PipelineRecord
  | { kind: "phone"; phone: PhoneRecord }
  | { kind: "copy"; gatewayUrl: string; checksum: number }
  | { kind: "event"; json: string; timeMs: number }
  | { kind: "snapshot"; offset: number; sequenceSum: number }
  | { kind: "journal"; callId: string; offsets: number[] }
  | { kind: "state"; callId: string; expected: unknown; actual: unknown }
  | { kind: "failure"; detail: string };

export type Recorder = (record: HistoryRecord) => void;

const LINES_PER_WRITE = 2000;

/** Writes records as gzip-compressed JSON lines. */
export class HistoryWriter {
  private readonly gzip = createGzip({ level: 1, chunkSize: 1 << 20 });
  private readonly finished: Promise<void>;
  private readonly lines: string[] = [];

  constructor(path: string) {
    this.finished = pipeline(this.gzip, createWriteStream(path));
  }

  writeRecord(record: HistoryRecord): void {
    if (this.lines.push(`${JSON.stringify(record)}\n`) === LINES_PER_WRITE)
      this.gzip.write(this.lines.splice(0).join(""));
  }

  close(): Promise<void> {
    this.gzip.end(this.lines.join(""));
    return this.finished;
  }
}

export async function readHistory(path: string, addRecord: Recorder): Promise<void> {
  for await (const line of createInterface({ input: createReadStream(path).pipe(createGunzip()) })) {
    addRecord(JSON.parse(line) as HistoryRecord);
  }
}

import { createReadStream, createWriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import { createGunzip, createGzip } from "node:zlib";
import type { Command, Control, Filter, Partition, Reply, Signal } from "./client/model.js";

/** Distinguishes the audit's calls from background load. */
export const INTERACTION_PREFIX = "audit-";

/** One attempt. `reply` is absent after a connection error or a timeout. Times are Unix milliseconds. */
export interface Attempt {
  url: string;
  startMs: number;
  endMs: number;
  reply?: Reply;
}

/** `tenant` is the sender's, and is absent in a recording without tenants. */
export type Action = { tenant?: string } & (
  | { kind: "command"; callId?: string; legId?: string; command: Command & { request_id: string } }
  | { kind: "signal"; callId: string; signal: Signal }
  | { kind: "read"; callId: string }
);

export type ConsumerRecord = { consumer: string } & (
  | { kind: "consumer"; filter: Filter; resumesFromCursor: boolean; partition?: Partition }
  | { kind: "control"; control: Control }
  | { kind: "delivery"; offset: number; checksum: number }
  | { kind: "ack_sent" | "ack_confirmed"; offset: number }
);

/** What a client sent or received. `event` records are the unfiltered feed from its first event, and `foreign` ones name another tenant's call. */
export type HistoryRecord =
  | (Action & Attempt)
  | { kind: "foreign"; action: Action; reply?: Reply }
  | ConsumerRecord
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

import { sha256 } from "@noble/hashes/sha2.js";
import { v7 as generateUuidV7 } from "uuid";
import { CallswitchError, requireIntegers } from "../errors.js";
import type { OwnedShards } from "../generated/schemas.js";
import type { Endpoints } from "./endpoints.js";
import { appendQuery } from "./paths.js";
import type { Requests } from "./requests.js";
import type { RoutingOptions } from "./retries.js";

const REFRESH_INTERVAL_MS = 1000;
/** A creation that takes this long may be on an offline shard. A single URL's first attempt must still be open when that is known. */
const OUTAGE_REFRESH_INTERVAL_MS = 200;
const MIN_REPLACEMENT_TIME_MS = 400;
const ENCODER = new TextEncoder();

/**
 * Learns which shards should take new calls, and generates request ids that select them. The cluster derives a call's shard from the
 * request id alone, so outdated knowledge costs only time.
 */
export class CreationShards {
  /** The path whose response `handleResponse` takes. */
  readonly path: string;
  #application = "";
  #shardCount = 0;
  #preferred = new Set<number>();
  #offline = new Set<number>();
  #lastRefreshMs = -Infinity;
  #firstRefresh: Promise<void> | undefined;

  constructor(
    private readonly requests: Requests,
    private readonly endpoints: Endpoints,
    private readonly site: string | undefined,
  ) {
    this.path = appendQuery("/v1/shards", { site });
  }

  /**
   * Sends a creation under a generated id. A second id would create a second call if the first can still take effect, so it follows
   * only a refusal, which means that every attempt has ended with no effect.
   */
  async sendCreation<T>(
    timeoutMs: number,
    send: (requestId: string, options: RoutingOptions & { timeoutMs: number }) => Promise<T>,
  ): Promise<T> {
    requireIntegers(1, { timeoutMs });
    const deadlineMs = performance.now() + timeoutMs;
    if (this.site !== undefined) {
      this.#refreshIfOlder(REFRESH_INTERVAL_MS);
      await this.#firstRefresh;
    }
    for (;;) {
      const requestId = this.generateId();
      const isShardOffline = () => this.#preferred.size > 0 && this.#offline.has(this.predictShard(requestId)!);
      const timer = setInterval(() => this.#refreshIfOlder(OUTAGE_REFRESH_INTERVAL_MS), OUTAGE_REFRESH_INTERVAL_MS);
      try {
        const remainingMs = Math.max(1, Math.ceil(deadlineMs - performance.now()));
        return await send(requestId, { timeoutMs: remainingMs, isShardOffline });
      } catch (error) {
        const refused = error instanceof CallswitchError && error.outcome === "refused" && error.code !== "aborted";
        if (!refused || !isShardOffline() || deadlineMs - performance.now() < MIN_REPLACEMENT_TIME_MS) throw error;
      } finally {
        clearInterval(timer);
      }
    }
  }

  /** Returns a UUIDv7 that selects the shard of `relatedCallId` if that is online, and otherwise a preferred one. */
  generateId(relatedCallId?: string): string {
    if (this.site !== undefined || relatedCallId !== undefined || this.#offline.size > 0) {
      this.#refreshIfOlder(REFRESH_INTERVAL_MS);
    }
    const related = Number.parseInt(relatedCallId?.slice(1) ?? "", 10);
    const shards = this.#isShard(related) && !this.#offline.has(related) ? new Set([related]) : this.#preferred;
    for (;;) {
      const requestId = generateUuidV7();
      if (shards.size === 0 || shards.size === this.#shardCount || shards.has(this.predictShard(requestId)!)) {
        return requestId;
      }
    }
  }

  /** Returns the shard of the call that `requestId` creates, once a node has reported the shard count. */
  predictShard(requestId: string): number | undefined {
    if (this.#shardCount === 0) return undefined;
    const hash = sha256
      .create()
      .update(ENCODER.encode(this.#application))
      .update(Uint8Array.of(0xff))
      .update(ENCODER.encode(requestId))
      .digest();
    const remainder = Number(new DataView(hash.buffer, hash.byteOffset).getBigInt64(8) % BigInt(this.#shardCount));
    return (remainder + this.#shardCount) % this.#shardCount;
  }

  /** A node that is cut off, or of release 0.3.0, prefers no shard. That does not replace the answer of another node. */
  handleResponse({ application, shard_count, creation_shards = [], offline_shards = [] }: OwnedShards): void {
    if (!(shard_count > 0) || (creation_shards.length === 0 && this.#preferred.size > 0)) return;
    this.#application = application;
    this.#shardCount = shard_count;
    this.#preferred = new Set(creation_shards.filter((shard) => this.#isShard(shard)));
    this.#offline = new Set(offline_shards);
  }

  #isShard(value: number): boolean {
    return Number.isInteger(value) && value >= 0 && value < this.#shardCount;
  }

  #refreshIfOlder(maxAgeMs: number): void {
    if (performance.now() - this.#lastRefreshMs < maxAgeMs) return;
    this.#lastRefreshMs = performance.now();
    const refresh = this.requests.fetchOnce<OwnedShards>(this.endpoints.currentUrl, this.path).then((response) => {
      if (response) this.handleResponse(response);
    });
    this.#firstRefresh ??= refresh;
  }
}

import type { OwnedShards } from "../generated/schemas.js";
import type { CreationShards } from "./creation-shards.js";
import type { Endpoints } from "./endpoints.js";
import type { Requests } from "./requests.js";
import type { Route } from "./retries.js";

/** Keeps the refreshes of a low-rate client to a tenth of its requests. */
const REQUESTS_PER_REFRESHED_URL = 10;
const REFRESH_INTERVAL_MS = 1000;

/**
 * Learns which of a client's URLs owns each shard, by asking each one about itself. It never uses another address, and
 * a node forwards what it does not own, so an outdated or proxied answer costs only that hop.
 */
export class ShardOwners {
  readonly #routesByShard = new Map<number, Route>();
  #requestCount = 0;
  #nextRefreshMs = 0;

  constructor(
    private readonly requests: Requests,
    private readonly endpoints: Endpoints,
    private readonly creationShards: CreationShards,
  ) {}

  /** Returns the route for one request to `callId`, if its owner is known. A creation has only its `requestId`. */
  routeRequest(callId: string | undefined, requestId = ""): Route | undefined {
    if (
      ++this.#requestCount >= REQUESTS_PER_REFRESHED_URL * this.endpoints.urls.length &&
      performance.now() >= this.#nextRefreshMs
    ) {
      this.#requestCount = 0;
      this.#nextRefreshMs = performance.now() + REFRESH_INTERVAL_MS;
      for (const url of this.endpoints.urls) void this.#refreshShards(url);
    }
    // While a creation's shard is unknown, any owner spares the gateways.
    const shard =
      callId === undefined
        ? (this.creationShards.predictShard(requestId) ?? Math.floor(Math.random() * this.#routesByShard.size))
        : Number.parseInt(callId.slice(1), 10);
    return this.#routesByShard.get(shard);
  }

  async #refreshShards(url: string): Promise<void> {
    const route = { url, reportFailure: () => this.#forgetShards(url) };
    const response = await this.requests.fetchOnce<OwnedShards>(url, this.creationShards.path);
    this.#forgetShards(url);
    if (!Array.isArray(response?.owned_shards)) return;
    this.creationShards.handleResponse(response);
    if (response.degraded) this.endpoints.reportFailure(url);
    for (const shard of response.owned_shards) this.#routesByShard.set(shard, route);
  }

  #forgetShards(url: string): void {
    for (const [shard, route] of this.#routesByShard) {
      if (route.url === url) this.#routesByShard.delete(shard);
    }
  }
}

/**
 * A single URL may be a load balancer's, which sends some attempts to an unresponsive node. Only another attempt can reach a
 * different node, so the first attempts have a short timeout.
 */
export const SHORT_ATTEMPT_COUNT = 6;
export const SHORT_ATTEMPT_TIMEOUT_MS = 400;
const RESPONSE_WEIGHT = 1 / 8;
/** A request on a new connection takes up to four round trips: one for TCP, two for TLS 1.2 and its own. */
const ROUND_TRIPS_PER_ATTEMPT = 5;
const MAX_DURATION_FACTOR = 1.5;
const MAX_LINK_TIMEOUT_MS = 5000;

/** Interchangeable nodes. Uses one, chosen at random, until it fails or one of the client's site is serving. */
export class Endpoints {
  readonly urls: readonly string[];
  #index: number;
  /** The URLs in the client's site, and those of them that were serving at their last check and have not failed since. */
  readonly #localUrls = new Set<string>();
  readonly #servingLocalUrls = new Set<string>();
  /** The moving average of the fraction of responses that took over half of a short attempt's timeout. */
  #slowResponseFraction = 0;
  /** An upper bound of the round-trip time. One fast response lowers it at once, so a slow node raises it little. */
  #roundTripMs: number | undefined;
  #maxDurationMs = 0;

  constructor(urls: readonly string[]) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/[^/]/.test(url))) {
      throw new TypeError(`Expected at least one URL, each http:// or https://, but got ${JSON.stringify(urls)}`);
    }
    this.urls = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#index = Math.floor(Math.random() * urls.length);
  }

  get currentUrl(): string {
    return this.urls[this.#index]!;
  }

  get hasSingleUrl(): boolean {
    return this.urls.length === 1;
  }

  /** False while most responses are slow, because short attempts would only add to an overloaded cluster's work. */
  get allowsShortAttempts(): boolean {
    return this.hasSingleUrl && this.#slowResponseFraction < 0.5;
  }

  /**
   * The time that the link to a single URL needs for a request on a new connection. A timeout closes its connection, so
   * shorter attempts would all fail. The slowest response so far bounds it, because the first one included a handshake.
   */
  get minAttemptTimeoutMs(): number {
    if (!this.hasSingleUrl) return 0;
    const estimateMs = ROUND_TRIPS_PER_ATTEMPT * (this.#roundTripMs ?? 0);
    return Math.min(estimateMs, MAX_DURATION_FACTOR * this.#maxDurationMs, MAX_LINK_TIMEOUT_MS);
  }

  /** Returns `suggestedUrl` only if it is configured, because the token must go nowhere else. Otherwise avoids `previousUrl`. */
  selectReplacement(previousUrl: string, suggestedUrl: string): string {
    const otherUrls = (this.#servingLocalUrls.size > 0 ? [...this.#servingLocalUrls] : this.urls).filter(
      (url) => url !== previousUrl,
    );
    if (otherUrls.includes(suggestedUrl)) return suggestedUrl;
    return otherUrls[Math.floor(Math.random() * otherUrls.length)] ?? previousUrl;
  }

  /** Returns whether `url` is in another site, while a node of the client's site is serving. */
  shouldLeave(url: string): boolean {
    return this.#servingLocalUrls.size > 0 && !this.#localUrls.has(url);
  }

  /** Returns whether a stream that left `url` would only return to it. */
  isOnlyLocalUrl(url: string): boolean {
    return this.#localUrls.size === 1 && this.#localUrls.has(url);
  }

  isServingLocally(url: string): boolean {
    return this.#servingLocalUrls.has(url);
  }

  reportLocation(url: string, isLocal: boolean, isServing: boolean): void {
    this.#localUrls[isLocal ? "add" : "delete"](url);
    this.#servingLocalUrls[isLocal && isServing ? "add" : "delete"](url);
    if (this.shouldLeave(this.currentUrl)) this.#selectLocalUrl();
  }

  /** Records the time until a node's response to a request or a stream. */
  reportLatency(durationMs: number): void {
    const previousMs = this.#roundTripMs ?? durationMs;
    this.#roundTripMs = Math.min(durationMs, previousMs + RESPONSE_WEIGHT * (durationMs - previousMs));
    this.#maxDurationMs = Math.max(this.#maxDurationMs, durationMs);
  }

  reportSuccess(durationMs: number): void {
    this.reportLatency(durationMs);
    const sample = durationMs > SHORT_ATTEMPT_TIMEOUT_MS / 2 ? 1 : 0;
    this.#slowResponseFraction += RESPONSE_WEIGHT * (sample - this.#slowResponseFraction);
  }

  /** Concurrent failures of one node advance the selection only once. */
  reportFailure(url: string): void {
    this.#servingLocalUrls.delete(url);
    if (url !== this.currentUrl) return;
    if (this.#servingLocalUrls.size > 0) this.#selectLocalUrl();
    else this.#index = (this.#index + 1) % this.urls.length;
  }

  #selectLocalUrl(): void {
    const candidates = [...this.#servingLocalUrls];
    this.#index = this.urls.indexOf(candidates[Math.floor(Math.random() * candidates.length)]!);
  }
}

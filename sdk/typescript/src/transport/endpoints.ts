/** Interchangeable nodes. Uses one, chosen at random, until it fails. */
export class Endpoints {
  readonly #urls: string[];
  #index: number;

  constructor(urls: readonly string[]) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/[^/]/.test(url))) {
      throw new TypeError(`Expected at least one URL, each http:// or https://, but got ${JSON.stringify(urls)}`);
    }
    this.#urls = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#index = Math.floor(Math.random() * urls.length);
  }

  get currentUrl(): string {
    return this.#urls[this.#index]!;
  }

  /** Concurrent failures of one node advance the selection only once. */
  reportFailure(url: string): void {
    if (url === this.currentUrl) this.#index = (this.#index + 1) % this.#urls.length;
  }
}

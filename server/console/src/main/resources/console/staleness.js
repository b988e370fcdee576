/** @import { View } from "./main.js" */
import { formatUtcTime } from "./format.js";

/** How late a refresh may be, beyond twice the duration of the previous one. */
const TOLERANCE_MS = 2000;

/** Marks a view's content as old when its refresh fails or is late, as with a gateway that hangs or a hidden tab. */
export class StalenessIndicator {
  /** @type {WeakMap<View, {refreshedAtMs: number, staleAtMs: number}>} */
  #timesByView = new WeakMap();
  #timer = 0;
  #content;
  #notice;

  /**
   * @param {HTMLElement} content
   * @param {HTMLElement} notice
   */
  constructor(content, notice) {
    this.#content = content;
    this.#notice = notice;
  }

  /**
   * @param {View} view
   * @param {number} startedAtMs
   * @param {number} refreshIntervalMs
   */
  recordSuccess(view, startedAtMs, refreshIntervalMs) {
    const nowMs = Date.now();
    const staleAtMs = nowMs + refreshIntervalMs + 2 * (nowMs - startedAtMs) + TOLERANCE_MS;
    this.#timesByView.set(view, { refreshedAtMs: startedAtMs, staleAtMs });
    this.showView(view);
  }

  /** @param {View} view */
  recordFailure(view) {
    const times = this.#timesByView.get(view);
    if (times) times.staleAtMs = 0;
    this.showView(view);
  }

  /** @param {View} [view] */
  showView(view) {
    clearTimeout(this.#timer);
    const times = view && this.#timesByView.get(view);
    const stale = times !== undefined && Date.now() >= times.staleAtMs;
    this.#content.classList.toggle("stale", stale);
    this.#notice.textContent = stale
      ? `Out of date: this page shows the state at ${formatUtcTime(new Date(times.refreshedAtMs).toISOString())} UTC.`
      : "";
    if (times && !stale) this.#timer = window.setTimeout(() => this.showView(view), times.staleAtMs - Date.now());
  }
}

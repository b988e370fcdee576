/** @typedef {Map<string, number>} Metrics The values of one scrape, by name with labels. */

/**
 * @param {string} text in the Prometheus text format, with no timestamps
 * @returns {Metrics}
 */
export function parseMetrics(text) {
  return new Map([...text.matchAll(/^(\w.*) (\S+)$/gm)].map(([, series = "", value]) => [series, Number(value)]));
}

/**
 * Estimates a quantile of the durations that a histogram recorded between two scrapes, by linear interpolation.
 *
 * @param {Metrics} previous
 * @param {Metrics} current
 * @param {string} name
 * @param {number} quantile above 0 and at most 1
 * @returns {number | null} null if there was no duration, or if the node restarted
 */
export function estimateQuantileMs(previous, current, name, quantile) {
  const prefix = `${name}_bucket{le="`;
  const buckets = [...current]
    .filter(([series]) => series.startsWith(prefix))
    .map(([series, count]) => ({
      boundMs: 1000 * parseFloat(series.slice(prefix.length).replace("+Inf", "Infinity")),
      count: count - (previous.get(series) ?? 0),
    }));
  const rank = quantile * (buckets.at(-1)?.count ?? 0);
  if (rank === 0 || buckets.some(({ count }) => count < 0)) return null;
  const lower = buckets.findLast(({ count }) => count < rank) ?? { boundMs: 0, count: 0 };
  const upper = buckets.find(({ boundMs, count }) => count >= rank && boundMs < Infinity);
  if (!upper) return lower.boundMs;
  return lower.boundMs + ((upper.boundMs - lower.boundMs) * (rank - lower.count)) / (upper.count - lower.count);
}

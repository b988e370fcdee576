const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | null} value */
export function formatCount(value) {
  return value === null ? "–" : COUNT_FORMAT.format(value);
}

/** @param {number | null} value */
export function formatCompact(value) {
  return value === null ? "–" : COMPACT_FORMAT.format(value);
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes < 1) return `${formatCompact(seconds)} s`;
  if (minutes < 60) return `${minutes} min ${Math.floor(seconds % 60)} s`;
  return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/**
 * Returns the time of day, to the millisecond.
 * @param {string} timestamp in RFC 3339
 */
export function formatUtcTime(timestamp) {
  return new Date(timestamp).toISOString().slice("0000-00-00T".length, -"Z".length);
}

/** @param {unknown} value */
export function formatValue(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** @param {object} fields */
export function formatFields(fields) {
  return Object.entries(fields)
    .map(([name, value]) => `${name}: ${formatValue(value)}`)
    .join(", ");
}

/** @import { Content } from "./dom.js" */
import { createElement } from "./dom.js";

const MAX_SUMMARY_LENGTH = 200;
const DEBOUNCE_MS = 150;

/** @type {Record<string, string>} */
const STATUS_CLASSES = {
  online: "healthy",
  active: "healthy",
  answered: "healthy",
  current: "healthy",
  catching_up: "warning",
  draining: "warning",
  partial: "warning",
  removing: "warning",
  lagging: "warning",
  blocked: "warning",
  stalled: "warning",
  disconnected: "warning",
  offline: "critical",
  incompatible: "critical",
  unreachable: "critical",
  down: "critical",
  lost: "critical",
  expired: "critical",
};

/**
 * @template Row
 * @typedef {{title: string, render: (row: Row) => Content, alignRight?: boolean}} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 */
export function renderTable(columns, rows) {
  const headers = columns.map((column) => createElement("th", getCellAttributes(column), column.title));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...rows.map((row) => renderRow(columns, row))),
  );
}

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row} row
 */
export function renderRow(columns, row) {
  const cells = columns.map((column) => createElement("td", getCellAttributes(column), column.render(row)));
  return createElement("tr", {}, ...cells);
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export function renderPanel(title, ...children) {
  return createElement("section", { class: "panel", "aria-label": title }, createElement("h2", {}, title), ...children);
}

/**
 * Runs `refreshContent` after a pause in typing. The next periodic refresh repeats a failed one, and shows its error.
 * @param {HTMLInputElement} input
 * @param {() => Promise<void>} refreshContent
 */
export function refreshOnInput(input, refreshContent) {
  let timer = 0;
  input.addEventListener("input", () => {
    clearTimeout(timer);
    timer = window.setTimeout(() => refreshContent().catch(() => {}), DEBOUNCE_MS);
  });
}

/** @param {string} status */
export function renderStatus(status) {
  return createElement("span", { class: `badge ${STATUS_CLASSES[status] ?? "muted"}` }, status.replace("_", " "));
}

/**
 * Renders the start of `text` on one line.
 * @param {string} text
 * @param {"span" | "summary"} tag
 */
export function renderTruncated(text, tag = "span") {
  return createElement(tag, { class: "truncated muted" }, text.slice(0, MAX_SUMMARY_LENGTH));
}

/** @param {string} callId */
export function formatCallUrl(callId) {
  return `#/calls?${new URLSearchParams({ id: callId })}`;
}

/** @param {string} callId */
export function renderCallLink(callId) {
  return createElement("a", { href: formatCallUrl(callId) }, callId);
}

/** @param {{alignRight?: boolean}} column */
function getCellAttributes(column) {
  return { class: column.alignRight ? "align-right" : "" };
}

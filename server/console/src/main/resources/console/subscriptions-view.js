/** @import { PartitionState, Subscription } from "@callswitch/sdk" */
import { sendRequest } from "./api.js";
import { refreshOnInput, renderPanel, renderStatus, renderTable, renderTruncated } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatFields } from "./format.js";

/** Longer than the default, because each request makes the gateway visit every subscription. */
const REFRESH_INTERVAL_MS = 2000;
/** Well above the SDKs' acknowledgment interval of one second. */
const LAGGING_SECONDS = 10;

/** @typedef {Subscription | PartitionState} Row */

/** @type {import("./components.js").Column<Row>[]} */
const COLUMNS = [
  {
    title: "Application",
    render: (row) =>
      "name" in row
        ? createElement("span", { class: "wrapped" }, [row.tenant, row.application].filter(Boolean).join("/"))
        : "",
  },
  { title: "Name and filter", render: (row) => ("name" in row ? renderName(row) : `Partition ${row.partition}`) },
  { title: "Status", render: (row) => renderStatus(getStatus(row)) },
  { title: "Connection", render: (row) => createElement("span", { class: "wrapped" }, formatConnection(row)) },
  { title: "Last acknowledgment", render: formatLastAcknowledgment, alignRight: true },
  { title: "Acknowledged offset", render: (row) => formatCount(row.acked_offset), alignRight: true },
  { title: "Lag in events", render: (row) => formatCount(row.lag_events), alignRight: true },
  { title: "Lag in time", render: (row) => formatDuration(row.lag_seconds), alignRight: true },
];

/** @returns {import("./main.js").View} */
export function createSubscriptionsView() {
  const input = createElement("input", {
    type: "search",
    maxlength: 256,
    "aria-label": "Search subscriptions",
    placeholder: "Tenant, application or subscription name",
  });
  const results = createElement("div");

  async function refreshContent() {
    const search = input.value.trim();
    /** @type {{subscriptions: Subscription[], match_count: number}} */
    const { subscriptions, match_count } = await sendRequest("GET", "/v1/subscriptions", { application: "*", search });
    if (search !== input.value.trim()) return;
    const caption = `Showing ${subscriptions.length} of ${formatCount(match_count)}, largest lag first`;
    updateChildren(
      results,
      renderTable(
        COLUMNS,
        subscriptions.flatMap((row) => [row, ...(row.partition_states ?? [])]),
      ),
      createElement("p", { class: "muted" }, caption),
    );
  }

  refreshOnInput(input, refreshContent);
  return {
    element: createElement("div", { class: "stack" }, input, renderPanel("Subscriptions", results)),
    refreshContent,
    refreshIntervalMs: REFRESH_INTERVAL_MS,
  };
}

/** @param {Subscription} subscription */
function renderName({ name, filter }) {
  return createElement(
    "div",
    { class: "wrapped" },
    createElement("strong", {}, name),
    renderTruncated(formatFields(filter) || "all events"),
  );
}

/** @param {Row} row */
function formatConnection(row) {
  if ("name" in row && row.partition_states) {
    return `${row.partition_states.filter((state) => state.connected).length} of ${row.partitions} partitions`;
  }
  const wait = row.awaited_partition === undefined ? "" : `, waits for partition ${row.awaited_partition}`;
  return row.connected ? `${row.client_address} on ${row.gateway}${wait}` : "none";
}

/** @param {Row} row */
function formatLastAcknowledgment({ last_ack_time }) {
  if (!last_ack_time) return "none";
  return `${formatDuration(Math.max(0, Math.round((Date.now() - Date.parse(last_ack_time)) / 1000)))} ago`;
}

/** @param {Row} row */
function getStatus(row) {
  if ("name" in row && row.expired) return "expired";
  if (!row.connected) return "disconnected";
  if (row.stalled) return "stalled";
  if (row.blocked) return "blocked";
  return row.lag_seconds > LAGGING_SECONDS ? "lagging" : "current";
}

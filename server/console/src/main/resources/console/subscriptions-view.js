/** @import { Subscription } from "@callswitch/sdk" */
import { sendRequest } from "./api.js";
import { renderPanel, renderStatus, renderTable, renderTruncated } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatFields } from "./format.js";

const MAX_ROW_COUNT = 100;
/** Well above the SDKs' acknowledgment interval of one second. */
const LAGGING_SECONDS = 10;

/** @type {import("./components.js").Column<Subscription>[]} */
const COLUMNS = [
  { title: "Application", render: (subscription) => subscription.application },
  { title: "Name", render: (subscription) => createElement("strong", {}, subscription.name) },
  { title: "Status", render: (subscription) => renderStatus(getStatus(subscription)) },
  { title: "Filter", render: (subscription) => renderTruncated(formatFields(subscription.filter) || "all events") },
  { title: "Acknowledged offset", render: (subscription) => formatCount(subscription.acked_offset), alignRight: true },
  { title: "Lag in events", render: (subscription) => formatCount(subscription.lag_events), alignRight: true },
  { title: "Lag in time", render: (subscription) => formatDuration(subscription.lag_seconds), alignRight: true },
];

/** @returns {import("./main.js").View} */
export function createSubscriptionsView() {
  const input = createElement("input", {
    type: "search",
    "aria-label": "Search subscriptions",
    placeholder: "Application or subscription name",
  });
  const results = createElement("div");
  /** @type {Subscription[]} */
  let subscriptions = [];

  function showMatches() {
    const text = input.value.trim().toLowerCase();
    const matches = subscriptions.filter(({ application, name }) =>
      `${application}/${name}`.toLowerCase().includes(text),
    );
    const rows = matches.slice(0, MAX_ROW_COUNT);
    const caption = `Showing ${rows.length} of ${formatCount(matches.length)}, largest lag first`;
    updateChildren(results, renderTable(COLUMNS, rows), createElement("p", { class: "muted" }, caption));
  }

  input.addEventListener("input", showMatches);
  return {
    element: createElement("div", { class: "stack" }, input, renderPanel("Subscriptions", results)),
    async refreshContent() {
      subscriptions = (await fetchSubscriptions("")).sort((first, second) => second.lag_events - first.lag_events);
      showMatches();
    },
  };
}

/**
 * @param {string} after
 * @returns {Promise<Subscription[]>}
 */
async function fetchSubscriptions(after) {
  /** @type {{subscriptions: Subscription[], next_after?: string}} */
  const page = await sendRequest("GET", "/v1/subscriptions", { application: "*", after });
  return page.subscriptions.concat(page.next_after ? await fetchSubscriptions(page.next_after) : []);
}

/** @param {Subscription} subscription */
function getStatus(subscription) {
  if (subscription.expired) return "expired";
  return subscription.lag_seconds > LAGGING_SECONDS ? "lagging" : "current";
}

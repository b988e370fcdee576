/** @import { Call, Snapshot } from "@callswitch/sdk" */
import { sendRequest } from "./api.js";
import { refreshOnInput, renderCallLink, renderPanel, renderTable, renderTruncated } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount, formatFields } from "./format.js";
import { fetchJournalPage } from "./lineage.js";
import { addTenantColumn } from "./tenants.js";

const MAX_ROW_COUNT = 50;

/** Longer than the default, because each request makes the gateway visit every live call. */
const REFRESH_INTERVAL_MS = 5000;
const CALL_ID_SYNTAX = /^c\d+-\w+$/;

/** @type {import("./components.js").Column<Call>[]} */
const COLUMNS = [
  { title: "Call", render: (call) => renderCallLink(call.call_id) },
  { title: "From", render: (call) => selectAddresses(call).from ?? "" },
  { title: "To", render: (call) => selectAddresses(call).to ?? "" },
  { title: "Queue", render: (call) => call.queue ?? "" },
  { title: "Agents", render: (call) => call.agent_ids.join(", ") },
  { title: "Legs", render: (call) => formatCount(call.legs.length), alignRight: true },
  { title: "Attributes", render: (call) => renderTruncated(formatFields(call.attributes)) },
];

/**
 * The gateway searches, so the page's work does not grow with the calls.
 * @param {string} initialText
 * @returns {import("./main.js").View}
 */
export function createSearchView(initialText) {
  const input = createElement("input", {
    type: "search",
    value: initialText,
    maxlength: 256,
    "aria-label": "Search calls",
    placeholder: "Call id, number, agent, queue or attribute value",
  });
  const results = createElement("div");

  async function refreshContent() {
    const search = input.value.trim();
    /** @type {Snapshot} */
    const { calls, call_count } = await sendRequest("GET", "/v1/snapshot", { search, limit: String(MAX_ROW_COUNT) });
    const journal = CALL_ID_SYNTAX.test(search) && (await fetchJournalPage(search, 0, 1));
    if (search !== input.value.trim()) return;
    const caption = createElement(
      "p",
      { class: "muted" },
      `Showing ${calls.length} of ${formatCount(call_count)}, oldest first.`,
    );
    if (journal) caption.append(" The call ", renderCallLink(search), " has a journal.");
    updateChildren(results, caption, renderTable(addTenantColumn(COLUMNS), calls));
  }

  input.addEventListener("input", () => {
    history.replaceState(null, "", `#/calls?${new URLSearchParams({ search: input.value })}`);
  });
  refreshOnInput(input, refreshContent);
  return {
    element: createElement("div", { class: "stack" }, input, renderPanel("Live calls", results)),
    refreshContent,
    refreshIntervalMs: REFRESH_INTERVAL_MS,
  };
}

/**
 * Prefers the leg of the customer, because the call's own addresses may be those of an agent's leg.
 * @param {Call} call
 */
function selectAddresses(call) {
  const customerLegs = call.legs.filter((leg) => !leg.agent_id);
  return customerLegs.find((leg) => leg.direction === "inbound") ?? customerLegs[0] ?? call;
}

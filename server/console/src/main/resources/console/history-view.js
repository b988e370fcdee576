/** @import { CallPage, CallSummary } from "@callswitch/sdk" */
import { sendRequest } from "./api.js";
import { renderCallLink, renderPanel, renderStatus, renderTable } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatDuration } from "./format.js";
import { addTenantColumn } from "./tenants.js";

const PAGE_SIZE = 50;
const REFRESH_INTERVAL_MS = 10_000;

const FIELDS = [
  { name: "number", label: "Number", type: "search" },
  { name: "agent_id", label: "Agent", type: "search" },
  { name: "queue", label: "Queue", type: "search" },
  { name: "interaction_id", label: "Interaction", type: "search" },
  { name: "from_time", label: "Started from (UTC)", type: "datetime-local" },
  { name: "to_time", label: "Started before (UTC)", type: "datetime-local" },
];

/** @type {import("./components.js").Column<CallSummary>[]} */
const COLUMNS = [
  { title: "Call", render: (call) => renderCallLink(call.call_id) },
  { title: "Started (UTC)", render: (call) => (call.started_at ? formatStartTime(call.started_at) : "Expired") },
  { title: "Duration", render: formatCallDuration, alignRight: true },
  { title: "Status", render: (call) => renderStatus(call.status) },
  { title: "End", render: formatCallEnd },
  {
    title: "Numbers",
    render: (call) => renderList(call.legs.map((leg) => (leg.direction === "inbound" ? leg.from : leg.to))),
  },
  { title: "Agents", render: (call) => renderList(call.agent_ids) },
  { title: "Queues", render: (call) => renderList(call.queues) },
];

/**
 * The page's URL holds the search, so that it can be shared and the back button returns to it.
 * @param {URLSearchParams} search
 * @returns {import("./main.js").View}
 */
export function createHistoryView(search) {
  const results = createElement("div");
  /** @type {Record<string, string>} */
  const query = { limit: String(PAGE_SIZE) };
  for (const { name, type } of [...FIELDS, { name: "after", type: "hidden" }]) {
    const value = search.get(name)?.trim();
    if (value) query[name] = type === "datetime-local" ? `${value}:00Z` : value;
  }

  async function refreshContent() {
    /** @type {CallPage} */
    const { calls, next_after, range_covered, retained_from } = await sendRequest("GET", "/v1/calls", query);
    const footer = createElement(
      "p",
      { class: "muted" },
      calls.length === 0 ? "No call matches." : "No older call matches.",
    );
    if (!next_after && !range_covered && retained_from) {
      footer.className = "notice warning";
      footer.textContent = `No ${calls.length === 0 ? "" : "older "}retained call matches. Calls that started before ${formatStartTime(retained_from)} UTC may have expired.`;
    }
    if (next_after) {
      const href = `#/history?${new URLSearchParams({ ...Object.fromEntries(search), after: next_after })}`;
      footer.replaceChildren(createElement("a", { href }, "Older calls"));
    }
    updateChildren(results, renderTable(addTenantColumn(COLUMNS), sortSplitCalls(calls)), footer);
  }

  return {
    element: createElement("div", { class: "stack" }, renderForm(search), renderPanel("Call history", results)),
    refreshContent,
    refreshIntervalMs: REFRESH_INTERVAL_MS,
  };
}

/**
 * The calls of one split start at the same time. This puts the one with a customer before the one with only agents.
 * @param {CallSummary[]} calls
 */
function sortSplitCalls(calls) {
  /** @param {CallSummary} call */
  const getRank = (call) => {
    const sourceId = call.predecessors[0];
    const groupIndex = calls.findIndex((other) => (sourceId ? other.predecessors[0] === sourceId : other === call));
    return 2 * groupIndex + Number(call.legs.every((leg) => leg.agent_id));
  };
  return [...calls].sort((first, second) => getRank(first) - getRank(second));
}

/** @param {URLSearchParams} search */
function renderForm(search) {
  const labels = FIELDS.map(({ name, label, type }) =>
    createElement(
      "label",
      {},
      label,
      createElement("input", { name, type, maxlength: 256, value: search.get(name) ?? "" }),
    ),
  );
  const form = createElement("form", { class: "history-form" }, ...labels, createElement("button", {}, "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const inputs = [...form.querySelectorAll("input")].filter(({ value }) => value);
    const previousHash = location.hash;
    location.hash = `#/history?${new URLSearchParams(inputs.map(({ name, value }) => [name, value]))}`;
    if (location.hash === previousHash) dispatchEvent(new HashChangeEvent("hashchange"));
  });
  return form;
}

/** @param {(string | undefined)[]} values */
function renderList(values) {
  const text = [...new Set(values)].filter(Boolean).join(", ");
  return createElement("span", { class: "history-list", title: text }, text);
}

/** @param {string} time */
function formatStartTime(time) {
  return time.replace(/T(.*)\..*/, " $1");
}

/** @param {CallSummary} call */
function formatCallDuration({ started_at, ended_at }) {
  return started_at && ended_at
    ? formatDuration(Math.max(0, Date.parse(ended_at) - Date.parse(started_at)) / 1000)
    : "";
}

/**
 * Also says why the customer left, if an agent stayed until a later hangup.
 * @param {CallSummary} call
 */
function formatCallEnd(call) {
  const customerLegs = call.legs.filter((leg) => !leg.agent_id);
  const { ended_at: leftAt, ...customer } =
    customerLegs.find((leg) => leg.direction === "inbound") ?? customerLegs[0] ?? {};
  const leftEarlier = leftAt !== undefined && (!call.ended_at || leftAt < call.ended_at);
  return leftEarlier
    ? [`customer: ${formatEnd(customer)}`, formatEnd(call)].filter(Boolean).join("; then ")
    : formatEnd(call);
}

/** @param {Pick<CallSummary, "end_reason" | "cause" | "cause_name" | "hung_up_by">} ending */
function formatEnd({ end_reason, cause, cause_name, hung_up_by }) {
  const isHangup = end_reason === "hangup" || end_reason === "peer_hangup";
  return (
    isHangup && hung_up_by ? `${cause_name ?? `cause ${cause}`}, by ${hung_up_by}` : (end_reason ?? "")
  ).replaceAll("_", " ");
}

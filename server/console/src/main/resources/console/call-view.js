/** @import { Call, CallEvent, Leg, Snapshot } from "@callswitch/sdk" */
import { ignoreNotFound, sendRequest } from "./api.js";
import { getCallStatus, listParties } from "./call-summary.js";
import { renderCallLink, renderPanel, renderRow, renderStatus, renderTable, renderTruncated } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatFields, formatUtcTime, formatValue } from "./format.js";
import { renderLineageGraph } from "./lineage-graph.js";
import { Lineage } from "./lineage.js";

/** @type {import("./components.js").Column<Leg>[]} */
const LEG_COLUMNS = [
  { title: "Leg", render: (leg) => leg.leg_id },
  { title: "Party", render: (leg) => leg.agent_id ?? (leg.direction === "inbound" ? leg.from : leg.to) ?? "" },
  { title: "State", render: (leg) => renderStatus(leg.state) },
];

/** @type {import("./components.js").Column<import("./call-summary.js").Party>[]} */
const PARTY_COLUMNS = [
  { title: "Number", render: (party) => party.number },
  { title: "Agent", render: (party) => party.agentId },
  { title: "End", render: (party) => party.ending },
];

/** @type {import("./components.js").Column<CallEvent>[]} */
const EVENT_COLUMNS = [
  { title: "Time (UTC)", render: ({ time }) => createElement("span", { title: time }, formatUtcTime(time)) },
  { title: "Call", render: (event) => renderCallLink(event.call_id) },
  { title: "Sequence", render: (event) => String(event.sequence), alignRight: true },
  { title: "Event", render: ({ type }) => createElement(type.startsWith("call.") ? "strong" : "span", {}, type) },
  { title: "Leg", render: (event) => event.leg_id ?? "" },
  { title: "Owner", render: (event) => event.owner },
  { title: "Data", render: renderEventData },
];

/**
 * @param {string} callId
 * @returns {import("./main.js").View}
 */
export function createCallView(callId) {
  const lineage = new Lineage(callId);
  const state = createElement("div", { class: "columns" });
  const graph = createElement("div");
  const timeline = renderTable(EVENT_COLUMNS, []);
  const truncationNotice = createElement("p", { class: "notice" });
  const moreButton = createElement("button", { hidden: "" }, "Load more events");
  moreButton.addEventListener("click", () => lineage.raiseEventLimit());
  /** @type {Set<number>} */
  const shownOffsets = new Set();
  let graphWidth = 0;

  /**
   * Inserts only the new rows, so that expanded ones stay expanded.
   * @param {CallEvent[]} events
   */
  function showTimeline(events) {
    const [body] = timeline.tBodies;
    events.forEach((event, index) => {
      if (!shownOffsets.has(event.offset)) body?.insertBefore(renderRow(EVENT_COLUMNS, event), body.rows.item(index));
      shownOffsets.add(event.offset);
    });
  }

  return {
    element: createElement(
      "div",
      { class: "stack" },
      createElement("h1", {}, `Call ${callId}`),
      state,
      renderPanel("Joins and splits", graph),
      renderPanel("Timeline", truncationNotice, timeline, moreButton),
    ),
    async refreshContent() {
      await lineage.loadNewEvents();
      const journals = [...lineage.journals.values()];
      const notice = lineage.omitsCalls
        ? "Only the nearest calls are shown. Select one to move through the lineage."
        : "";
      updateChildren(
        graph,
        renderLineageGraph(journals, callId),
        createElement("p", { class: "notice muted" }, notice),
      );
      // The panel scrolls only when the graph has grown, so that it stays where the operator has put it.
      if (graph.scrollWidth !== graphWidth) centerSelectedCall(graph);
      graphWidth = graph.scrollWidth;
      showTimeline(journals.flatMap(({ events }) => events).sort((first, second) => first.offset - second.offset));
      const truncatedIds = journals.filter(({ truncated }) => truncated).map((journal) => journal.callId);
      truncationNotice.textContent =
        truncatedIds.length > 0 ? `Incomplete: some events of ${truncatedIds.join(", ")} are no longer retained.` : "";
      moreButton.hidden = !lineage.omitsEvents;

      /** @type {Call | undefined} */
      const call = await sendRequest("GET", `/v1/calls/${encodeURIComponent(callId)}`).catch(ignoreNotFound);
      const journal = lineage.journals.get(callId);
      const closedPanels = journal?.closed
        ? [renderPanel("Parties", renderTable(PARTY_COLUMNS, listParties(journal)))]
        : [];
      const journalState = journal?.closed
        ? renderStatus(getCallStatus(journal))
        : "No switch node has this call. Its id is wrong, or it closed too long ago.";
      const usesOwnerState = call && !(call.status === "offline" && journal?.closed);
      updateChildren(
        state,
        ...(usesOwnerState ? renderCall(await addLastKnownState(call)) : [renderPanel("State", journalState)]),
        ...closedPanels,
      );
    },
  };
}

/** @param {HTMLElement} graph */
function centerSelectedCall(graph) {
  const box = graph.querySelector("[aria-current=true]")?.getBoundingClientRect();
  const panel = graph.parentElement;
  if (box && panel) panel.scrollLeft += box.x + box.width / 2 - panel.getBoundingClientRect().x - panel.clientWidth / 2;
}

/**
 * No owner answers for an offline call, but the gateway's copy of the feed has its last published state.
 * @param {Call} call
 * @returns {Promise<Call>}
 */
async function addLastKnownState(call) {
  if (call.status !== "offline") return call;
  /** @type {Snapshot} */
  const { calls } = await sendRequest("GET", "/v1/snapshot", { call_ids: call.call_id });
  return { ...call, ...calls.find(({ call_id }) => call_id === call.call_id), status: "offline" };
}

/** @param {Call} call */
function renderCall(call) {
  const fields = {
    Status: renderStatus(call.status),
    Owner: call.owner ? `${call.owner}, epoch ${call.epoch}` : undefined,
    Interaction: call.interaction_id,
    Conference: call.conference_id,
    Queue: call.queue,
    Closed: call.closed_at,
  };
  const statePanel = renderPanel("State", renderFields(fields));
  if (call.closed_at) return [statePanel];
  return [
    statePanel,
    renderPanel(call.status === "offline" ? "Last known legs" : "Live legs", renderTable(LEG_COLUMNS, call.legs)),
    renderPanel("Attributes", renderFields(call.attributes)),
  ];
}

/** @param {object} fields */
function renderFields(fields) {
  const items = Object.entries(fields)
    .filter(([, value]) => value !== undefined)
    .flatMap(([name, value]) => [
      createElement("dt", { class: "muted" }, name),
      createElement("dd", {}, value instanceof Node ? value : formatValue(value)),
    ]);
  return createElement("dl", {}, ...items);
}

/** @param {CallEvent} event */
function renderEventData(event) {
  const details = createElement("details", {}, renderTruncated(formatFields(event.data), "summary"));
  details.addEventListener("toggle", () => details.append(createElement("pre", {}, JSON.stringify(event, null, 2))), {
    once: true,
  });
  return details;
}

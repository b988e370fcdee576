/** @import { Journal } from "./lineage.js" */
import { getCallStatus, listParties } from "./call-summary.js";
import { formatCallUrl } from "./components.js";
import { createSvgElement } from "./dom.js";

/** @typedef {{journal: Journal, x: number, y: number}} Box */

const BOX_WIDTH = 224;
const BOX_HEIGHT = 82;
const COLUMN_WIDTH = 272;
const ROW_HEIGHT = 98;
const MAX_LINE_LENGTH = 26;
const MARGIN = 2;

/**
 * Draws each call to the right of its predecessors.
 * @param {Journal[]} journals
 * @param {string} selectedCallId
 */
export function renderLineageGraph(journals, selectedCallId) {
  const columns = assignColumns(journals);
  const rowCount = Math.max(...columns.map((column) => column.length));
  const boxes = columns.flatMap((column, columnIndex) =>
    column.map((journal, rowIndex) => ({
      journal,
      x: MARGIN + columnIndex * COLUMN_WIDTH,
      y: MARGIN + (rowIndex + (rowCount - column.length) / 2) * ROW_HEIGHT,
    })),
  );
  const edges = boxes.flatMap((source) =>
    boxes.filter((target) => isPredecessor(source.journal, target.journal)).map((target) => renderEdge(source, target)),
  );
  const width = (columns.length - 1) * COLUMN_WIDTH + BOX_WIDTH + 2 * MARGIN;
  const height = (rowCount - 1) * ROW_HEIGHT + BOX_HEIGHT + 2 * MARGIN;
  return createSvgElement(
    "svg",
    { class: "lineage", width, height },
    ...edges,
    ...boxes.map((box) => renderBox(box, selectedCallId)),
  );
}

/**
 * Either journal may be beyond retention, so both are consulted.
 * @param {Journal} source
 * @param {Journal} target
 */
function isPredecessor(source, target) {
  return source.successorIds.includes(target.callId) || target.predecessorIds.includes(source.callId);
}

/**
 * Groups the calls by depth. A call with no predecessor moves next to its successor.
 * @param {Journal[]} journals
 */
function assignColumns(journals) {
  /** @type {Map<Journal, number>} */
  const depths = new Map();
  /**
   * @param {Journal} journal
   * @returns {number}
   */
  function getDepth(journal) {
    const depth =
      depths.get(journal) ??
      1 + Math.max(-1, ...journals.filter((other) => isPredecessor(other, journal)).map(getDepth));
    depths.set(journal, depth);
    return depth;
  }

  /** @type {Journal[][]} */
  const columns = Array.from({ length: 1 + Math.max(...journals.map(getDepth)) }, () => []);
  for (const journal of journals) {
    const successor = journals.find((other) => isPredecessor(journal, other));
    columns[getDepth(journal) === 0 && successor ? getDepth(successor) - 1 : getDepth(journal)]?.push(journal);
  }
  return columns;
}

/**
 * @param {Box} source
 * @param {Box} target
 */
function renderEdge(source, target) {
  const [startX, startY, endY] = [source.x + BOX_WIDTH, source.y + BOX_HEIGHT / 2, target.y + BOX_HEIGHT / 2];
  const middleX = (startX + target.x) / 2;
  return createSvgElement("path", {
    d: `M${startX} ${startY} C${middleX} ${startY} ${middleX} ${endY} ${target.x} ${endY}`,
  });
}

/**
 * @param {Box} box
 * @param {string} selectedCallId
 */
function renderBox({ journal, x, y }, selectedCallId) {
  const { callId, events } = journal;
  const allParties = listParties(journal);
  const remainingParties = allParties.filter(({ hungUp }) => !hungUp);
  const parties = remainingParties.length > 0 ? remainingParties : allParties;
  const numbers = parties.filter(({ agentId }) => !agentId).map(({ number }) => number);
  const agents = parties
    .filter(({ agentId }) => agentId)
    .map(({ agentId, number }) => (number === agentId ? agentId : `${agentId} (${number})`));
  const lines = [numbers.join(", "), agents.length > 0 ? `Agent ${agents.join(", ")}` : ""].filter(Boolean);
  const status = getCallStatus(journal);
  const [first] = events;
  const reason = first?.type === "call.created" || first?.type === "call.joined" ? first.data.reason : "";
  return createSvgElement(
    "a",
    { href: formatCallUrl(callId), "aria-label": callId, "aria-current": String(callId === selectedCallId) },
    createSvgElement("rect", { x, y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 8 }),
    createSvgElement("text", { x: x + 12, y: y + 20, "font-weight": 700 }, callId),
    createSvgElement(
      "text",
      { x: x + 12, y: y + 37, class: status === "live" ? "healthy" : "muted" },
      [status, reason.replace("_", " ")].filter(Boolean).join(", "),
    ),
    ...lines.map((line, index) =>
      createSvgElement(
        "text",
        { x: x + 12, y: y + 54 + 17 * index },
        line.length > MAX_LINE_LENGTH ? `${line.slice(0, MAX_LINE_LENGTH - 1)}…` : line,
      ),
    ),
    createSvgElement("title", {}, lines.join("\n")),
  );
}

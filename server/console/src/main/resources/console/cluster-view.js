/** @import { ClusterNode, ClusterStatus } from "@callswitch/sdk" */
import { fetchMetricsText, getSelectedTenant, sendRequest } from "./api.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { estimateQuantileMs, parseMetrics } from "./metrics.js";
import { NodeTable } from "./node-table.js";
import { renderSites } from "./site-table.js";
import { TimeChart } from "./time-chart.js";
import { renderTrunks } from "./trunk-table.js";

/** @typedef {{timeMs: number, metrics: import("./metrics.js").Metrics}} Scrape */

/** A longer interval, as after a hidden tab, is plotted as a gap. */
const MAX_SCRAPE_INTERVAL_MS = 15_000;
const MAX_VISIBLE_WARNING_COUNT = 5;

/** @returns {import("./main.js").View} */
export function createClusterView() {
  const summary = createElement("div", { class: "stack" });
  const warningList = createElement("details", { class: "stack", hidden: "" });
  const tables = createElement("div", { class: "stack", hidden: "" });
  const rateChart = new TimeChart("Rates per second", "The cluster's events; this gateway's deliveries", [
    "events",
    "deliveries",
  ]);
  const deliveryChart = new TimeChart("Delivery latency (ms)", "From the owner to this gateway's live streams", [
    "p50",
    "p99",
  ]);
  const commandChart = new TimeChart("Command latency (ms)", "Commands that entered at this gateway", ["p50", "p99"]);
  const charts = [rateChart, deliveryChart, commandChart];
  const nodeTable = new NodeTable();
  /** @type {Map<number | undefined, Scrape>} By the start time of the process, because a load balancer alternates gateways. */
  const lastScrapes = new Map();

  async function refreshStatus() {
    /** @type {ClusterStatus} */
    const status = await sendRequest("GET", "/v1/cluster");
    // A token without the scope admin or metrics may read the status, but not the trunks.
    const { trunks } = await sendRequest("GET", "/v1/trunks").catch(() => ({ trunks: [] }));
    const warnings = status.warnings.map((text) => createElement("p", { class: "notice warning" }, text));
    const furtherWarnings = warnings.splice(MAX_VISIBLE_WARNING_COUNT);
    warningList.hidden = furtherWarnings.length === 0;
    updateChildren(
      warningList,
      createElement("summary", {}, `${furtherWarnings.length} more warnings`),
      ...furtherWarnings,
    );
    updateChildren(summary, renderFigures(status, await countOfflineCalls(status)), ...warnings);
    updateChildren(tables, ...renderSites(status), ...renderTrunks(trunks));
    tables.hidden = !tables.hasChildNodes();
    nodeTable.showStatus(status);
  }

  async function refreshCharts() {
    const current = { metrics: parseMetrics(await fetchMetricsText()), timeMs: performance.now() };
    for (const [key, { timeMs }] of lastScrapes)
      if (current.timeMs - timeMs > MAX_SCRAPE_INTERVAL_MS) lastScrapes.delete(key);
    const startSeconds = current.metrics.get("process_start_time_seconds");
    const previous = lastScrapes.get(startSeconds);
    lastScrapes.set(startSeconds, current);
    // A gateway that catches up with the feed counts old events.
    if (!previous || [previous, current].some(({ metrics }) => metrics.get("callswitch_feed_available") === 0)) {
      charts.forEach((chart) => chart.addPoint([]));
      return;
    }
    rateChart.addPoint([
      computeRate(previous, current, "callswitch_feed_events_total"),
      computeRate(previous, current, "callswitch_delivery_events_total"),
    ]);
    deliveryChart.addPoint(computePercentiles(previous, current, "callswitch_delivery_latency_seconds"));
    commandChart.addPoint(computePercentiles(previous, current, "callswitch_command_latency_seconds"));
  }

  const chartRow = createElement("div", { class: "columns" }, ...charts.map((chart) => chart.element));
  return {
    element: createElement("div", { class: "stack" }, summary, warningList, tables, chartRow, nodeTable.element),
    async refreshContent() {
      await refreshStatus();
      await refreshCharts();
    },
  };
}

/**
 * @param {Scrape} previous
 * @param {Scrape} current
 * @param {string} name
 */
function computeRate(previous, current, name) {
  const increase = (current.metrics.get(name) ?? 0) - (previous.metrics.get(name) ?? 0);
  return (1000 * increase) / (current.timeMs - previous.timeMs);
}

/**
 * @param {Scrape} previous
 * @param {Scrape} current
 * @param {string} name
 */
function computePercentiles(previous, current, name) {
  return [0.5, 0.99].map((quantile) => estimateQuantileMs(previous.metrics, current.metrics, name, quantile));
}

/**
 * Only owners report their calls, so this subtracts those from the live calls in the gateway's copy of the feed.
 * @param {ClusterStatus} status
 * @returns {Promise<number | null>} null if the gateway cannot tell
 */
async function countOfflineCalls({ nodes, offline_shard_count }) {
  if (offline_shard_count === 0) return 0;
  const snapshot = await sendRequest("GET", "/v1/snapshot", {
    limit: "1",
    ...(getSelectedTenant() && { tenant: "*" }),
  }).catch(() => null);
  return snapshot && Math.max(0, snapshot.call_count - sumField(nodes, "call_count"));
}

/**
 * @param {ClusterStatus} status
 * @param {number | null} offlineCallCount
 */
function renderFigures({ nodes, shard_count, offline_shard_count, feed_leader }, offlineCallCount) {
  const onlineCount = nodes.filter((node) => node.status === "online").length;
  return createElement(
    "div",
    { class: "columns figures" },
    ...(offline_shard_count < shard_count
      ? [renderFigure("Live calls", formatCount(sumField(nodes, "call_count")))]
      : []),
    ...(offline_shard_count > 0 ? [renderFigure("Offline calls", formatCount(offlineCallCount), "critical")] : []),
    renderFigure("Consumers", formatCount(sumField(nodes, "consumer_count"))),
    renderFigure(
      "Nodes online",
      `${onlineCount} of ${nodes.length}`,
      onlineCount < nodes.length ? "warning" : "healthy",
    ),
    renderFigure(
      "Shards online",
      `${shard_count - offline_shard_count} of ${shard_count}`,
      offline_shard_count > 0 ? "critical" : "healthy",
    ),
    feed_leader ? renderFigure("Feed leader", feed_leader) : renderFigure("Feed", "no leader", "critical"),
  );
}

/**
 * @param {ClusterNode[]} nodes
 * @param {"call_count" | "consumer_count"} field
 */
function sumField(nodes, field) {
  return nodes.reduce((sum, node) => sum + node[field], 0);
}

/**
 * @param {string} label
 * @param {string} value
 */
function renderFigure(label, value, colorClass = "") {
  return createElement(
    "section",
    { class: "panel", "aria-label": label },
    createElement("span", { class: "muted" }, label),
    createElement("strong", { class: colorClass }, value),
  );
}

/** @import { ClusterNode, ClusterStatus } from "@callswitch/sdk" */
import { describeError, sendRequest } from "./api.js";
import { renderPanel, renderStatus, renderTable } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

const MAX_UNFILTERED_NODE_COUNT = 12;

/** The nodes, what each owns, and their drains. */
export class NodeTable {
  #table = createElement("div");
  #notices = createElement("div", { role: "status" });
  /** @type {{nodeId: string, goal: string, text: string} | undefined} The last failed request, until its node has the status `goal`. */
  #failure;
  /** @type {Map<string, ClusterNode>} Each node with an unanswered drain request, as it was before that request. */
  #pendingDrains = new Map();
  /** @type {ClusterStatus | undefined} */
  #status;
  #input = createElement("input", {
    type: "search",
    hidden: "",
    "aria-label": "Search nodes",
    placeholder: "Node, site, role or status",
  });
  element = renderPanel("Nodes", this.#input, this.#notices, this.#table);

  constructor() {
    this.#input.addEventListener("input", () => this.showStatus());
    this.#table.addEventListener("click", ({ target }) => {
      const node = target instanceof HTMLButtonElement && this.#status?.nodes.find(({ id }) => id === target.value);
      if (node) void (target.name === "drain" ? this.#drainNode(node) : this.#changeNode(node, "undrain"));
    });
  }

  showStatus(status = this.#status) {
    this.#status = status;
    if (!status) return;
    if (status.nodes.some((node) => node.id === this.#failure?.nodeId && node.status === this.#failure.goal))
      this.#failure = undefined;
    this.#input.hidden = status.nodes.length <= MAX_UNFILTERED_NODE_COUNT;
    const nodes = this.#input.hidden ? status.nodes : selectNodes(status.nodes, this.#input.value);
    updateChildren(this.#table, renderTable(this.#createColumns(status), nodes));
    updateChildren(
      this.#notices,
      createElement("p", { class: "notice critical" }, this.#failure?.text ?? ""),
      ...status.nodes.filter((node) => this.#getNodeStatus(node) === "drained").map(renderSafeToStop),
    );
  }

  /**
   * @param {ClusterStatus} status
   * @returns {import("./components.js").Column<ClusterNode>[]}
   */
  #createColumns(status) {
    const maxShardCount = Math.max(1, ...status.nodes.map((node) => node.owned_shard_count));
    return [
      { title: "Node", render: (node) => createElement("strong", { title: node.url }, node.id) },
      { title: "Status", render: (node) => renderStatus(this.#getNodeStatus(node)) },
      { title: "Roles", render: (node) => renderRoles(node, status) },
      { title: "Version", render: (node) => node.version ?? "" },
      { title: "Site", render: (node) => node.site ?? "" },
      {
        title: "Owned shards",
        render: (node) => this.#renderDrainProgress(node) ?? renderOwnership(node, maxShardCount),
      },
      { title: "Replicas", render: (node) => formatCount(node.replica_count), alignRight: true },
      { title: "Calls", render: (node) => formatCount(node.call_count), alignRight: true },
      { title: "Consumers", render: (node) => formatCount(node.consumer_count), alignRight: true },
      { title: "Maintenance", render: renderAction, alignRight: true },
    ];
  }

  /**
   * A drain of this page lasts until its request is confirmed.
   * @param {ClusterNode} node
   */
  #getNodeStatus(node) {
    return node.status === "drained" && this.#pendingDrains.has(node.id) ? "draining" : node.status;
  }

  /** @param {ClusterNode} node */
  #renderDrainProgress(node) {
    const initial = this.#pendingDrains.get(node.id);
    if (!initial) return undefined;
    const totalCount = initial.owned_shard_count + initial.consumer_count;
    const remainingCount = node.owned_shard_count + node.consumer_count;
    // The last step is the cluster's confirmation that every group keeps its majority without the node.
    const bar = createElement("progress", {
      value: totalCount - remainingCount,
      max: totalCount + 1,
      "aria-label": `Drain of ${node.id}`,
    });
    return createElement(
      "span",
      { class: "warning drain" },
      bar,
      remainingCount > 0 ? `${formatCount(remainingCount)} to move` : "waiting for replicas",
    );
  }

  /** @param {ClusterNode} node */
  async #drainNode(node) {
    if (!confirm(`Move ${node.call_count} calls and ${node.consumer_count} consumers off ${node.id}?`)) return;
    this.#pendingDrains.set(node.id, node);
    this.showStatus();
    await this.#changeNode(node, "drain");
    this.#pendingDrains.delete(node.id);
  }

  /**
   * @param {ClusterNode} node
   * @param {"drain" | "undrain"} operation
   */
  async #changeNode(node, operation) {
    this.#failure = undefined;
    await sendRequest("POST", `/v1/nodes/${encodeURIComponent(node.id)}/${operation}`).catch((error) => {
      const text = `The ${operation} of ${node.id} did not finish: ${describeError(error)}`;
      this.#failure = { nodeId: node.id, goal: operation === "drain" ? "drained" : "online", text };
      this.showStatus();
    });
  }
}

/**
 * Returns the nodes that match every word of `search`, those that are not online first.
 * @param {ClusterNode[]} nodes
 * @param {string} search
 */
function selectNodes(nodes, search) {
  const words = search.toLowerCase().split(/\s+/);
  return nodes
    .filter(({ id, site, roles, status }) =>
      words.every((word) => [id, site, ...roles, status].join(" ").toLowerCase().includes(word)),
    )
    .toSorted((first, second) => Number(first.status === "online") - Number(second.status === "online"));
}

/**
 * @param {ClusterNode} node
 * @param {ClusterStatus} status
 */
function renderRoles(node, status) {
  const badges = Object.entries({ "controller leader": status.controller_leader, "feed leader": status.feed_leader })
    .filter(([, leaderId]) => leaderId === node.id)
    .flatMap(([label]) => [" ", createElement("span", { class: "badge accent" }, label)]);
  return createElement("span", {}, node.roles.join(", "), ...badges);
}

/**
 * @param {ClusterNode} node
 * @param {number} maxShardCount
 */
function renderOwnership(node, maxShardCount) {
  if (!node.roles.includes("switch")) return "";
  const bar = createElement("progress", { value: node.owned_shard_count, max: maxShardCount, "aria-hidden": "true" });
  return createElement("span", {}, bar, formatCount(node.owned_shard_count));
}

/** @param {ClusterNode} node */
function renderSafeToStop(node) {
  return createElement("p", { class: "notice healthy current-only" }, `${node.id} is drained and safe to stop.`);
}

/** @param {ClusterNode} node */
function renderAction(node) {
  const [name, label] = node.drained ? ["undrain", "Undrain"] : ["drain", "Drain"];
  return createElement("button", { name, value: node.id, "aria-label": `${label} ${node.id}` }, label);
}

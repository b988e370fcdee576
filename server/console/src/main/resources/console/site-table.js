/** @import { ClusterStatus, SiteStatus } from "@callswitch/sdk" */
import { renderPanel, renderStatus, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @type {import("./components.js").Column<SiteStatus>[]} */
const COLUMNS = [
  { title: "Site", render: (site) => createElement("strong", {}, site.name) },
  { title: "Status", render: (site) => renderStatus(site.status) },
  { title: "Leads", render: (site) => (site.voting_only ? "voting only" : "yes") },
  { title: "Nodes online", render: (site) => `${site.online_node_count} of ${site.node_count}`, alignRight: true },
  { title: "Owned shards", render: (site) => formatCount(site.owned_shard_count), alignRight: true },
  { title: "Calls", render: (site) => formatCount(site.call_count), alignRight: true },
  { title: "Consumers", render: (site) => formatCount(site.consumer_count), alignRight: true },
  { title: "Its loss stops", render: renderLoss },
];

/**
 * Returns the panel of the named sites, or nothing if there are none.
 * @param {ClusterStatus} status
 */
export function renderSites({ sites = [] }) {
  return sites.length === 0 ? [] : [renderPanel("Sites", renderTable(COLUMNS, sites))];
}

/** @param {SiteStatus} site */
function renderLoss({ loss_stops: { shard_count, ...parts } }) {
  const names = Object.entries(parts).flatMap(([name, stops]) => (stops ? [name] : []));
  if (shard_count > 0) names.push(`shards: ${formatCount(shard_count)}`);
  return names.length === 0 ? "nothing" : createElement("span", { class: "critical" }, names.join(", "));
}

/** @import { TrunkInstance, TrunkStatus } from "@callswitch/sdk" */
import { renderPanel, renderStatus, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

/** @type {import("./components.js").Column<{trunk: TrunkStatus, instance?: TrunkInstance}>[]} */
const COLUMNS = [
  { title: "Trunk", render: ({ trunk }) => createElement("strong", {}, trunk.name) },
  { title: "Instance", render: ({ instance }) => (instance ? `${instance.id} ${instance.name}`.trim() : "none") },
  { title: "Status", render: ({ trunk, instance }) => renderStatus((instance ?? trunk).status) },
  { title: "Site", render: ({ instance }) => instance?.site ?? "" },
  { title: "Legs", render: ({ instance }) => formatCount(instance?.leg_count ?? 0), alignRight: true },
  {
    title: "Unconfirmed",
    render: ({ instance }) => formatCount(instance?.unconfirmed_leg_count ?? 0),
    alignRight: true,
  },
  { title: "Linked nodes", render: ({ instance }) => formatCount(instance?.linked_node_count ?? 0), alignRight: true },
  { title: "Trunk's lost legs", render: ({ trunk }) => formatCount(trunk.lost_leg_count), alignRight: true },
];

/**
 * Returns a panel with a row for each instance, and for each trunk that has none. It returns nothing if there is no trunk.
 * @param {TrunkStatus[]} trunks
 */
export function renderTrunks(trunks) {
  const rows = trunks.flatMap((trunk) =>
    trunk.instances.length === 0 ? [{ trunk }] : trunk.instances.map((instance) => ({ trunk, instance })),
  );
  return rows.length === 0 ? [] : [renderPanel("Trunks", renderTable(COLUMNS, rows))];
}

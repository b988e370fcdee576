/** @import { Tenant } from "@callswitch/sdk" */
/** @import { Column } from "./components.js" */
import { getSelectedTenant, hasToken, selectTenant, sendRequest } from "./api.js";
import { renderPanel, renderTable } from "./components.js";
import { createElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

/** @type {Column<Tenant>[]} */
const COLUMNS = [
  { title: "Tenant", render: (tenant) => createElement("strong", {}, tenant.id) },
  { title: "Limit of live calls", render: (tenant) => formatLimit(tenant.max_calls), alignRight: true },
  { title: "Of new calls a second", render: (tenant) => formatLimit(tenant.max_calls_per_second), alignRight: true },
  {
    title: "Of event bytes a second",
    render: (tenant) => formatLimit(tenant.max_event_bytes_per_second),
    alignRight: true,
  },
];

/** Chooses whose calls the pages show. It is hidden unless the token can see several tenants. */
export class TenantSelector {
  #select;
  #link;
  #operatorLinks;
  /** Whether the token belongs to a tenant other than `default`, and so sees nothing of the cluster's load. */
  isTenantToken = false;

  /**
   * @param {HTMLElement} navigation
   * @param {() => void} onChanged
   */
  constructor(navigation, onChanged) {
    this.#select = /** @type {HTMLSelectElement} */ (navigation.querySelector("select"));
    this.#link = /** @type {HTMLElement} */ (navigation.querySelector("[href='#/tenants']"));
    this.#operatorLinks = navigation.querySelectorAll("[href='#/'], [href='#/subscriptions']");
    this.#select.addEventListener("change", () => {
      selectTenant(this.#select.value);
      onChanged();
    });
  }

  /** The page's own request shows an error of the token or the gateway. */
  async loadTenants() {
    const tenants = hasToken() ? await fetchTenants().catch(() => []) : [];
    const hidden = tenants.length <= 1;
    this.#select.hidden = this.#link.hidden = hidden;
    this.#select.replaceChildren(new Option("All tenants", "*"), ...tenants.map(({ id }) => new Option(id)));
    selectTenant(hidden ? "" : "*");
    this.isTenantToken = tenants.length === 1 && tenants[0]?.id !== "default";
    this.#operatorLinks.forEach((link) => link.toggleAttribute("hidden", this.isTenantToken));
  }
}

/** @returns {import("./main.js").View} */
export function createTenantsView() {
  const table = createElement("div");
  return {
    element: renderPanel("Tenants", table),
    async refreshContent() {
      updateChildren(table, renderTable(COLUMNS, await fetchTenants()));
    },
  };
}

/**
 * Adds a column while the calls of all tenants are shown.
 * @template {{tenant?: string}} Row
 * @param {Column<Row>[]} columns
 * @returns {Column<Row>[]}
 */
export function addTenantColumn(columns) {
  return getSelectedTenant() === "*"
    ? columns.toSpliced(1, 0, { title: "Tenant", render: (row) => row.tenant ?? "default" })
    : columns;
}

/** @returns {Promise<Tenant[]>} */
async function fetchTenants() {
  return (await sendRequest("GET", "/v1/tenants")).tenants;
}

/** @param {number | undefined} limit */
function formatLimit(limit) {
  return limit === undefined ? "none" : formatCount(limit);
}

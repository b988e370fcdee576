import { ApiError, deleteToken, describeError, hasToken } from "./api.js";
import { createCallView } from "./call-view.js";
import { createClusterView } from "./cluster-view.js";
import { createHistoryView } from "./history-view.js";
import { createSearchView } from "./search-view.js";
import { renderSignIn } from "./sign-in.js";
import { StalenessIndicator } from "./staleness.js";
import { createSubscriptionsView } from "./subscriptions-view.js";
import { createTenantsView, TenantSelector } from "./tenants.js";

/** @typedef {{element: HTMLElement, refreshContent: () => Promise<void>, refreshIntervalMs?: number}} View */

const DEFAULT_REFRESH_INTERVAL_MS = 1000;

/** One instance for each sign-in, so that the plots keep their history. */
let clusterView = createClusterView();
const staleness = new StalenessIndicator(getElement("main"), getElement("#staleness"));
let viewController = new AbortController();

addEventListener("hashchange", showCurrentView);
getElement("#sign-out").addEventListener("click", signOut);
const tenantSelector = new TenantSelector(getElement("nav"), showCurrentView);
void startSession();

async function startSession() {
  await tenantSelector.loadTenants();
  showCurrentView();
}

function showCurrentView() {
  viewController.abort();
  viewController = new AbortController();
  showError("");
  getElement("nav").hidden = !hasToken();
  if (!hasToken()) {
    getElement("main").replaceChildren(renderSignIn(() => void startSession()));
    staleness.showView();
    return;
  }
  const [path, query] = (location.hash || "#/").split("?");
  for (const link of getElement("nav").querySelectorAll("a")) link.ariaCurrent = String(link.hash === path);
  const view = selectView(path, new URLSearchParams(query));
  getElement("main").replaceChildren(view.element);
  staleness.showView(view);
  void refreshUntilAborted(view, viewController.signal);
}

/**
 * @param {string | undefined} path
 * @param {URLSearchParams} query
 * @returns {View}
 */
function selectView(path, query) {
  if (path === "#/subscriptions") return createSubscriptionsView();
  if (path === "#/tenants") return createTenantsView();
  if (path === "#/history") return createHistoryView(query);
  if (path !== "#/calls" && !tenantSelector.isTenantToken) return clusterView;
  const callId = query.get("id");
  return callId ? createCallView(callId) : createSearchView(query.get("search") ?? "");
}

/**
 * @param {View} view
 * @param {AbortSignal} signal
 */
async function refreshUntilAborted(view, signal) {
  const intervalMs = view.refreshIntervalMs ?? DEFAULT_REFRESH_INTERVAL_MS;
  while (!signal.aborted) {
    if (!document.hidden) {
      const startedAtMs = Date.now();
      const error = await view.refreshContent().catch((/** @type {unknown} */ cause) => cause);
      if (signal.aborted) return;
      if (error) staleness.recordFailure(view);
      else staleness.recordSuccess(view, startedAtMs, intervalMs);
      if (error instanceof ApiError && error.status === 401) signOut();
      showError(error ? describeError(error) : "");
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function signOut() {
  deleteToken();
  clusterView = createClusterView();
  showCurrentView();
}

/** @param {string} message */
function showError(message) {
  getElement("#error").textContent = message;
}

/** @param {string} selector of an element in index.html */
function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

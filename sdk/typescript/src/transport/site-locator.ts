import type { Health } from "../generated/schemas.js";
import type { Endpoints } from "./endpoints.js";
import type { Requests } from "./requests.js";

const CHECK_INTERVAL_MS = 5000;
/** An operator can move a node to another site, so every sixth check asks for the sites again. */
const CHECKS_PER_REFRESH = 6;

/** Tells `endpoints` which of its URLs are in `site` and serving, until `requests` is closed. */
export function locateSite(requests: Requests, endpoints: Endpoints, site: string): void {
  const sitesByUrl = new Map<string, string>();
  let checkCount = 0;

  async function checkUrl(url: string, refreshesSite: boolean): Promise<void> {
    if (refreshesSite || !sitesByUrl.has(url)) {
      const health = await requests.fetchOnce<Health>(url, "/healthz");
      if (health?.site) sitesByUrl.set(url, health.site);
    }
    const isLocal = sitesByUrl.get(url) === site;
    endpoints.reportLocation(url, isLocal, isLocal && (await requests.fetchOnce(url, "/servingz")) !== undefined);
  }

  function checkUrls(): void {
    if (requests.closed) return;
    const refreshesSites = checkCount++ % CHECKS_PER_REFRESH === 0;
    for (const url of endpoints.urls) void checkUrl(url, refreshesSites);
    // A browser's timer is a number, and keeps no process running.
    (setTimeout(checkUrls, CHECK_INTERVAL_MS) as { unref?: () => void }).unref?.();
  }

  if (!endpoints.hasSingleUrl) checkUrls();
}

import type { Health } from "../generated/schemas.js";
import type { Endpoints } from "./endpoints.js";
import type { Requests } from "./requests.js";

const CHECK_INTERVAL_MS = 5000;
/** An operator can move a node to another site, so every sixth check asks for the sites again. */
const CHECKS_PER_REFRESH = 6;
/** A site whose links flap must not get its streams back in each interval in which it is connected. */
const PROBES_PER_RETURN = 4;
const PROBE_INTERVAL_MS = 1000;

/** The timer keeps no process running. A browser's is a number. */
function scheduleTask(task: () => void, delayMs: number): void {
  (setTimeout(task, delayMs) as { unref?: () => void }).unref?.();
}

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
    const probeCount = checkCount === 1 || endpoints.isServingLocally(url) ? 1 : PROBES_PER_RETURN;
    endpoints.reportLocation(url, isLocal, isLocal && (await probeServing(url, probeCount)));
  }

  async function probeServing(url: string, probeCount: number): Promise<boolean> {
    if ((await requests.fetchOnce(url, "/servingz")) === undefined) return false;
    if (probeCount === 1) return true;
    await new Promise<void>((resolve) => scheduleTask(resolve, PROBE_INTERVAL_MS));
    return probeServing(url, probeCount - 1);
  }

  function checkUrls(): void {
    if (requests.closed) return;
    const refreshesSites = checkCount++ % CHECKS_PER_REFRESH === 0;
    for (const url of endpoints.urls) void checkUrl(url, refreshesSites);
    scheduleTask(checkUrls, CHECK_INTERVAL_MS);
  }

  if (!endpoints.hasSingleUrl) checkUrls();
}

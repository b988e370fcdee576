package io.callswitch.client.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks each of a client's URLs for its site, and marks all but those of the client's site as remote. Confined to one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled.
public final class SiteLocator {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteLocator.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    /** An operator can move a node to another site. */
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);

    private final Requests requests;
    private final List<Endpoint> endpoints;
    private final String site;
    private final Map<Endpoint, String> sitesByEndpoint = new HashMap<>();

    private SiteLocator(Requests requests, List<Endpoint> endpoints, String site) {
        this.requests = requests;
        this.endpoints = endpoints;
        this.site = site;
    }

    /** Runs until {@code requests} is closed. */
    public static void start(Requests requests, List<Endpoint> endpoints, String site) {
        var locator = new SiteLocator(requests, endpoints, site);
        endpoints.forEach(endpoint -> endpoint.setRemote(true));
        endpoints.forEach(locator::locateEndpoint);
    }

    private void locateEndpoint(Endpoint endpoint) {
        requests.fetchOnce(endpoint, "/healthz", RETRY_INTERVAL, response -> {
            String reportedSite = response.path("site").asString("");
            if (!reportedSite.isEmpty()) {
                recordSite(endpoint, reportedSite);
            }
            if (!requests.isClosed()) {
                Duration delay = sitesByEndpoint.containsKey(endpoint) ? REFRESH_INTERVAL : RETRY_INTERVAL;
                requests.getEventLoop()
                        .schedule(() -> locateEndpoint(endpoint), delay.toMillis(), TimeUnit.MILLISECONDS);
            }
        });
    }

    private void recordSite(Endpoint endpoint, String reportedSite) {
        endpoint.setRemote(!reportedSite.equals(site));
        if (sitesByEndpoint.put(endpoint, reportedSite) == null
                && sitesByEndpoint.size() == endpoints.size()
                && !sitesByEndpoint.containsValue(site)) {
            LOGGER.warn("No URL is in the client's site {}. Their sites are {}", site, sitesByEndpoint);
        }
    }
}

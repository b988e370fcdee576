package io.callswitch.client.transport;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that can serve the same requests.
 *
 * @param selector returns the index, modulo the size of {@code endpoints}, of the node that a request prefers
 */
public record EndpointGroup(List<Endpoint> endpoints, IntSupplier selector) {
    /**
     * A single URL may be a load balancer's, which sends some attempts to an unresponsive node. Only another attempt can reach
     * a different node, so this many attempts run before their timeout grows.
     */
    public static final int SHORT_ATTEMPT_COUNT = 6;

    /** Returns a group that spreads requests evenly. */
    public static EndpointGroup createUniform(List<Endpoint> endpoints) {
        return new EndpointGroup(endpoints, () -> ThreadLocalRandom.current().nextInt(endpoints.size()));
    }

    /** Returns the selected node unless it is degraded or failing, or else a random one of the best others; {@code failed} only if it is alone. */
    public Endpoint selectEndpoint(@Nullable Endpoint failed) {
        Endpoint selected = endpoints.get(Math.floorMod(selector.getAsInt(), endpoints.size()));
        if (selected.isPreferred() && !selected.equals(failed)) {
            return selected;
        }
        List<Endpoint> others =
                endpoints.stream().filter(endpoint -> !endpoint.equals(failed)).toList();
        List<Endpoint> healthy = others.stream().filter(Endpoint::isHealthy).toList();
        List<Endpoint> preferred =
                healthy.stream().filter(Endpoint::isPreferred).toList();
        List<Endpoint> usable = healthy.isEmpty() ? others : healthy;
        List<Endpoint> candidates = preferred.isEmpty() ? usable : preferred;
        return candidates.isEmpty()
                ? selected
                : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    public boolean hasSingleUrl() {
        return endpoints.size() == 1;
    }

    public boolean hasHealthyAlternative(Endpoint current) {
        return endpoints.stream().anyMatch(endpoint -> endpoint.isHealthy() && !endpoint.equals(current));
    }
}

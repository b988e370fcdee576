package io.callswitch.client.transport;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that can serve the same requests.
 *
 * @param selector returns the index, modulo the size of {@code endpoints}, of the node that a request prefers
 * @param selectsOwner whether that node is preferred even to those of the client's site, which would forward the request to it
 */
public record EndpointGroup(List<Endpoint> endpoints, IntSupplier selector, boolean selectsOwner) {
    /**
     * A single URL may be a load balancer's, which sends some attempts to an unresponsive node. Only another attempt can reach
     * a different node, so this many attempts run before their timeout grows.
     */
    public static final int SHORT_ATTEMPT_COUNT = 6;

    private static final List<Predicate<Endpoint>> PREFERENCES =
            List.of(Endpoint::isHealthy, Endpoint::isPreferred, endpoint -> !endpoint.isRemote());

    public EndpointGroup(List<Endpoint> endpoints, IntSupplier selector) {
        this(endpoints, selector, /* selectsOwner= */ false);
    }

    /** Returns a group that spreads requests evenly. */
    public static EndpointGroup createUniform(List<Endpoint> endpoints) {
        return new EndpointGroup(endpoints, () -> ThreadLocalRandom.current().nextInt(endpoints.size()));
    }

    /**
     * Returns the selected node unless it is degraded, failing or remote, or else a random one of the best others; {@code failed} only
     * if it is alone.
     */
    public Endpoint selectEndpoint(@Nullable Endpoint failed) {
        Endpoint selected = endpoints.get(Math.floorMod(selector.getAsInt(), endpoints.size()));
        boolean usable = selected.isPreferred() && !selected.equals(failed);
        if (usable && (selectsOwner || !selected.isRemote())) {
            return selected;
        }
        List<Endpoint> candidates =
                endpoints.stream().filter(endpoint -> !endpoint.equals(failed)).toList();
        for (Predicate<Endpoint> preference : PREFERENCES) {
            List<Endpoint> better = candidates.stream().filter(preference).toList();
            candidates = better.isEmpty() ? candidates : better;
        }
        return candidates.isEmpty() || (usable && candidates.contains(selected))
                ? selected
                : candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    /** Returns whether there are other nodes than {@code current}, but none in the client's site, to which a stream would return. */
    public boolean isOnlyLocalNode(@Nullable Endpoint current) {
        return !hasSingleUrl()
                && endpoints.stream().allMatch(endpoint -> endpoint.isRemote() != endpoint.equals(current));
    }

    public boolean hasSingleUrl() {
        return endpoints.size() == 1;
    }

    public boolean hasHealthyAlternative(Endpoint current) {
        return endpoints.stream().anyMatch(endpoint -> endpoint.isHealthy() && !endpoint.equals(current));
    }
}

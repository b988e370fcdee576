package io.callswitch.delivery.filter;

import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the filters that an event may match, in time that does not depend on the other filters. Each tenant has an index of its own, so
 * an event costs one search for its tenant, and equal agent ids or queues of other tenants are no candidates.
 *
 * @param <T> the value that is stored with a filter
 */
public final class FilterIndex<T> {
    private final long hashSeed;

    /** A tenant's index stays once it is empty. There are few tenants. */
    private final Map<String, FieldIndex<T>> indexesByTenant = new HashMap<>();

    private final PostingLists<FieldIndex<T>> indexesByEncodedTenant;
    private final RoutingKeys routingKeys = new RoutingKeys();
    private @Nullable FieldIndex<T> defaultIndex;
    private @Nullable FieldIndex<T> allTenantsIndex;

    public FilterIndex(long hashSeed) {
        this.hashSeed = hashSeed;
        indexesByEncodedTenant = new PostingLists<>(hashSeed);
    }

    /** Indexes {@code value} by the calls that {@code matcher} follows now. Returns the action that removes it. */
    public Runnable addFilter(EventMatcher matcher, T value) {
        Runnable removeValue = indexesByTenant
                .computeIfAbsent(matcher.getFilter().getTenant(), this::createIndex)
                .addFilter(matcher, value);
        Runnable removeKeys = routingKeys.addFilter(matcher);
        return () -> {
            removeValue.run();
            removeKeys.run();
        };
    }

    public RoutingKeys getRoutingKeys() {
        return routingKeys;
    }

    /**
     * Visits the value of every filter that {@code event} may match, some of them more than once, and of none that excludes its
     * tenant. Threads may share it while no filter changes.
     */
    public void visitCandidates(WireMessage event, Consumer<T> visitor) {
        FieldIndex<T> index = event.hasField(Event.TENANT_FIELD_NUMBER)
                ? indexesByEncodedTenant.findFirstValue(event, Event.TENANT_FIELD_NUMBER)
                : defaultIndex;
        if (index != null) {
            index.visitCandidates(event, visitor);
        }
        if (allTenantsIndex != null) {
            allTenantsIndex.visitCandidates(event, visitor);
        }
    }

    private FieldIndex<T> createIndex(String tenant) {
        var index = new FieldIndex<T>(hashSeed);
        switch (tenant) {
            case Tenants.DEFAULT -> defaultIndex = index;
            case Tenants.ALL -> allTenantsIndex = index;
            default -> {
                var _ = indexesByEncodedTenant.addValue(List.of(tenant), index);
            }
        }
        return index;
    }
}

package io.callswitch.delivery.filter;

import io.callswitch.calls.Calls;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.WireMessage;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Matches one filter against the feed. If the filter follows lineage, {@link #followEvent} must see each event before
 * {@link #matchesEvent} does. Events may be repeated, back to the last {@link #forgetClosedCalls}, with equal results.
 */
public final class EventMatcher {
    private final Filter filter;
    private final String tenant;
    private final boolean wholeTenant;
    private final boolean followsLineage;
    private final Set<EventType> types = EnumSet.noneOf(EventType.class);
    private final Set<String> agentIds;
    private final Set<String> queues;
    private final Set<String> interactionIds;
    private final Set<String> callDescendants;
    private final Set<String> interactionDescendants;
    private final Set<String> closedCallIds = new HashSet<>();

    /**
     * The followed calls that have an estimated bill, or may have had one before the matching started. They are never forgotten,
     * because a correction can follow their end.
     */
    private final Set<String> retainedCallIds = new HashSet<>();

    private final IndexedField indexedField;
    private Signatures signatures;

    /** {@code descendants} are the calls that {@code filter} follows at the offset where matching starts. */
    public EventMatcher(Filter filter, Descendants descendants) {
        this.filter = filter;
        tenant = filter.getTenant();
        wholeTenant = Filters.matchesWholeTenant(filter);
        followsLineage = Filters.followsLineage(filter);
        for (String name : filter.getTypesList()) {
            types.add(Objects.requireNonNullElse(EnumNames.EVENT_TYPES.findConstant(name), EventType.UNRECOGNIZED));
        }
        agentIds = Set.copyOf(filter.getAgentIdsList());
        queues = Set.copyOf(filter.getQueuesList());
        interactionIds = Set.copyOf(filter.getInteractionIdsList());
        callDescendants = new HashSet<>(descendants.ofCallIds());
        callDescendants.addAll(filter.getCallIdsList());
        interactionDescendants = new HashSet<>(descendants.ofInteractionIds());
        retainedCallIds.addAll(callDescendants);
        retainedCallIds.addAll(interactionDescendants);
        indexedField = IndexedField.selectField(filter);
        signatures = indexedField.collectValues(this);
    }

    /** Creates a matcher for the start of the feed, or for any offset if {@code filter} does not follow lineage. */
    public EventMatcher(Filter filter) {
        this(filter, new Descendants(Set.of(), Set.of()));
    }

    public Filter getFilter() {
        return filter;
    }

    /** Returns whether every event for which {@link #matchesTenant} holds is a match. */
    public boolean matchesWholeTenant() {
        return wholeTenant;
    }

    /** Tests an encoded event, and decodes nothing. */
    public boolean matchesTenant(WireMessage event) {
        return event.matchesAscii(Event.TENANT_FIELD_NUMBER, tenant) || tenant.equals(Tenants.ALL);
    }

    public boolean followsLineage() {
        return followsLineage;
    }

    /** Returns whether every candidate that a {@link FilterIndex} finds is a match. */
    public boolean isDecidedByIndex() {
        return wholeTenant
                || (!followsLineage
                        && Stream.of(types, agentIds, queues)
                                        .filter(values -> !values.isEmpty())
                                        .count()
                                == 1);
    }

    public IndexedField getIndexedField() {
        return indexedField;
    }

    /** Returns false only if an event with this signature of the indexed field need be neither followed nor matched. */
    public boolean isCandidate(long eventSignature) {
        return wholeTenant || signatures.mayShareValue(eventSignature);
    }

    /** Follows a join or split into its targets. Returns whether that added a call. */
    public boolean followEvent(FilterKeys event) {
        if (!followsLineage || !Tenants.canAccess(tenant, event.tenant())) {
            return false;
        }
        if (event.type() == EventType.CALL_ENDED) {
            markClosed(event.call().callId());
        } else if (event.estimated() && isFollowed(event.call().callId())) {
            retainedCallIds.add(event.call().callId());
        }
        boolean added = false;
        for (FilterKeys.Call source : event.sources()) {
            if (callDescendants.contains(source.callId())) {
                added |= addTargets(callDescendants, event);
            }
            if (followsInteraction(source.callId(), source.interactionId())) {
                added |= addTargets(interactionDescendants, event);
            }
            markClosed(source.callId());
        }
        if (added) {
            event.targets().forEach(target -> signatures.addValue(target.callId()));
        }
        return added;
    }

    public boolean matchesEvent(FilterKeys event) {
        if (!Tenants.canAccess(tenant, event.tenant())) {
            return false;
        }
        if (wholeTenant) {
            return true;
        }
        if (!types.isEmpty() && !types.contains(event.type())) {
            return false;
        }
        return matchesValues(event.call()) || matchesAny(event.sources()) || matchesAny(event.targets());
    }

    /** Matches a live call, to which {@code types} does not apply. */
    public boolean matchesCall(CallState call) {
        List<String> callAgentIds = agentIds.isEmpty() ? List.of() : Calls.getAgentIds(call);
        return Tenants.canAccess(tenant, call.getTenant())
                && matchesValues(new FilterKeys.Call(
                        new FilterKeys.DecodedIds(call.getCallId(), call.getInteractionId()),
                        callAgentIds,
                        call.getQueue(),
                        ""));
    }

    public boolean hasClosedCalls() {
        return !closedCallIds.isEmpty();
    }

    /** Stops following the calls whose last event was seen, which bounds the memory of a long lineage. */
    public void forgetClosedCalls() {
        callDescendants.removeAll(closedCallIds);
        interactionDescendants.removeAll(closedCallIds);
        closedCallIds.clear();
        signatures = indexedField.collectValues(this);
    }

    Set<EventType> getTypes() {
        return types;
    }

    public Set<String> getFollowedCallIds() {
        Set<String> callIds = new HashSet<>(callDescendants);
        callIds.addAll(interactionDescendants);
        return callIds;
    }

    private void markClosed(String callId) {
        if (isFollowed(callId) && !retainedCallIds.contains(callId)) {
            closedCallIds.add(callId);
        }
    }

    private boolean isFollowed(String callId) {
        return callDescendants.contains(callId) || interactionDescendants.contains(callId);
    }

    private static boolean addTargets(Set<String> descendants, FilterKeys event) {
        boolean added = false;
        for (FilterKeys.Call target : event.targets()) {
            added |= descendants.add(target.callId());
        }
        return added;
    }

    private boolean matchesAny(List<FilterKeys.Call> calls) {
        for (int index = 0; index < calls.size(); index++) {
            if (matchesValues(calls.get(index))) {
                return true;
            }
        }
        return false;
    }

    private boolean matchesValues(FilterKeys.Call call) {
        return (queues.isEmpty() || queues.contains(call.queue()) || queues.contains(call.otherQueue()))
                && (agentIds.isEmpty() || containsAgent(call.agentIds()))
                && (filter.getCallIdsCount() == 0 || callDescendants.contains(call.callId()))
                && (interactionIds.isEmpty() || followsInteraction(call.callId(), call.interactionId()));
    }

    private boolean followsInteraction(String callId, String interactionId) {
        return interactionIds.contains(interactionId) || interactionDescendants.contains(callId);
    }

    private boolean containsAgent(List<String> callAgentIds) {
        for (int index = 0; index < callAgentIds.size(); index++) {
            if (agentIds.contains(callAgentIds.get(index))) {
                return true;
            }
        }
        return false;
    }
}

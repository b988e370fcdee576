package io.callswitch.checker;

import io.callswitch.checker.EventSummary.Subject;
import io.callswitch.checker.FilterKey.Field;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells each filtered stream which offsets to expect. It shares no code with the server's filters. */
final class FilterIndex {
    /** Keyed by {@link #hashKey}, for the same reason as an {@link IdMap}. */
    private final Long2ObjectMap<List<Registration>> registrationsByKey = new Long2ObjectOpenHashMap<>();

    private final List<Registration> unfilteredPartitions = new ArrayList<>();
    private final Map<Integer, List<Registration>> unfilteredPartitionsByShard = new HashMap<>();
    private final Set<FilterKey> watchedLineageKeys = new HashSet<>();

    private boolean hasTenantKeys;

    /** Registers {@code stream} until it is finished, and passes it the matches among {@code earlierEvents}. */
    void addStream(
            EventFilter filter,
            @Nullable SubscriptionPartition partition,
            StreamVerifier stream,
            List<EventSummary> earlierEvents) {
        Set<FilterKey> callKeys = createKeys(Field.CALL_ID, filter.callIds());
        Set<FilterKey> interactionKeys = createKeys(Field.INTERACTION_ID, filter.interactionIds());
        watchedLineageKeys.addAll(callKeys);
        watchedLineageKeys.addAll(interactionKeys);
        List<Set<FilterKey>> fields = Stream.of(
                        callKeys,
                        interactionKeys,
                        createKeys(Field.AGENT_ID, filter.agentIds()),
                        createKeys(Field.QUEUE, filter.queues()),
                        createKeys(Field.TYPE, filter.types()))
                .filter(keys -> !keys.isEmpty())
                .toList();
        if (fields.isEmpty() && !filter.tenant().equals(EventFilter.ALL_TENANTS)) {
            fields = List.of(createKeys(Field.TENANT, List.of(filter.tenant())));
            hasTenantKeys = true;
        }
        var registration = new Registration(
                filter.tenant(), List.copyOf(fields.stream().skip(1).toList()), partition, stream);
        if (fields.isEmpty()) {
            unfilteredPartitions.removeIf(other -> other.stream.isFinished());
            unfilteredPartitions.add(registration);
            unfilteredPartitionsByShard.clear();
            earlierEvents.forEach(event -> registration.offerEvent(event, List.of()));
            return;
        }
        for (FilterKey key : fields.getFirst()) {
            List<Registration> registrations =
                    registrationsByKey.computeIfAbsent(hashKey(key.field(), key.value()), _ -> new ArrayList<>(1));
            registrations.removeIf(other -> other.stream.isFinished());
            registrations.add(registration);
        }
        for (EventSummary event : earlierEvents) {
            for (Subject subject : event.subjects()) {
                List<FilterKey> keys = listKeys(event, subject);
                if (!Collections.disjoint(fields.getFirst(), keys)) {
                    registration.offerEvent(event, keys);
                }
            }
        }
    }

    void dispatchEvent(EventSummary event) {
        if (!unfilteredPartitions.isEmpty()) {
            int shard = SubscriptionPartition.parseShard(event.callId());
            for (Registration registration :
                    unfilteredPartitionsByShard.computeIfAbsent(shard, this::selectUnfilteredPartitions)) {
                registration.stream.expectOffset(event.offset());
            }
        }
        if (hasTenantKeys) {
            dispatchKey(
                    hashKey(Field.TENANT, event.tenant()),
                    event,
                    event.subjects().getFirst());
        }
        for (Subject subject : event.subjects()) {
            dispatchKey(hashKey(Field.TYPE, event.type()), event, subject);
            dispatchKey(hashKey(Field.QUEUE, subject.queue()), event, subject);
            for (int index = 0; index < subject.agentIds().size(); index++) {
                dispatchKey(hashKey(Field.AGENT_ID, subject.agentIds().get(index)), event, subject);
            }
            if (!watchedLineageKeys.isEmpty()) {
                for (FilterKey key : subject.lineage().findKeys(watchedLineageKeys)) {
                    dispatchKey(hashKey(key.field(), key.value()), event, subject);
                }
            }
        }
    }

    private void dispatchKey(long keyHash, EventSummary event, Subject subject) {
        List<Registration> registrations = registrationsByKey.get(keyHash);
        for (int index = 0; registrations != null && index < registrations.size(); index++) {
            Registration registration = registrations.get(index);
            registration.offerEvent(event, registration.otherFields.isEmpty() ? List.of() : listKeys(event, subject));
        }
    }

    private List<Registration> selectUnfilteredPartitions(int shard) {
        return unfilteredPartitions.stream()
                .filter(registration ->
                        Objects.requireNonNull(registration.partition).containsShard(shard))
                .toList();
    }

    private List<FilterKey> listKeys(EventSummary event, Subject subject) {
        List<FilterKey> keys = new ArrayList<>();
        keys.add(new FilterKey(Field.TYPE, event.type()));
        keys.add(new FilterKey(Field.TENANT, event.tenant()));
        keys.add(new FilterKey(Field.QUEUE, subject.queue()));
        for (String agentId : subject.agentIds()) {
            keys.add(new FilterKey(Field.AGENT_ID, agentId));
        }
        if (!watchedLineageKeys.isEmpty()) {
            keys.addAll(subject.lineage().findKeys(watchedLineageKeys));
        }
        return keys;
    }

    private static long hashKey(Field field, String value) {
        return IdMap.hashId(value) + field.name().hashCode();
    }

    private static Set<FilterKey> createKeys(Field field, List<String> values) {
        return values.stream().map(value -> new FilterKey(field, value)).collect(Collectors.toSet());
    }

    /** A filter that is indexed by its first field. */
    private record Registration(
            String tenant,
            List<Set<FilterKey>> otherFields,
            @Nullable SubscriptionPartition partition,
            StreamVerifier stream) {
        void offerEvent(EventSummary event, List<FilterKey> keys) {
            if (!EventFilter.canAccess(tenant, event.tenant())) {
                return;
            }
            for (Set<FilterKey> field : otherFields) {
                if (Collections.disjoint(field, keys)) {
                    return;
                }
            }
            if (partition == null || partition.containsShard(SubscriptionPartition.parseShard(event.callId()))) {
                stream.expectOffset(event.offset());
            }
        }
    }
}

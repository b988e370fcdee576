package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.correction.BillCorrections;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.StoredEstimate;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The estimated bills of a shard that wait for the records of their trunks, by {@link BillCorrections#getKey}. */
public final class EstimateTable {
    static final long LIFETIME_MICROS = TimeUnit.HOURS.toMicros(24);
    static final long MAX_ENCODED_BYTES = 4 << 20;

    /** The maps and the key of one estimate. */
    private static final int OVERHEAD_BYTES = 256;

    /** Oldest first. */
    private final SequencedMap<String, StoredEstimate> estimatesByKey = new LinkedHashMap<>();

    private final Map<InstanceKey, Set<String>> keysByInstance = new HashMap<>();
    private final MemoryUsage memoryUsage;
    private long encodedBytes;

    EstimateTable(MemoryUsage memoryUsage) {
        this.memoryUsage = memoryUsage;
    }

    /** Returns a view of the keys of the estimates that need a record of {@code instance}, oldest first. */
    public Set<String> getKeys(InstanceKey instance) {
        return Collections.unmodifiableSet(keysByInstance.getOrDefault(instance, Set.of()));
    }

    /** Returns the instance that is asked for the record of {@code leg}. Any process can tell that an unassigned leg had no phone. */
    public static InstanceKey getRecordHolder(Leg leg) {
        return new InstanceKey(
                leg.getTrunk(),
                leg.getInstanceId() == InstanceKey.UNASSIGNED ? InstanceKey.OLDEST : leg.getInstanceId());
    }

    public boolean containsKey(String key) {
        return estimatesByKey.containsKey(key);
    }

    public @Nullable Estimate findEstimate(String key) {
        StoredEstimate stored = estimatesByKey.get(key);
        return stored == null ? null : decodeEstimate(stored.getEstimate());
    }

    List<StoredEstimate> listEstimates() {
        return List.copyOf(estimatesByKey.values());
    }

    void restoreEstimate(StoredEstimate stored) {
        addEstimate(decodeEstimate(stored.getEstimate()), stored.getClockMicros());
    }

    /** Forgets the oldest estimates beyond {@link #MAX_ENCODED_BYTES}. */
    void addEstimate(Estimate estimate, long clockMicros) {
        String key = BillCorrections.getKey(estimate);
        StoredEstimate stored = StoredEstimate.newBuilder()
                .setClockMicros(clockMicros)
                .setEstimate(estimate.toByteString())
                .build();
        estimatesByKey.put(key, stored);
        for (Leg leg : BillCorrections.listUnconfirmedLegs(estimate)) {
            keysByInstance
                    .computeIfAbsent(getRecordHolder(leg), _ -> new LinkedHashSet<>())
                    .add(key);
        }
        countEstimate(stored, 1);
        while (encodedBytes > MAX_ENCODED_BYTES) {
            removeEstimate(estimatesByKey.firstEntry().getKey());
        }
    }

    void removeEstimate(String key) {
        StoredEstimate stored = estimatesByKey.remove(key);
        if (stored != null) {
            countEstimate(stored, -1);
            keysByInstance.values().removeIf(keys -> keys.remove(key) && keys.isEmpty());
        }
    }

    void removeAllEstimates() {
        List.copyOf(estimatesByKey.keySet()).forEach(this::removeEstimate);
    }

    /** Returns whether an entry with the clock {@code clockMicros} removes an estimate. */
    boolean hasExpiredEstimate(ShardClock clock, long clockMicros) {
        return !estimatesByKey.isEmpty()
                && clock.getRetentionStartMicros(
                                estimatesByKey.firstEntry().getValue().getClockMicros())
                        <= clockMicros - LIFETIME_MICROS;
    }

    void expireEstimates(ShardClock clock) {
        while (hasExpiredEstimate(clock, clock.getClockMicros())) {
            removeEstimate(estimatesByKey.firstEntry().getKey());
        }
    }

    /** No application is charged, because none causes an estimate. The content counts twice, since a snapshot copies it. */
    private void countEstimate(StoredEstimate stored, long sign) {
        encodedBytes += sign * stored.getEstimate().size();
        memoryUsage.addBytes(
                /* applicationKey= */ 0,
                sign * (OVERHEAD_BYTES + 2L * stored.getEstimate().size()));
    }

    private static Estimate decodeEstimate(ByteString encoded) {
        return Messages.parseKnownMessage(Estimate.parser(), encoded);
    }
}

package io.callswitch.shard.state;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.shard.proto.TrunkProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The progress of each trunk's latest processes, from which the end of a lost leg is estimated. */
public final class TrunkProgressTable {
    private static final int MAX_RECORDS_PER_TRUNK = 2 * Trunks.MAX_INSTANCE_COUNT;
    private static final int MAX_FORMAT_3_RECORDS_PER_TRUNK = 4;

    /** Least recently updated first. */
    private final Map<String, List<TrunkProgress>> recordsByTrunk = new TreeMap<>();

    public List<TrunkProgress> listRecords() {
        return recordsByTrunk.values().stream().flatMap(List::stream).toList();
    }

    public Stream<TrunkProgress> streamRecords(InstanceKey instance) {
        return recordsByTrunk.getOrDefault(instance.trunk(), List.of()).stream()
                .filter(stored -> stored.getInstanceId() == instance.id());
    }

    /** Returns the record that {@code progress} would replace. */
    public @Nullable TrunkProgress findPrevious(TrunkProgress progress) {
        for (TrunkProgress stored :
                recordsByTrunk.getOrDefault(progress.getTrunk(), List.of()).reversed()) {
            if (stored.getInstanceId() == progress.getInstanceId()
                    && stored.getGeneration() == progress.getGeneration()) {
                return stored;
            }
        }
        return null;
    }

    /** Adds a result of {@link #listRecords}, and evicts none. */
    public void restoreRecord(TrunkProgress progress) {
        recordsByTrunk
                .computeIfAbsent(progress.getTrunk(), _ -> new ArrayList<>())
                .add(progress);
    }

    public void putRecord(TrunkProgress progress) {
        List<TrunkProgress> records = recordsByTrunk.computeIfAbsent(progress.getTrunk(), _ -> new ArrayList<>());
        TrunkProgress previous = findPrevious(progress);
        if (previous != null) {
            records.remove(records.lastIndexOf(previous));
        }
        records.add(progress);
        if (records.size()
                > (progress.getAllowsManyInstances() ? MAX_RECORDS_PER_TRUNK : MAX_FORMAT_3_RECORDS_PER_TRUNK)) {
            records.removeFirst();
        }
    }

    /**
     * Returns the time through which a generation up to {@code maxGeneration} had the signals of a leg of {@code instance}, or 0.
     * For a leg from before format 4, every process counts that started before its last activity.
     */
    public long getConfirmedThroughMicros(InstanceKey instance, long lastActivityMicros, long maxGeneration) {
        long confirmedThroughMicros = 0;
        for (TrunkProgress stored :
                recordsByTrunk.getOrDefault(instance.trunk(), List.of()).reversed()) {
            if (stored.getGeneration() > maxGeneration) {
                continue;
            }
            if (instance.id() != InstanceKey.OLDEST && stored.getInstanceId() == instance.id()) {
                return stored.getConfirmedThroughMicros();
            }
            if (instance.id() == InstanceKey.OLDEST && stored.getStartedAtMicros() <= lastActivityMicros) {
                confirmedThroughMicros = Math.max(confirmedThroughMicros, stored.getConfirmedThroughMicros());
            }
        }
        return confirmedThroughMicros;
    }
}

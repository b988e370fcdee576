package io.callswitch.shard.state;

import io.callswitch.shard.proto.TrunkProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The progress of each trunk's latest processes, from which the end of a lost leg is estimated. */
public final class TrunkProgressTable {
    private static final int MAX_RECORDS_PER_TRUNK = 4;

    /** Least recently updated first. */
    private final Map<String, List<TrunkProgress>> recordsByTrunk = new TreeMap<>();

    public List<TrunkProgress> listRecords() {
        return recordsByTrunk.values().stream().flatMap(List::stream).toList();
    }

    /** Returns the record that {@code progress} would replace. */
    public @Nullable TrunkProgress findPrevious(TrunkProgress progress) {
        for (TrunkProgress stored : recordsByTrunk.getOrDefault(progress.getTrunk(), List.of())) {
            if (stored.getInstanceId() == progress.getInstanceId()
                    && stored.getGeneration() == progress.getGeneration()) {
                return stored;
            }
        }
        return null;
    }

    public void putRecord(TrunkProgress progress) {
        List<TrunkProgress> records = recordsByTrunk.computeIfAbsent(progress.getTrunk(), _ -> new ArrayList<>());
        records.remove(findPrevious(progress));
        records.add(progress);
        if (records.size() > MAX_RECORDS_PER_TRUNK) {
            records.removeFirst();
        }
    }

    /**
     * Returns the time through which a generation up to {@code maxGeneration} had the signals of a leg, or 0. A
     * process that started after the leg's last activity may never have had its phone, and does not count.
     */
    public long getConfirmedThroughMicros(String trunk, long lastActivityMicros, long maxGeneration) {
        long confirmedThroughMicros = 0;
        for (TrunkProgress stored : recordsByTrunk.getOrDefault(trunk, List.of())) {
            if (stored.getGeneration() <= maxGeneration && stored.getStartedAtMicros() <= lastActivityMicros) {
                confirmedThroughMicros = Math.max(confirmedThroughMicros, stored.getConfirmedThroughMicros());
            }
        }
        return confirmedThroughMicros;
    }
}

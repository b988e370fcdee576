package io.callswitch.shard.state;

import io.callswitch.shard.proto.DroppedIdRange;
import java.util.List;
import java.util.TreeMap;

/**
 * The times of the UUIDv7 request ids whose outcomes a lineage no longer carries, as one range for each id group. A
 * group is an application key combined with the two flags of this class.
 */
final class DroppedIds {
    /** The command addressed a conference, which stores its outcome whatever the lineage drops. */
    private static final int CONFERENCE_FLAG = 1;

    /** The id was future-dated. Its range has a lower bound, so that it does not cover the ids of correct clocks. */
    private static final int FUTURE_FLAG = 2;

    private static final long FUTURE_TOLERANCE_MILLIS = 1000;

    private final TreeMap<Integer, Range> rangesByGroup = new TreeMap<>();

    static int computeGroup(int applicationKey, boolean addressesConference, long idTimeMillis, long clockMicros) {
        boolean future = idTimeMillis > clockMicros / 1000 + FUTURE_TOLERANCE_MILLIS;
        return applicationKey | (addressesConference ? CONFERENCE_FLAG : 0) | (future ? FUTURE_FLAG : 0);
    }

    boolean isEmpty() {
        return rangesByGroup.isEmpty();
    }

    void addOutcome(Outcome outcome) {
        if (outcome.idGroup() != 0) {
            long minMillis = (outcome.idGroup() & FUTURE_FLAG) == 0 ? 0 : outcome.idTimeMillis();
            addRange(outcome.idGroup(), new Range(minMillis, outcome.idTimeMillis()));
        }
    }

    void addAll(DroppedIds other) {
        other.rangesByGroup.forEach(this::addRange);
    }

    /**
     * Returns whether an id with this time may have been dropped. For a command to a conference, other commands to
     * conferences do not count: they would expire each delayed first attempt to a busy conference.
     */
    boolean coversId(int applicationKey, boolean addressesConference, long idTimeMillis) {
        for (int flags = 0; flags <= (CONFERENCE_FLAG | FUTURE_FLAG); flags++) {
            Range range = rangesByGroup.get(applicationKey | flags);
            boolean applies = !addressesConference || (flags & CONFERENCE_FLAG) == 0;
            if (applies && range != null && range.minMillis() <= idTimeMillis && idTimeMillis <= range.maxMillis()) {
                return true;
            }
        }
        return false;
    }

    List<DroppedIdRange> encodeRanges() {
        return rangesByGroup.entrySet().stream()
                .map(entry -> DroppedIdRange.newBuilder()
                        .setIdGroup(entry.getKey())
                        .setMinMillis(entry.getValue().minMillis())
                        .setMaxMillis(entry.getValue().maxMillis())
                        .build())
                .toList();
    }

    static DroppedIds decodeRanges(List<DroppedIdRange> ranges) {
        var ids = new DroppedIds();
        ranges.forEach(
                range -> ids.addRange(range.getIdGroup(), new Range(range.getMinMillis(), range.getMaxMillis())));
        return ids;
    }

    private void addRange(int group, Range range) {
        rangesByGroup.merge(
                group,
                range,
                (first, second) -> new Range(
                        Math.min(first.minMillis(), second.minMillis()),
                        Math.max(first.maxMillis(), second.maxMillis())));
    }

    private record Range(long minMillis, long maxMillis) {}
}

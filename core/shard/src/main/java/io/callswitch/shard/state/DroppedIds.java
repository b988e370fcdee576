package io.callswitch.shard.state;

import io.callswitch.shard.proto.DroppedIdRange;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.routing.ShardRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * The times of the UUIDv7 request ids whose outcomes a lineage or a conference no longer carries, as a few ranges for each id group. A
 * group is an application key combined with the two flags of this class.
 */
final class DroppedIds {
    /** The command addressed a conference, which stores its outcome whatever the lineage drops. */
    private static final int CONFERENCE_FLAG = 1;

    /** The id was future-dated. Its range has a lower bound, so that it does not cover the ids of correct clocks. */
    private static final int FUTURE_FLAG = 2;

    private static final long FUTURE_TOLERANCE_MILLIS = 1000;

    private static final int MAX_RANGES_PER_GROUP = 4;
    private static final long MIN_GAP_MILLIS = 10_000;

    /** Each list is sorted and disjoint. */
    private final TreeMap<Integer, List<Range>> rangesByGroup = new TreeMap<>();

    static int computeGroup(int applicationKey, boolean addressesConference, long idTimeMillis, long clockMicros) {
        boolean future = isFuture(idTimeMillis, clockMicros);
        return applicationKey | (addressesConference ? CONFERENCE_FLAG : 0) | (future ? FUTURE_FLAG : 0);
    }

    void addOutcome(Outcome outcome) {
        if (outcome.idGroup() != 0) {
            addRange(outcome.idGroup(), new Range(outcome.idTimeMillis(), outcome.idTimeMillis()));
        }
    }

    void addAll(DroppedIds other) {
        other.rangesByGroup.forEach((group, ranges) -> ranges.forEach(range -> addRange(group, range)));
    }

    /**
     * Returns whether the id of {@code request} may have been dropped. A range also covers all earlier ids, unless a wrong
     * clock wrote it.
     *
     * @param includesConferences whether the dropped commands to conferences count
     */
    boolean coversId(ShardRequest request, boolean includesConferences, long clockMicros) {
        long idTimeMicros = rangesByGroup.isEmpty()
                ? RequestIds.NO_TIME
                : RequestIds.parseTimeMicros(request.getCommand().getRequestId());
        if (idTimeMicros == RequestIds.NO_TIME) {
            return false;
        }
        long idTimeMillis = idTimeMicros / 1000;
        for (int flags = 0; flags <= (CONFERENCE_FLAG | FUTURE_FLAG); flags++) {
            boolean applies = includesConferences || (flags & CONFERENCE_FLAG) == 0;
            for (Range range : rangesByGroup.getOrDefault(request.getApplicationKey() | flags, List.of())) {
                boolean coversEarlierIds = (flags & FUTURE_FLAG) == 0 && !isFuture(range.minMillis(), clockMicros);
                if (applies
                        && idTimeMillis <= range.maxMillis()
                        && (coversEarlierIds || range.minMillis() <= idTimeMillis)) {
                    return true;
                }
            }
        }
        return false;
    }

    List<DroppedIdRange> encodeRanges() {
        var encoded = new ArrayList<DroppedIdRange>();
        rangesByGroup.forEach((group, ranges) -> ranges.forEach(range -> encoded.add(DroppedIdRange.newBuilder()
                .setIdGroup(group)
                .setMinMillis(range.minMillis())
                .setMaxMillis(range.maxMillis())
                .build())));
        return encoded;
    }

    static DroppedIds decodeRanges(List<DroppedIdRange> ranges) {
        var ids = new DroppedIds();
        ranges.forEach(
                range -> ids.addRange(range.getIdGroup(), new Range(range.getMinMillis(), range.getMaxMillis())));
        return ids;
    }

    private static boolean isFuture(long idTimeMillis, long clockMicros) {
        return idTimeMillis > clockMicros / 1000 + FUTURE_TOLERANCE_MILLIS;
    }

    /** Merges across the smallest gaps, so that the ids of a wrong clock stay apart from those of correct ones. */
    private void addRange(int group, Range added) {
        List<Range> ranges = rangesByGroup.computeIfAbsent(group, _ -> new ArrayList<>(2));
        ranges.add(added);
        ranges.sort(Comparator.comparingLong(Range::minMillis));
        while (ranges.size() > 1) {
            int closestIndex = 1;
            for (int index = 2; index < ranges.size(); index++) {
                closestIndex = getGapMillis(ranges, index) < getGapMillis(ranges, closestIndex) ? index : closestIndex;
            }
            if (ranges.size() <= MAX_RANGES_PER_GROUP && getGapMillis(ranges, closestIndex) >= MIN_GAP_MILLIS) {
                return;
            }
            Range later = ranges.remove(closestIndex);
            Range earlier = ranges.get(closestIndex - 1);
            ranges.set(
                    closestIndex - 1, new Range(earlier.minMillis(), Math.max(earlier.maxMillis(), later.maxMillis())));
        }
    }

    /** Returns the distance of the range at {@code index} from the previous one, which is negative if they overlap. */
    private static long getGapMillis(List<Range> ranges, int index) {
        return ranges.get(index).minMillis() - ranges.get(index - 1).maxMillis();
    }

    private record Range(long minMillis, long maxMillis) {}
}

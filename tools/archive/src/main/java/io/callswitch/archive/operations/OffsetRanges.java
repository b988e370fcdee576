package io.callswitch.archive.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of offsets, whose memory depends on the number of its holes. */
final class OffsetRanges {
    /** Disjoint ranges that do not touch, from {@code afterOffset} to {@code throughOffset}. */
    private final NavigableMap<Long, Long> ranges = new TreeMap<>();

    /** The offsets in ({@code afterOffset}, {@code throughOffset}]. */
    record Range(long afterOffset, long throughOffset) {
        long countOffsets() {
            return throughOffset - afterOffset;
        }
    }

    /** Returns how many of the offsets the set had already. */
    long addRange(long afterOffset, long throughOffset) {
        long overlapCount = 0;
        long start = afterOffset;
        long end = throughOffset;
        for (Map.Entry<Long, Long> range;
                (range = ranges.floorEntry(throughOffset)) != null && range.getValue() >= afterOffset; ) {
            overlapCount += Math.min(throughOffset, range.getValue()) - Math.max(afterOffset, range.getKey());
            start = Math.min(start, range.getKey());
            end = Math.max(end, range.getValue());
            ranges.remove(range.getKey());
        }
        ranges.put(start, end);
        return overlapCount;
    }

    List<Range> listHoles(long afterOffset, long throughOffset) {
        List<Range> holes = new ArrayList<>();
        long position = afterOffset;
        for (Map.Entry<Long, Long> range :
                ranges.headMap(throughOffset, /* inclusive= */ false).entrySet()) {
            if (range.getKey() > position) {
                holes.add(new Range(position, range.getKey()));
            }
            position = Math.max(position, range.getValue());
        }
        if (position < throughOffset) {
            holes.add(new Range(position, throughOffset));
        }
        return holes;
    }
}

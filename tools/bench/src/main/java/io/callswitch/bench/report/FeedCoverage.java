package io.callswitch.bench.report;

import io.callswitch.checker.EventDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Which events one of several generators has read, if they divide the queues.
 *
 * @param wholeFeed whether it read every event from {@code startOffset} through {@code endOffset}, or only those of its queues
 * @param digests of the events of each partition's calls, by partition number
 */
public record FeedCoverage(boolean wholeFeed, long startOffset, long endOffset, Map<Integer, EventDigest> digests) {
    /** What a comparison found. An error means that no reader of the whole feed was there for all of a partition's events. */
    record Comparison(List<String> violations, List<String> errors) {}

    /** Compares each partition's own events with those that the readers of the whole feed got. The list is in partition order. */
    static Comparison comparePartitions(List<FeedCoverage> partitions) {
        var comparison = new Comparison(new ArrayList<>(), new ArrayList<>());
        for (int number = 1; number <= partitions.size(); number++) {
            EventDigest own = partitions.get(number - 1).getDigest(number);
            List<FeedCoverage> readers = partitions.stream()
                    .filter(reader -> reader.coversEvents(own))
                    .toList();
            if (readers.isEmpty()) {
                comparison.errors.add(
                        "No partition read the whole feed from offset %d through %d, the events of partition %d."
                                .formatted(own.firstOffset(), own.lastOffset(), number));
            }
            for (FeedCoverage reader : readers) {
                if (!reader.getDigest(number).equals(own)) {
                    comparison.violations.add("Partition %d checked the events %s, but the whole feed has %s"
                            .formatted(number, own, reader.getDigest(number)));
                }
            }
        }
        return comparison;
    }

    private boolean coversEvents(EventDigest events) {
        return wholeFeed
                && (events.eventCount() == 0
                        || (startOffset < events.firstOffset() && events.lastOffset() <= endOffset));
    }

    private EventDigest getDigest(int partitionNumber) {
        return digests.getOrDefault(partitionNumber, EventDigest.EMPTY);
    }
}

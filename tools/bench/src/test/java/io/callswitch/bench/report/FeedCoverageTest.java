package io.callswitch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.checker.EventDigest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedCoverageTest {
    private static final EventDigest FIRST = new EventDigest(5, 11, 19, 1234);
    private static final EventDigest SECOND = new EventDigest(5, 12, 20, 5678);

    @Test
    void acceptsADivisionThatEqualsTheWholeFeeds() {
        assertThat(compareWithSecond(20, SECOND)).isEqualTo(new FeedCoverage.Comparison(List.of(), List.of()));
    }

    @Test
    void reportsADivisionThatDiffersOrIsEmpty() {
        for (EventDigest own : List.of(new EventDigest(5, 12, 20, 9), EventDigest.EMPTY)) {
            assertThat(compareWithSecond(20, own).violations())
                    .singleElement()
                    .asString()
                    .startsWith("Partition 2");
        }
    }

    @Test
    void reportsADivisionThatOutlastsTheWholeFeed() {
        assertThat(compareWithSecond(19, SECOND).errors())
                .singleElement()
                .asString()
                .contains("12 through 20");
    }

    private static FeedCoverage.Comparison compareWithSecond(long endOffset, EventDigest own) {
        return FeedCoverage.comparePartitions(List.of(
                new FeedCoverage(true, 10, endOffset, Map.of(1, FIRST, 2, SECOND)),
                new FeedCoverage(false, 10, 20, Map.of(2, own))));
    }
}

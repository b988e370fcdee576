package io.callswitch.feed.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.TimeSample;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermHistoryTest {
    @Test
    void recognizesARollbackByTimeSamplesIfNoTermsAreStored() {
        FeedSnapshot earlier = createSnapshot(30, createSample(1, 100), createSample(11, 200), createSample(21, 300));
        FeedSnapshot thinned = createSnapshot(50, createSample(1, 100), createSample(21, 300), createSample(31, 400));
        FeedSnapshot rolledBack =
                createSnapshot(50, createSample(1, 100), createSample(21, 350), createSample(31, 400));

        assertThat(TermHistory.isRolledBack(earlier, thinned)).isFalse();
        assertThat(TermHistory.isRolledBack(earlier, rolledBack)).isTrue();
    }

    private static FeedSnapshot createSnapshot(long endOffset, TimeSample... samples) {
        return FeedSnapshot.newBuilder()
                .setEndOffset(endOffset)
                .addAllTimeSamples(List.of(samples))
                .build();
    }

    private static TimeSample createSample(long firstOffset, long timeMicros) {
        return TimeSample.newBuilder()
                .setFirstOffset(firstOffset)
                .setTimeMicros(timeMicros)
                .build();
    }
}

package io.callswitch.feed.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.OffsetBase;
import io.callswitch.feed.proto.OffsetHistory;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.protocol.recovery.CounterRange;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OffsetMapTest {
    private static final long LEGACY_SHIFT = 20_000_000_000_000L;
    private static final long NOW_MICROS = 1_800_000_000_000_000L;

    @Test
    void delaysARestoredFeedByAtMostOneMinute() {
        var offsets =
                new OffsetMap(OffsetHistory.newBuilder().setBasePending(true).build());

        assertThat(offsets.getBaseDelayMicros(5_000_000)).isEqualTo(5_000_000);
        assertThat(offsets.getBaseDelayMicros(1_000_000_000)).isEqualTo(60_000_000);
    }

    @Test
    @ExpectedFailure(bug = "J32", message = "first offset of the second recovery")
    void startsASecondRecoveryOfOneCopyAboveTheOffsetsOfTheFirst() {
        long eventCount = 100_000_000;
        var random = new SplittableRandom(1);
        long firstBase = CounterRange.OFFSETS.chooseBase(eventCount, /* lead= */ 0, NOW_MICROS, random);
        long nextMicros = NOW_MICROS
                + 30_000_000
                + new OffsetMap(OffsetHistory.getDefaultInstance()).getBaseDelayMicros(eventCount);

        long secondBase = CounterRange.OFFSETS.chooseBase(eventCount, /* lead= */ 0, nextMicros, random);

        assertThat(secondBase).as("first offset of the second recovery").isGreaterThan(firstBase + eventCount);
    }

    @Test
    void replaysLegacyRecoveryAndTranslatesItsOffsetsAfterNextOne() {
        var legacyGeneration = new Generation(2);
        OffsetMap legacy = new OffsetMap(OffsetHistory.getDefaultInstance())
                .applyEntry(legacyGeneration.getFirstTerm(), List.of(), 10, 100);
        assertThat(legacy.toPublic(100)).isEqualTo(LEGACY_SHIFT + 100);

        RecoveryStep step = RecoveryStep.newBuilder()
                .setOffsetBase(
                        OffsetBase.newBuilder().setFloorOffset(NOW_MICROS).setWallMicros(NOW_MICROS))
                .build();
        OffsetMap current = legacy.applyEntry(
                legacyGeneration.getNext().getFirstTerm(), List.of(step), LEGACY_SHIFT + 50, LEGACY_SHIFT + 200);

        assertThat(current.translateOffset(100)).isEqualTo(NOW_MICROS + 50);
        assertThat(current.translateOffset(LEGACY_SHIFT + 200)).isEqualTo(NOW_MICROS + 150);
        for (long expiredOffset : new long[] {0, 49, 101, LEGACY_SHIFT + 201}) {
            assertThat(current.translateOffset(expiredOffset)).isLessThan(NOW_MICROS);
        }
        assertThat(current.history().getLead()).isEqualTo(150);
    }
}

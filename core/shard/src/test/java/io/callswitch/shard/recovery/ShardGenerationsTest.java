package io.callswitch.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.recovery.Generation;
import io.callswitch.shard.proto.Control;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardGenerationsTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;

    @Test
    void keepsCallNumbersOfLegacyRecoveryAndCountsOrdinalsAcrossEverySkip() {
        var generations = new ShardGenerations();
        long legacyBase = generations.applyStart(
                Control.newBuilder().setStartedGeneration(1).build(), 5, 1);
        assertThat(legacyBase).isEqualTo((1L << 36) + 5);
        Control start = generations
                .planStart(new Generation(1).getNext().getFirstTerm(), legacyBase + 2, NOW_MICROS, new Random(1))
                .build();
        long base = generations.applyStart(start, legacyBase + 2, 2);
        assertThat(base).isEqualTo(NOW_MICROS / 100);

        var restored = new ShardGenerations();
        restored.restoreSnapshot(generations.captureSnapshot());
        List<Long> callNumbers = List.of(5L, legacyBase + 1, legacyBase + 2, base + 1);
        List<Long> ordinals = List.of(5L, 6L, 7L, 8L);
        assertThat(callNumbers).map(restored::toCallOrdinal).isEqualTo(ordinals);
        assertThat(ordinals).map(restored::toCallNumber).isEqualTo(callNumbers);
        assertThat(restored.toCallOrdinal(base)).isEqualTo(7);
    }
}

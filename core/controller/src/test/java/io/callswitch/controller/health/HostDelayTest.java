package io.callswitch.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.HealthProbe;
import io.callswitch.protocol.Health;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostDelayTest {
    private static final long TICK_MICROS = 100_000;

    private final HostDelay delay = new HostDelay();

    @ParameterizedTest
    @CsvSource({"20000,3000,true", "20000,12000,false", "6000,500,false"})
    void hostIsStarvedOnlyBesideFasterNeighbors(long sampleMicros, long neighborMicros, boolean expected) {
        for (int count = 0; count < 100; count++) {
            delay.addSample(sampleMicros);
        }
        HealthProbe neighbor =
                HealthProbe.newBuilder().setMeanDelayMicros(neighborMicros).build();

        assertThat(delay.isStarved(List.of(neighbor, neighbor))).isEqualTo(expected);
        assertThat(delay.isStarved(List.of(neighbor, Baselines.UNREACHABLE))).isFalse();
    }

    @Test
    void onePauseIsNoStarvation() {
        delay.addSample(5_000_000);

        assertThat(delay.isStarved(
                        List.of(HealthProbe.newBuilder().setMeanDelayMicros(0).build())))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"60,60", "1,15", "2000,900"})
    void degradedNodeRecoversOnlyOnceItsHostHas(long starvedSeconds, long expectedSeconds) {
        var tracker = new HealthTracker();
        long nowMicros = 0;
        do {
            nowMicros += TICK_MICROS;
            if (nowMicros < starvedSeconds * 1_000_000) {
                tracker.onHostStarved(nowMicros);
            }
            tracker.addSample(nowMicros <= 1_000_000 ? 500_000 : 0, 0, 1, nowMicros);
        } while (nowMicros <= 1_000_000 || tracker.getHealth() != Health.HEALTHY);

        assertThat(nowMicros / 1_000_000).isBetween(expectedSeconds, expectedSeconds + 5);
    }
}

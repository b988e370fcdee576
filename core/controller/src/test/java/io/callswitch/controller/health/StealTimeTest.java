package io.callswitch.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.HealthProbe;
import io.callswitch.protocol.Health;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StealTimeTest {
    private static final long TICK_MICROS = 100_000;

    @ParameterizedTest
    @CsvSource({"0.6,0.2,100,true", "0.6,0.5,100,false", "0.3,0,100,false", "1,0,5,false"})
    void hostIsStarvedAfterALastingShortageBesideFasterNeighbors(
            double fraction, float neighborFraction, int tickCount, boolean expected) {
        var stealTime = new StealTime(() -> fraction);
        for (int count = 0; count < tickCount; count++) {
            stealTime.onTick();
        }
        HealthProbe neighbor =
                HealthProbe.newBuilder().setStealFraction(neighborFraction).build();

        assertThat(stealTime.isStarved(List.of(neighbor, Baselines.UNREACHABLE)))
                .isEqualTo(expected);
        assertThat(stealTime.isStarved(List.of(Baselines.UNREACHABLE))).isFalse();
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

package io.callswitch.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.shard.ShardSettings;
import java.util.ArrayDeque;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Sends 10 requests a millisecond to a first-in, first-out owner. A few repeated ones get their reply at once. */
class OwnerQueueTest {
    private final ShardSettings settings = ShardSettings.createDefault();
    private final OwnerQueue queue = new OwnerQueue("switch-1", settings.overload());
    private final ArrayDeque<Long> sendTimesMicros = new ArrayDeque<>();
    private long nowMicros;
    private long maxDelayMicros;
    private int refusalCount;
    private int replyCount;

    @Test
    void refusesNothingDuringAndAfterStall() {
        runFor(10_000, millis -> millis >= 1000 && millis < 4000 ? 0 : 30);

        assertThat(maxDelayMicros).isGreaterThan(2_900_000);
        assertThat(refusalCount).isZero();
    }

    @Test
    void boundsDelayAtTwiceTheCapacityAndKeepsOwnerBusy() {
        runFor(10_000, _ -> 5);
        runFor(20_000, _ -> 5);
        assertThat(maxDelayMicros).isLessThanOrEqualTo(settings.overload().maxDelayMicros() + 20_000);
        assertThat(replyCount).isGreaterThan(99_000);

        runFor(1000, _ -> 20);
        runFor(5000, _ -> 20);
        assertThat(refusalCount).isZero();
    }

    private void runFor(long durationMillis, LongUnaryOperator repliesPerMillisecond) {
        maxDelayMicros = 0;
        refusalCount = 0;
        replyCount = 0;
        for (long millis = 0; millis < durationMillis; millis++) {
            for (int index = 0; index < 10; index++) {
                nowMicros += 100;
                if (queue.refusesRequest(settings.overload().maxDelayMicros(), nowMicros)) {
                    refusalCount++;
                } else {
                    queue.addRequest();
                    sendTimesMicros.add(nowMicros);
                }
            }
            if (millis % 10 == 0) {
                queue.addRequest();
                queue.completeRequest(nowMicros, nowMicros);
            }
            for (long count = repliesPerMillisecond.applyAsLong(millis);
                    count > 0 && !sendTimesMicros.isEmpty();
                    count--) {
                maxDelayMicros = Math.max(maxDelayMicros, nowMicros - sendTimesMicros.getFirst());
                queue.completeRequest(sendTimesMicros.remove(), nowMicros);
                replyCount++;
            }
        }
    }
}

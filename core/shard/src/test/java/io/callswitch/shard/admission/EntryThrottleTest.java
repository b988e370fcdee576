package io.callswitch.shard.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import org.junit.jupiter.api.Test;

class EntryThrottleTest {
    private final EntryThrottle throttle = new EntryThrottle();
    private long nowMicros;

    @Test
    void passesTwiceWhatOwnersAccept() {
        countPassedRequests(20_000, 1000, LoopAdmission.CALL_REFUSAL);

        assertThat(countPassedRequests(20_000, 1000, LoopAdmission.CALL_REFUSAL))
                .isBetween(2000, 2400);
        assertThat(throttle.checkRequest("other", nowMicros)).isNull();
    }

    @Test
    void passesAllWhileOwnersRefuseLessThanHalf() {
        countPassedRequests(3000, 2000, LoopAdmission.CALL_REFUSAL);

        assertThat(countPassedRequests(3000, 2000, LoopAdmission.CALL_REFUSAL)).isEqualTo(3000);
    }

    @Test
    void stopsWithinASecondOfTheOwners() {
        countPassedRequests(20_000, 1000, LoopAdmission.CALL_REFUSAL);
        countPassedRequests(20_000, 20_000, LoopAdmission.CALL_REFUSAL);

        assertThat(countPassedRequests(20_000, 20_000, LoopAdmission.CALL_REFUSAL))
                .isEqualTo(20_000);
    }

    @Test
    void ignoresRefusalsByQuota() {
        assertThat(countPassedRequests(20_000, 0, new Problem(ErrorCode.OVERLOADED, "A quota")))
                .isEqualTo(20_000);
    }

    /** Sends {@code offeredCount} requests in one second to owners that accept {@code acceptedCount}. */
    private int countPassedRequests(int offeredCount, int acceptedCount, Problem refusal) {
        int passedCount = 0;
        for (int millis = 0; millis < 1000; millis++) {
            nowMicros += 1000;
            int freeCount = acceptedCount / 1000;
            for (int index = 0; index < offeredCount / 1000; index++) {
                if (throttle.checkRequest("dialer", nowMicros) == null) {
                    passedCount++;
                    throttle.recordResult(
                            "dialer", freeCount-- > 0 ? Result.of(true) : new Result.Failure<>(refusal), nowMicros);
                }
            }
        }
        return passedCount;
    }
}

package io.callswitch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final int CAPACITY = 16;
    private static final long INTERVAL = 1000;
    private final TokenBucket bucket = new TokenBucket(CAPACITY, INTERVAL);

    @Test
    void delaysOnlyAfterTheBurstAndRecoversWhenIdle() {
        for (int count = 0; count < CAPACITY; count++) {
            assertThat(bucket.reserveToken(0)).isZero();
        }
        assertThat(bucket.tryAcquire(0)).isFalse();
        assertThat(bucket.reserveToken(0)).isEqualTo(INTERVAL);
        assertThat(bucket.reserveToken(INTERVAL + 300)).isEqualTo(700);
        assertThat(bucket.reserveToken(100 * INTERVAL)).isZero();
    }
}

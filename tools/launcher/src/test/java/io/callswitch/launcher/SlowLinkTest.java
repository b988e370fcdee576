package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowLinkTest {
    @Test
    void queuesBytesAtItsRateAfterShortBurst() {
        var link = new SlowLink(8, Duration.ZERO);

        assertThat(link.reserveBytes(2_000, 0)).isZero();
        assertThat(link.reserveBytes(50_000, 0)).isEqualTo(50_000_000);
        assertThat(link.reserveBytes(1_000, 10_000_000)).isEqualTo(41_000_000);
        assertThat(link.reserveBytes(3_000, 900_000_000)).isEqualTo(1_000_000);
    }
}

package io.callswitch.bench.measurement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StampsTest {
    private static final Stamps STAMPS = new Stamps(Character.MAX_VALUE);

    @Test
    void recoversScheduledTimeAndKindFromAnEvent() {
        long stamp = findStamp("text" + STAMPS.formatStamp(86_400_000_001L, true, 999));

        assertThat(Stamps.getScheduledMicros(stamp)).isEqualTo(86_400_000_001L);
        assertThat(Stamps.getEntryNodeIndex(stamp)).isEqualTo(999);
        assertThat(Stamps.isTransfer(stamp)).isTrue();
        assertThat(Stamps.isTransfer(findStamp(STAMPS.formatStamp(1, false, Stamps.NO_ENTRY_NODE))))
                .isFalse();
    }

    @Test
    void ignoresOtherApplicationsData() {
        assertThat(findStamp(new Stamps((char) 1).formatStamp(1, false, Stamps.NO_ENTRY_NODE)))
                .isEqualTo(Stamps.ABSENT);
        assertThat(findStamp("~not a hex stamp")).isEqualTo(Stamps.ABSENT);
    }

    private static long findStamp(String userData) {
        return STAMPS.findStamp(("{\"offset\":1,\"data\":{\"user_data\":\"" + userData + "\"}}").getBytes(UTF_8));
    }
}

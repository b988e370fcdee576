package io.callswitch.shard.trunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import org.junit.jupiter.api.Test;

class TrunkStartTest {
    private static final long SECOND = 1_000_000;

    /** The process starts at 100 s. A request of 101 s reaches it at 105 s. */
    @Test
    void computesNoEarlierStartFromDelayedRequest() {
        var report = ProgressReport.newBuilder()
                .setRequest(ProgressRequest.newBuilder().setTimeMicros(101 * SECOND))
                .setInstanceId(7)
                .setUptimeMicros(5 * SECOND)
                .build();

        assertThat(new Trunk("carrier", 0)
                        .recordProgress(report, 105 * SECOND, 0)
                        .getStartedAtMicros())
                .isEqualTo(100 * SECOND);
    }
}

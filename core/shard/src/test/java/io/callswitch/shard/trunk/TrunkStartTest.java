package io.callswitch.shard.trunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.InstanceStatus;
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

        var trunk = new Trunk("carrier", 0);
        Instance instance = trunk.addInstance(7);
        instance.recordMessage(0);
        instance.recordStatus(InstanceStatus.getDefaultInstance(), 0);
        trunk.updateOldest(instance);

        assertThat(ProgressReports.createProgress(trunk, instance, report, 105 * SECOND, 105 * SECOND)
                        .getStartedAtMicros())
                .isEqualTo(100 * SECOND);
    }
}

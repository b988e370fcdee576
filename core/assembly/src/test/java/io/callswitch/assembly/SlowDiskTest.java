package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.testkit.DelayRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @ParameterizedTest
    @ValueSource(longs = {SECOND / 2, SECOND, 2 * SECOND, 5 * SECOND})
    void delaysNoCallOnceLeadershipsHaveMoved(long maxSyncMicros) {
        for (String nodeId : List.of("switch-3", "gateway-1")) {
            cluster.simulation.getMachine(nodeId).setWorkerDelay(new DelayRange(maxSyncMicros / 4, maxSyncMicros));
        }
        traffic.runActions(2_500);
        cluster.simulation.runFor(SECOND / 10);

        assertThat(TestStream.openAfter(cluster, 0).errors).containsExactly(ErrorCode.UNAVAILABLE);
        for (int count = 0; count < 600; count++) {
            long startMicros = cluster.simulation.getNowMicros();
            long offset = cluster.getFeed("gateway-2").getEndOffset();
            traffic.createCall();
            cluster.simulation.runFor(SECOND / 10);
            assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(SECOND / 5);
            assertThat(cluster.getFeed("gateway-2").getEndOffset()).isGreaterThan(offset);
        }
    }
}

package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.ReplicationSettings;
import io.callswitch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class LowDiskTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createSmall());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @Test
    @ExpectedFailure(bug = "storage-5", message = "not to contain")
    void switchNodeLeadsNoShardWhileItsDiskIsBelowTheReserve() {
        var machine = cluster.simulation.getMachine("switch-1");
        var disk = machine.getDisk();
        long reserveBytes = (long) machine.getProcess().getMetrics().getValue("disk_reserve_bytes");
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes / 4);
        cluster.simulation.runFor(3 * SECOND);

        assertThat(cluster.getOwnerIds()).doesNotContain("switch-1");
        for (int index = 0; index < 20; index++) {
            traffic.createCall();
        }

        disk.setCapacityBytes(disk.getTotalBytes());
        cluster.simulation.runFor(30 * SECOND);
        assertThat(cluster.getOwnerIds()).contains("switch-1");
        traffic.verifyAndEndCalls();
    }
}

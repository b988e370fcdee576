package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LowDiskTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createSmall());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @Test
    void sequencerIsNotSafeToStopWhileAnotherIsBelowItsReserve() {
        var machine = cluster.simulation.getMachine("gateway-2");
        var disk = machine.getDisk();
        long reserveBytes = (long) machine.getProcess().getMetrics().getValue("disk_reserve_bytes");
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes * 3 / 4);
        cluster.simulation.runFor(3 * SECOND);
        List<Result<Long>> results = new ArrayList<>();

        cluster.getEntryNode().getController().getAdmin().drainNode("gateway-1", results::add);
        cluster.simulation.runFor(5 * SECOND);

        assertThat(results).isEmpty();
        assertThat(cluster.readStatus().warnings()).anyMatch(warning -> warning.contains("gateway-2 lacks disk space"));
        disk.setCapacityBytes(disk.getTotalBytes());
        cluster.simulation.runFor(3 * SECOND);
        assertThat(results).singleElement().isInstanceOf(Result.Success.class);
    }

    @Test
    void refusesToDrainTheOnlySwitchNodeWithDiskSpace() {
        for (String nodeId : List.of("switch-2", "switch-3")) {
            var machine = cluster.simulation.getMachine(nodeId);
            long reserveBytes = (long) machine.getProcess().getMetrics().getValue("disk_reserve_bytes");
            machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + reserveBytes * 3 / 4);
        }
        cluster.simulation.runFor(3 * SECOND);
        var admin = cluster.getEntryNode().getController().getAdmin();

        Result<Long> result = cluster.waitForCallback(callback -> admin.drainNode("switch-1", callback));

        assertThat(TestCluster.getErrorCode(result)).isEqualTo(ErrorCode.INVALID_STATE);
        cluster.<Long>waitForValue(callback -> admin.drainNode("switch-2", callback));
        traffic.createCall();
    }

    @Test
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

    @Test
    void refusesNewCallsButServesLiveOnesWhileEverySwitchDiskIsBelowTheReserve() {
        String callId = traffic.createCall().getCallId();
        for (String nodeId : cluster.switchIds) {
            var machine = cluster.simulation.getMachine(nodeId);
            long reserveBytes = (long) machine.getProcess().getMetrics().getValue("disk_reserve_bytes");
            machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + reserveBytes * 3 / 4);
        }
        cluster.simulation.runFor(3 * SECOND);

        assertThat(TestCluster.getErrorCode(
                        cluster.sendCommand("", traffic.createOriginate().build())))
                .isEqualTo(ErrorCode.OVERLOADED);
        TestCluster.getValue(cluster.sendCommand(
                callId, traffic.createCommand(Command.Type.HANGUP).build()));
    }
}

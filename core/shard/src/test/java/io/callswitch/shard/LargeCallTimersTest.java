package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Command;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.SimulatedMachine;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class LargeCallTimersTest {
    private static final int CALL_COUNT = 6;
    private static final int PLAYBACK_COUNT = 520;
    private static final long SHORT_STALL_MICROS = 410_000;
    /** Exceeds the longest failure timeout. */
    private static final long DEPOSING_STALL_MICROS = 1_500_000;

    private final TestCluster cluster = new TestCluster();
    private final long deadlineMicros = cluster.simulation.getNowMicros() + 120 * SECOND;

    @Test
    void waitsOnceForManualSignalsIfEachEndStallsAllNodes() {
        assertSingleWait(_ -> true, SHORT_STALL_MICROS);
    }

    @Test
    void waitsOnceForManualSignalsIfEachEndStallsTheOwner() {
        assertSingleWait(this::isOwner, SHORT_STALL_MICROS);
    }

    @Test
    @ExpectedFailure(bug = "limits-4", message = "delay of the last end")
    void waitsOnceForManualSignalsIfEachEndDeposesTheOwner() {
        assertSingleWait(this::isOwner, DEPOSING_STALL_MICROS);
    }

    private boolean isOwner(String nodeId) {
        return nodeId.equals(cluster.getNode(nodeId).replication.getLeaderId(0));
    }

    private void assertSingleWait(Predicate<String> isStalled, long stallMicros) {
        for (int createdCount = 0; createdCount < CALL_COUNT; ) {
            createdCount += tryCreateLargeCall() ? 1 : 0;
        }
        cluster.runFor(deadlineMicros - SECOND - cluster.simulation.getNowMicros());
        for (int index = 1; index <= CALL_COUNT; index++) {
            int expectedCount = index;
            cluster.simulation.runUntil(() -> cluster.getCounter("shard_timer_expiries") >= expectedCount, 10 * SECOND);
            List<SimulatedMachine> machines = TestCluster.NODE_IDS.stream()
                    .filter(isStalled)
                    .map(cluster::getMachine)
                    .toList();
            machines.forEach(SimulatedMachine::pause);
            if (stallMicros == DEPOSING_STALL_MICROS) {
                deposePausedOwner();
            } else {
                cluster.runFor(stallMicros);
            }
            machines.forEach(SimulatedMachine::resume);
        }

        assertThat(cluster.simulation.getNowMicros() - deadlineMicros)
                .as("delay of the last end")
                .isLessThan(CALL_COUNT * stallMicros + 5 * SECOND);
    }

    /** The others stall briefly too, because an owner that starts within 300 ms of a deadline waits for no retry. */
    private void deposePausedOwner() {
        List<SimulatedMachine> others = TestCluster.NODE_IDS.stream()
                .filter(nodeId -> !isOwner(nodeId))
                .map(cluster::getMachine)
                .toList();
        others.forEach(SimulatedMachine::pause);
        cluster.runFor(SHORT_STALL_MICROS);
        others.forEach(SimulatedMachine::resume);
        cluster.runFor(DEPOSING_STALL_MICROS - SHORT_STALL_MICROS);
        assertThat(TestCluster.NODE_IDS)
                .as("the paused owner and its successor")
                .filteredOn(this::isOwner)
                .hasSize(2);
    }

    /** Returns false, and ends the call, if it belongs to another shard than 0. */
    private boolean tryCreateLargeCall() {
        int durationMillis = (int) ((deadlineMicros - cluster.simulation.getNowMicros()) / 1000);
        String callId = cluster.createCall(GATEWAY, cluster.createOriginate().setMaxDurationMs(durationMillis))
                .awaitValue()
                .getCallId();
        if (CallIds.parseShard(callId) != 0) {
            cluster.sendCommand(callId, cluster.createCommand(Command.Type.HANGUP))
                    .awaitValue();
            return false;
        }
        for (int index = 0; index < PLAYBACK_COUNT; index++) {
            cluster.sendCommand(callId, cluster.createCommand(Command.Type.PLAY).setText("x"))
                    .awaitValue();
        }
        return true;
    }
}

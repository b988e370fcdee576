package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.phones.PhoneSimulator;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.testkit.SimulatedMachine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
    private static final long DAY = 86_400 * SECOND;

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @ParameterizedTest
    @ValueSource(longs = {30 * DAY, -30 * DAY})
    void keepsRequestIdsAndTimersWhenOwnerStartsWithWrongClock(long skewMicros) {
        Command originate = traffic.createOriginate()
                .setTo(PhoneSimulator.NO_ANSWER_NUMBER)
                .setRingTimeoutMs(30_000)
                .build();
        long deadlineMicros = cluster.simulation.getNowMicros() + 30 * SECOND;
        CommandResult call = getValue(cluster.sendCommand("", originate));
        String ownerId = cluster.getOwnerId(CallIds.parseShard(call.getCallId()));
        SimulatedMachine owner = cluster.simulation.getMachine(ownerId);
        owner.crash();
        owner.jumpWallClock(skewMicros);
        cluster.startNode(ownerId);
        cluster.waitUntilServing();
        cluster.simulation.runFor(deadlineMicros - SECOND - cluster.simulation.getNowMicros());

        assertThat(cluster.readLiveCalls("gateway-1")).hasSize(1);
        assertThat(Math.round(owner.getProcess().getMetrics().getValue("clock_skew_seconds")))
                .isEqualTo(skewMicros / SECOND);
        cluster.simulation.runFor(2 * SECOND);
        Event end = cluster.readFeed("gateway-1").getLast();
        assertThat(end.getReason()).isEqualTo(Event.Reason.RING_TIMEOUT);
        assertThat(end.getOwner()).isEqualTo(ownerId);
        assertThat(end.getTimeMicros() - SimulatedMachine.WALL_ORIGIN_MICROS)
                .isBetween(deadlineMicros, deadlineMicros + SECOND);
        assertThat(getValue(cluster.sendCommand("", originate))).isEqualTo(call);
    }
}

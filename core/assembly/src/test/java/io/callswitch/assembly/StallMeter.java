package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sends signals, commands and joins, and measures the simulated time until their events reach the learning gateway. */
final class StallMeter implements FeedListener {
    private static final long TRAFFIC_BEFORE_FAULT_MICROS = 200_000;

    final TestCluster cluster;
    private final TestTraffic traffic;
    private final RandomGenerator random;
    private final List<TrunkLeg> legs;
    private final long actionIntervalMicros;
    private long maxLatencyMicros;
    private int undeliveredSignalCount;

    /** Each shard gets 8 calls and 125 actions a second. A message and a sync each take about {@code delayMicros}. */
    StallMeter(long seed, int shardCount, long delayMicros) {
        cluster = new TestCluster(seed, 3, shardCount, NodeSettings.createDefault());
        traffic = new TestTraffic(cluster);
        random = cluster.simulation.getRandom();
        actionIntervalMicros = 8_000 / shardCount;
        for (int count = 0; count < 8 * shardCount; count++) {
            cluster.submitCommand("", traffic.createOriginate().build(), _ -> {});
        }
        cluster.simulation.runFor(TestCluster.SECOND + random.nextLong(100_000));
        legs = List.copyOf(cluster.trunk.getLegs());
        legs.forEach(leg -> cluster.trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.ANSWER)));
        var delay = new DelayRange(delayMicros / 2, delayMicros * 3 / 2);
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault().withDelay(delay.minMicros(), delay.maxMicros()));
        cluster.simulation.getMachines().forEach(machine -> machine.setWorkerDelay(delay));
        cluster.getFeed(cluster.gatewayIds.getLast()).addListener(this);
    }

    /** Returns the longest latency of the actions from shortly before {@code fault} until {@code durationMicros} after it. */
    long measureStallMicros(Runnable fault, long durationMicros) {
        maxLatencyMicros = 0;
        sendTraffic(TRAFFIC_BEFORE_FAULT_MICROS);
        fault.run();
        sendTraffic(durationMicros);
        cluster.simulation.runFor(2 * TestCluster.SECOND);
        assertThat(undeliveredSignalCount).isZero();
        return maxLatencyMicros;
    }

    @Override
    public void onEvents(EventBatch batch) {
        for (var encoded : batch.getEvents()) {
            Event event = DeliveredEvents.parseEvent(encoded);
            undeliveredSignalCount -= event.getType() == EventType.SPEECH_TRANSCRIBED ? 1 : 0;
            String startMicros = event.getUserData();
            if (!startMicros.isEmpty()) {
                maxLatencyMicros =
                        Math.max(maxLatencyMicros, cluster.simulation.getNowMicros() - Long.parseLong(startMicros));
            }
        }
    }

    private void sendTraffic(long durationMicros) {
        for (int index = 0; index < durationMicros / actionIntervalMicros; index++) {
            cluster.simulation.runFor(actionIntervalMicros);
            TrunkLeg leg = selectLeg();
            String startMicros = Long.toString(cluster.simulation.getNowMicros());
            if (index % 2 == 1) {
                undeliveredSignalCount++;
                cluster.trunk.sendSignal(
                        leg,
                        Signal.newBuilder()
                                .setType(Signal.Type.SPEECH)
                                .setText("text")
                                .setUserData(startMicros));
            } else {
                Command.Builder command = index % 50 == 0
                        ? traffic.createCommand(Command.Type.BRIDGE)
                                .setOtherCallId(selectLeg().getCallId())
                        : traffic.createCommand(Command.Type.SEND_DTMF)
                                .setLegId(leg.getLegId())
                                .setDigits("1");
                cluster.submitCommand(
                        leg.getCallId(), command.setUserData(startMicros).build(), _ -> {});
            }
        }
    }

    private TrunkLeg selectLeg() {
        return legs.get(random.nextInt(legs.size()));
    }
}

package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedMachine;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults under traffic. {@code -Dfeed.seeds=N} runs more seeds. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class FeedFaultTest {
    @Parameter
    int format;

    private int flippedBitCount;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("feed.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void everyReplicaEndsWithEachEventOnceAndEveryConfirmedCursor(long seed) {
        boolean expiresEvents = seed % 2 == 1;
        var cluster = new FeedCluster(seed, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        if (expiresEvents) {
            cluster.setRetention(2_000_000, 100_000);
        }
        RandomGenerator random = cluster.simulation.getRandom();
        List<String> nodeIds = cluster.nodes.getNodeIds();
        long epoch = new SubscriptionClient(cluster, "gateway-4").openConnection();
        var confirmedOffset = new AtomicLong();
        String unreliableDiskNodeId = nodeIds.get(random.nextInt(nodeIds.size()));
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault()
                        .withLoss(0.01)
                        .withDuplication(0.02)
                        .withReordering(0.02, 30_000));

        for (int step = 0; step < 150; step++) {
            cluster.script.runRandomActions(random, random.nextInt(20));
            String nodeId = nodeIds.get(random.nextInt(nodeIds.size()));
            SimulatedMachine machine = cluster.getMachine(nodeId);
            if (!machine.isRunning()) {
                machine.getDisk().cancelPowerLoss();
                cluster.nodes.startNode(nodeId);
            } else if (machine.isPaused()) {
                machine.resume();
            } else {
                Feed feed = cluster.getFeed(nodeId);
                new SubscriptionClient(cluster, nodeId)
                        .acknowledge(epoch, feed.getEndOffset())
                        .accept(result -> {
                            if (result instanceof Result.Success<Subscription>(var subscription)) {
                                confirmedOffset.accumulateAndGet(subscription.ackedOffset(), Math::max);
                            }
                        });
                checkRandomRead(cluster, feed);
                injectFault(cluster, machine, nodeId.equals(unreliableDiskNodeId));
            }
            cluster.simulation.runFor(random.nextLong(300_000));
        }
        endFaults(cluster);

        cluster.script.assertDelivered(cluster.appliedEvents);
        for (String nodeId : nodeIds) {
            cluster.assertRetainedEvents(nodeId);
            assertThat(readLiveCalls(
                                    cluster,
                                    nodeId,
                                    nodeId.equals(unreliableDiskNodeId) ? Math.min(3, flippedBitCount) : 0)
                            .calls())
                    .map(call -> call.decodeState().getCallId())
                    .containsExactlyInAnyOrderElementsOf(cluster.script.getLiveCallIds());
            assertThat(cluster.awaitValue(new SubscriptionClient(cluster, nodeId).get())
                            .ackedOffset())
                    .isGreaterThanOrEqualTo(confirmedOffset.get());
            if (!expiresEvents) {
                assertThat(cluster.getFeed(nodeId).getFloorOffset()).isZero();
            }
        }
        assertThat(cluster.simulation.getCounterTotals()).containsEntry("feed_abandoned_gaps", 0.0);
    }

    /** A read may fail only by finding damage, which can be in a record that no earlier read needed. */
    private static LiveCallsSnapshot readLiveCalls(FeedCluster cluster, String nodeId, int retryCount) {
        cluster.waitUntilApplied();

        Result<LiveCallsSnapshot> result = cluster.awaitResult(
                callback -> cluster.getFeed(nodeId).readLiveCalls(Filter.getDefaultInstance(), callback));
        if (result instanceof Result.Success<LiveCallsSnapshot>(var snapshot)) {
            return snapshot;
        }
        assertThat(result).asString().contains("found a corrupt");
        assertThat(retryCount).isPositive();
        return readLiveCalls(cluster, nodeId, retryCount - 1);
    }

    private static void checkRandomRead(FeedCluster cluster, Feed feed) {
        int afterOffset = cluster.simulation.getRandom().nextInt((int) feed.getEndOffset() + 1);
        feed.readEvents(afterOffset, 20_000, result -> {
            if (result instanceof Result.Success<EventBatch>(var batch)) {
                assertThat(batch.getEvents())
                        .isEqualTo(cluster.appliedEvents.subList(afterOffset, (int) batch.getLastOffset()));
            }
        });
    }

    private void injectFault(FeedCluster cluster, SimulatedMachine machine, boolean mayDamageDisk) {
        RandomGenerator random = cluster.simulation.getRandom();
        switch (random.nextInt(mayDamageDisk ? 0 : 4, 28)) {
            case 0 -> {
                machine.crash();
                machine.getDisk().wipe();
            }
            case 1, 2, 3 -> {
                machine.getDisk().flipRandomBit("events/0");
                flippedBitCount++;
            }
            case 4 -> machine.crash();
            case 5 -> machine.losePower();
            case 6 -> machine.getDisk().losePowerAfterOperations(random.nextInt(40));
            case 7 -> machine.pause();
            case 8 -> cluster.simulation.getNetwork().isolate(machine.getId());
            case 9, 10, 11 -> cluster.simulation.getNetwork().heal();
            default -> {}
        }
    }

    private static void endFaults(FeedCluster cluster) {
        cluster.simulation.getNetwork().heal();
        cluster.simulation.getNetwork().setConditions(LinkConditions.createDefault());
        for (SimulatedMachine machine : cluster.simulation.getMachines()) {
            machine.getDisk().cancelPowerLoss();
            if (machine.isPaused()) {
                machine.resume();
            }
        }
        cluster.startNodes();
        cluster.waitUntilApplied();
        cluster.simulation.runFor(3_000_000);
    }
}

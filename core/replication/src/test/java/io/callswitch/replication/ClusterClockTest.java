package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long MILLISECOND = 1_000;
    private static final long TOLERANCE_MICROS = 200 * MILLISECOND;

    private Scenario scenario;

    @ParameterizedTest
    @CsvSource({
        "3,300,600",
        "3,-300,600",
        "4,300,600",
        "4,300,4990",
        "3,300,8000",
        "3,-300,8000",
        "4,-300,8000",
        "5,300,8000"
    })
    void ignoresConsecutiveErrors(int nodeCount, long errorSeconds, long durationMillis) {
        for (String nodeId : startNodes(nodeCount)) {
            stepClock(nodeId, errorSeconds);
            assertClusterErrorThroughout(durationMillis, 0);
            stepClock(nodeId, -errorSeconds);
        }
        assertClusterErrorThroughout(10_000, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, -300})
    void ignoresRestartWithWrongClockAfterCorrectionOfAnother(long errorSeconds) {
        startNodes(3);
        stepClock("a", errorSeconds);
        assertClusterErrorThroughout(8_000, 0);
        stepClock("a", -errorSeconds);
        assertClusterErrorThroughout(200, 0);
        scenario.cluster.getMachine("b").crash();
        stepClock("b", errorSeconds);
        scenario.cluster.startNode("b");
        scenario.cluster.waitUntilReady();
        assertClusterErrorThroughout(10_000, 0);
    }

    @ParameterizedTest
    @CsvSource({"1,300", "1,-300", "3,300", "3,-300"})
    void followsLastingStepOfAllClocks(int nodeCount, long errorSeconds) {
        startNodes(nodeCount).forEach(nodeId -> stepClock(nodeId, errorSeconds));
        assertClusterErrorThroughout(4_000, 0);
        scenario.simulation.runFor(6 * SECOND);
        assertClusterErrorThroughout(1_000, errorSeconds);
    }

    @ParameterizedTest
    @ValueSource(longs = {80, -80, 300_000})
    void estimatesTheTimeThatEachNodeUses(long errorMillis) {
        List<String> nodeIds = startNodes(3);
        scenario.cluster.getMachine("a").jumpWallClock(errorMillis * MILLISECOND);
        scenario.simulation.runFor(10 * SECOND);

        for (String observerId : nodeIds) {
            for (String nodeId : nodeIds) {
                assertThat(scenario.getReplication(observerId).estimateClusterTimeMicros(nodeId))
                        .as("the time of %s at %s", nodeId, observerId)
                        .isCloseTo(scenario.getReplication(nodeId).getClusterTimeMicros(), within(5 * MILLISECOND));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresHeartbeatsThatWaitedInCutLinks(boolean bothDirections) {
        startNodes(4);
        var heldMessages = new ArrayList<Envelope>();
        MessageInterceptor cut = envelope -> {
            boolean held = envelope.receiverId().equals("a")
                    || (bothDirections && envelope.senderId().equals("a"));
            return !(held && heldMessages.add(envelope));
        };
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.addInterceptor(cut);
        scenario.simulation.runFor(8 * SECOND);

        for (int index = 0; index < heldMessages.size(); index++) {
            network.injectMessage(heldMessages.get(index), index * MILLISECOND);
        }
        assertClusterErrorThroughout(heldMessages.size(), 0);
        network.removeInterceptor(cut);
        assertClusterErrorThroughout(5_000, 0);
    }

    private List<String> startNodes(int nodeCount) {
        List<String> nodeIds = List.of("a", "b", "c", "d", "e").subList(0, nodeCount);
        scenario = new Scenario(1, nodeIds);
        scenario.cluster.createGroup(Scenario.GROUP, nodeIds, List.of(), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        return nodeIds;
    }

    private void stepClock(String nodeId, long seconds) {
        scenario.cluster.getMachine(nodeId).jumpWallClock(seconds * SECOND);
    }

    private void assertClusterErrorThroughout(long durationMillis, long expectedErrorSeconds) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            scenario.simulation.runFor(10 * MILLISECOND);
            long trueMicros = SimulatedMachine.WALL_ORIGIN_MICROS + scenario.simulation.getNowMicros();
            for (String nodeId : scenario.cluster.getNodeIds()) {
                assertThat(scenario.getReplication(nodeId).getClusterTimeMicros() - trueMicros)
                        .as("the error of %s after %d ms", nodeId, elapsedMillis)
                        .isCloseTo(expectedErrorSeconds * SECOND, within(TOLERANCE_MICROS));
            }
        }
    }
}

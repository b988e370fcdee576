package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Parties move between four conferences without a pause, so that every handoff meets running joins. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class ConferenceChurnTest {
    private final TestCluster cluster;
    private final TestTraffic traffic;
    private final List<String> conferenceIds = new ArrayList<>();
    private final LongSummaryStatistics latencyMicros = new LongSummaryStatistics();

    ConferenceChurnTest(long seed) {
        cluster = new TestCluster(seed, 3, 24, NodeSettings.createDefault());
        traffic = new TestTraffic(cluster);
    }

    @Test
    void noCommandWaitsForTimerDuringDrainAndRebalancing() {
        while (conferenceIds.size() < 4) {
            Command join = createJoin(traffic.createCall().getCallId()).build();
            conferenceIds.add(TestCluster.getValue(
                            cluster.sendCommand(traffic.createCall().getCallId(), join))
                    .getConferenceId());
        }
        for (int count = 0; count < 8; count++) {
            CommandResult party = traffic.createCall();
            moveParty(party.getCallId(), party.getLegId());
        }
        ClusterAdmin admin = cluster.getEntryNode().getController().getAdmin();
        cluster.<Long>waitForValue(callback -> admin.drainNode("switch-1", callback));
        cluster.<Long>waitForValue(callback -> admin.undrainNode("switch-1", callback));
        cluster.simulation.runFor(3 * SECOND);
        assertThat(latencyMicros.getCount()).isGreaterThan(1_000);
        assertThat(latencyMicros.getMax()).isLessThan(50_000);
    }

    private void moveParty(String callId, String legId) {
        String conferenceId = conferenceIds.get(cluster.simulation.getRandom().nextInt(conferenceIds.size()));
        sendCommand(
                conferenceId,
                createJoin(callId),
                _ -> sendCommand(
                        conferenceId,
                        traffic.createCommand(Command.Type.LEAVE_CONFERENCE).setLegId(legId),
                        left -> moveParty(left.getSuccessors(0), legId)));
    }

    private Command.Builder createJoin(String otherCallId) {
        return traffic.createCommand(Command.Type.CONFERENCE).setOtherCallId(otherCallId);
    }

    private void sendCommand(String targetId, Command.Builder command, Consumer<CommandResult> callback) {
        long startMicros = cluster.simulation.getNowMicros();
        cluster.submitCommand(targetId, command.build(), result -> {
            latencyMicros.accept(cluster.simulation.getNowMicros() - startMicros);
            callback.accept(TestCluster.getValue(result));
        });
    }
}

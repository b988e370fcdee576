package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.MessageInterceptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
    private final Scenario scenario = Scenario.startGroup(4);

    @Test
    void movesGroupAwayFromItsLeader() {
        scenario.commitEntries(3);
        scenario.getLog("a").setDesiredMembers(List.of("d", "b", "c"), List.of());
        scenario.waitUntil(() -> scenario.getLog("a") == null);

        assertThat(scenario.getVoterIds()).containsExactly("b", "c", "d");
        assertThat(scenario.getStateMachine("a").removed).isTrue();
        assertThat(scenario.getStore("a").getLastIndex()).isZero();
        assertThat(scenario.getCount("elections")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"a,d", "c,d"})
    void commitsWithoutBothVotersOfMove(String replacedId, String newId) {
        startMove(replacedId, newId);

        scenario.getMachine(replacedId).crash();
        scenario.getMachine(newId).crash();
        scenario.waitForLeader();
        long index = scenario.commitEntries(1);

        scenario.waitUntil(() -> scenario.getStateMachine("b").lastIndex == index);
    }

    @Test
    void commitsNothingWithOneVoterOfMoveAndOneOther() {
        startMove("c", "d");

        scenario.getMachine("b").crash();
        scenario.getMachine("c").crash();
        long index = scenario.proposeEntry("a");
        scenario.simulation.runFor(3 * SECOND);

        assertThat(scenario.getStateMachine("a").lastIndex).isLessThan(index);
        assertThat(scenario.cluster.findLeader(GROUP)).isEmpty();
    }

    /** Returns once the leader has appended the promotion of {@code newId}. */
    private void startMove(String replacedId, String newId) {
        scenario.activateFormat4();
        List<String> voterIds = VOTERS.stream()
                .map(nodeId -> nodeId.equals(replacedId) ? newId : nodeId)
                .toList();
        scenario.getLog("a").setDesiredMembers(voterIds, List.of());
        scenario.waitUntil(() -> scenario.getLog("b").getMembers().stream()
                        .filter(MemberStatus::voter)
                        .count()
                == 4);
    }

    @Test
    void triesAnotherSuccessorWhenTransferTimesOut() {
        scenario.dropMessages((envelope, message) ->
                message.parseBody().hasTimeoutNow() && envelope.receiverId().equals("b"));
        scenario.getLog("a").setDesiredMembers(List.of("b", "c", "d"), List.of());
        scenario.waitUntil(() -> scenario.getLog("a") == null);

        assertThat(scenario.waitForLeader()).isEqualTo("c");
        assertThat(scenario.getCount("leadership_transfer_timeouts")).isEqualTo(1);
    }

    @Test
    void promotesLearnerOnlyWhenItsStateMachineIsReady() {
        scenario.getStateMachine("d").readyForPromotion = false;
        scenario.commitEntries(1);
        scenario.simulation.runFor(SECOND);
        scenario.getLog("a").setDesiredMembers(List.of("a", "b", "d"), List.of("c"));
        scenario.simulation.runFor(2 * SECOND);
        assertThat(scenario.getVoterIds()).isEqualTo(VOTERS);

        scenario.getStateMachine("d").readyForPromotion = true;
        scenario.simulation.runFor(2 * SECOND);

        assertThat(scenario.getVoterIds()).containsExactly("a", "b", "d");
    }

    @Test
    void learnerVotesWithoutKnowingOfItsPromotion() {
        scenario.getLog("a").setDesiredMembers(List.of("a", "b", "c", "d"), List.of());
        scenario.waitUntil(() -> scenario.getVoterIds().contains("d"));
        scenario.network.isolate("d");
        long index = scenario.commitEntries(1);
        scenario.getMachine("a").crash();
        scenario.simulation.runFor(3 * SECOND);
        assertThat(scenario.cluster.findLeader(GROUP)).isEmpty();
        assertThat(scenario.getLog("d").getMembers())
                .filteredOn(MemberStatus::voter)
                .hasSize(3);

        scenario.network.heal();

        assertThat(scenario.getStateMachine(scenario.waitForLeader()).lastIndex).isEqualTo(index);
    }

    @Test
    void dropsRemovedReplicaWhoseLeaderWasElectedAgain() {
        scenario.simulation.runFor(SECOND);
        var filter = scenario.dropMessages((_, message) -> message.parseBody().hasRemoval());
        scenario.getLog("a").setDesiredMembers(VOTERS, List.of());
        scenario.simulation.runFor(SECOND);
        MessageInterceptor loss = envelope -> !envelope.receiverId().equals("d");
        scenario.network.addInterceptor(loss);
        scenario.getLog("a").transferLeadership("b");
        scenario.waitUntil(() -> scenario.getLog("b").isLeader());
        scenario.getLog("b").transferLeadership("a");
        scenario.waitUntil(() -> scenario.getLog("a").isLeader());

        scenario.network.removeInterceptor(loss);
        scenario.network.removeInterceptor(filter);
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.getLog("d")).isNull();
    }

    @Test
    void dropsReplicaThatWasRemovedWhileDown() {
        scenario.getMachine("c").crash();
        scenario.getLog("a").setDesiredMembers(List.of("a", "b", "d"), List.of());
        scenario.simulation.runFor(2 * SECOND);
        scenario.restartNode("a");
        scenario.waitForLeader();

        scenario.cluster.startNode("c");
        scenario.waitUntil(() -> scenario.getStateMachine("c").removed);

        assertThat(scenario.getLog("c")).isNull();
    }

    @Test
    void ignoresDelayedRemovalAfterRejoining() {
        List<Envelope> removals = new ArrayList<>();
        scenario.dropMessages((envelope, message) -> message.parseBody().hasRemoval() && !removals.add(envelope));
        scenario.getLog("a").setDesiredMembers(List.of("a", "b", "d"), List.of());
        scenario.waitUntil(() -> scenario.getLog("c") == null);
        scenario.getLog("a").setDesiredMembers(VOTERS, List.of("d"));
        scenario.waitUntil(() -> scenario.getVoterIds().equals(VOTERS));

        scenario.network.injectMessage(removals.getFirst(), 0);
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getCount("replicas_removed")).isEqualTo(1);
    }

    @Test
    void rejectsGoalWithoutVoters() {
        assertThatThrownBy(() -> scenario.getLog("a").setDesiredMembers(List.of(), VOTERS))
                .hasMessage("voterNodeIds of group 0 is empty");
    }
}

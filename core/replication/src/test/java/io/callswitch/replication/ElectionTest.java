package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durations in these tests are simulated time. */
class ElectionTest {
    private final Scenario scenario = Scenario.startGroup(1);

    @Test
    void electsPreferredLeadersWhenNodesStartApart() {
        var staggered = new Scenario(1, VOTERS);
        for (int groupId = 0; groupId < 6; groupId++) {
            var voterIds = IntStream.range(groupId, groupId + 3)
                    .mapToObj(i -> VOTERS.get(i % 3))
                    .toList();
            staggered.cluster.createGroup(groupId, voterIds, List.of(), null);
        }
        for (String nodeId : VOTERS) {
            staggered.cluster.startNode(nodeId);
            staggered.simulation.runFor(2 * SECOND);
        }
        staggered.cluster.waitUntilReady();

        assertThat(IntStream.range(0, 6).mapToObj(staggered.getReplication("a")::getLeaderId))
                .containsExactly("a", "b", "c", "a", "b", "c");
        assertThat(staggered.getCount("elections")).isEqualTo(6);
    }

    @Test
    void electsLeaderAsSoonAsTheSecondVoterNoticesTheCrash() {
        scenario.simulation.runFor(SECOND);
        scenario.network.setConditions("a", "c", LinkConditions.createDefault().withDelay(10_000, 10_000));
        scenario.getMachine("a").crash();
        scenario.simulation.runFor(20_000);

        assertThat(scenario.getLog("b").isLeader()).isTrue();
    }

    @Test
    void notifiesOtherNodesWhenNewLeaderIsEstablished() {
        List<Boolean> establishedAtNotification = new ArrayList<>();
        scenario.getReplication("d")
                .addLeaderListener(
                        _ -> establishedAtNotification.add(scenario.getLog("b").isLeader()));
        VOTERS.forEach(nodeId -> scenario.getMachine(nodeId).setWorkerDelay(new DelayRange(5_000, 5_000)));
        scenario.getLog("a").transferLeadership("b");
        scenario.simulation.runFor(SECOND);

        assertThat(establishedAtNotification).endsWith(false, true);
    }

    @Test
    void campaignsWithoutTimeoutWhenLeadersConnectionCloses() {
        List<String> routes = new ArrayList<>();
        Replication learner = scenario.getReplication("d");
        learner.addLeaderListener(groupId -> routes.add(learner.getLeaderId(groupId)));

        scenario.getMachine("a").crash();
        scenario.simulation.runFor(100_000);

        assertThat(scenario.cluster.findLeader(GROUP)).isPresent();
        assertThat(routes.getLast()).isEqualTo(scenario.waitForLeader());
    }

    @Test
    void replacesPausedLeaderAfterFailureTimeout() {
        scenario.getMachine("a").pause();
        scenario.simulation.runFor(800_000);

        assertThat(scenario.cluster.findLeader(GROUP)).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"10,600000", "40,320000"})
    void extendsTimeoutOfLeaderThatWasRecentlyLate(long quietSeconds, long lastPauseMicros) {
        for (long pauseMicros : List.of(300_000L, 600_000L)) {
            scenario.getMachine("a").pause();
            scenario.simulation.runFor(pauseMicros);
            scenario.getMachine("a").resume();
            scenario.simulation.runFor(SECOND);
        }
        assertThat(scenario.getCount("elections")).isEqualTo(1);

        scenario.simulation.runFor(quietSeconds * SECOND);
        scenario.getMachine("a").pause();
        scenario.simulation.runFor(lastPauseMicros);

        assertThat(scenario.getCount("elections")).isEqualTo(2);
    }

    @Test
    void remembersRarePausesOfALongRunningLeader() {
        scenario.simulation.runFor(300 * SECOND);
        for (long pauseMicros : List.of(195_000L, 280_000L, 400_000L, 500_000L, 500_000L)) {
            scenario.getMachine("a").pause();
            scenario.simulation.runFor(pauseMicros);
            scenario.getMachine("a").resume();
            scenario.simulation.runFor(60 * SECOND);
        }

        assertThat(scenario.getCount("elections")).isEqualTo(1);
    }

    @Test
    void ignoresTheJitterThatOnlyOneFollowerHasSeen() {
        scenario.simulation.runFor(60 * SECOND);
        interruptLink("a", "c", 250_000);
        interruptLink("a", "c", 400_000);
        assertThat(scenario.getCount("elections")).isEqualTo(1);

        scenario.getMachine("a").pause();
        scenario.simulation.runFor(350_000);

        assertThat(scenario.getCount("elections")).isEqualTo(2);
    }

    @Test
    void leaderNoticesIsolationWithinTheLongestTimeout() {
        for (String followerId : List.of("b", "c")) {
            interruptLink(followerId, "a", 700_000);
        }
        assertThat(scenario.getLog("a").isLeader()).isTrue();

        scenario.network.isolate("a");
        scenario.simulation.runFor(810_000);

        assertThat(scenario.getLog("a").isIsolated()).isTrue();
    }

    @Test
    void onlyReplicaWithNoLeaderAndNoMajorityIsIsolated() {
        scenario.network.partition(List.of("a"), List.of("b", "c", "d"));
        scenario.simulation.runFor(510_000);

        assertThat(scenario.cluster.getNodeIds())
                .filteredOn(nodeId -> scenario.getLog(nodeId).isIsolated())
                .containsExactly("a");
    }

    @Test
    void holdsNoElectionAfterAllNodesPause() {
        scenario.cluster
                .getNodeIds()
                .forEach(nodeId -> scenario.getMachine(nodeId).pause());
        scenario.simulation.runFor(10 * SECOND);
        for (String nodeId : scenario.cluster.getNodeIds().reversed()) {
            scenario.getMachine(nodeId).resume();
            scenario.simulation.runFor(100_000);
        }
        scenario.simulation.runFor(2 * SECOND);

        assertThat(scenario.getLog("a").isLeader()).isTrue();
        assertThat(scenario.getCount("elections")).isEqualTo(1);
    }

    @Test
    void keepsLeaderWhenOneFollowerLosesItsLink() {
        long term = scenario.getLog("a").getTerm();
        scenario.network.partition(List.of("a"), List.of("b"));
        scenario.simulation.runFor(5 * SECOND);
        scenario.network.heal();
        scenario.cluster.waitUntilReady();

        assertThat(scenario.getLog("b").getTerm()).isEqualTo(term);
    }

    @Test
    void votesOncePerTermWhenElectionsRace() {
        scenario.network.setConditions(LinkConditions.createDefault()
                .withDelay(1_000, 90_000)
                .withDuplication(0.3)
                .withLoss(0.2));
        for (int i = 0; i < 60; i++) {
            scenario.restartNode(scenario.waitForLeader());
            scenario.simulation.runFor(2 * SECOND);
        }

        // The SingleVote invariant checks every vote; this shows that candidates did compete for them.
        assertThat(scenario.getCount("split_votes")).isPositive();
    }

    @Test
    void electsLeaderWhenEverySyncIsSlowerThanTheCampaignTimeout() {
        VOTERS.forEach(nodeId -> scenario.getMachine(nodeId).setWorkerDelay(new DelayRange(700_000, 900_000)));
        scenario.getMachine("a").crash();
        scenario.waitForLeader();

        assertThat(scenario.getCount("elections")).isEqualTo(2);
    }

    @Test
    void electsLeaderWhenLowTermReplicaRejoinsAsLeaderDies() {
        scenario.network.isolate("c");
        for (String target : List.of("b", "a", "b", "a")) {
            scenario.getLog(scenario.waitForLeader()).transferLeadership(target);
            scenario.waitUntil(() -> scenario.getLog(target).isLeader());
        }
        assertThat(scenario.getLog("c").getTerm())
                .isLessThan(scenario.getLog("b").getTerm());

        scenario.getMachine("a").crash();
        scenario.network.heal();

        assertThat(scenario.waitForLeader()).isEqualTo("b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resignsWhenOneDirectionIsCut(boolean inbound) {
        for (String nodeId : List.of("b", "c")) {
            scenario.network.blockLink(inbound ? nodeId : "a", inbound ? "a" : nodeId);
        }
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getLog("a").isLeader()).isFalse();
        assertThat(scenario.getReplication("a").isReachable("b")).isFalse();
        assertThat(scenario.cluster.findLeader(GROUP)).isPresent();
    }

    @Test
    void failsOverWhenLeadersSyncHangs() {
        scenario.getMachine("a").getDisk().setStalled(true);
        scenario.proposeEntry("a");

        assertThat(scenario.waitForLeaderOtherThan("a")).isIn("b", "c");
        assertThat(scenario.getCount("disk_stall_step_downs")).isEqualTo(1);
    }

    @Test
    void electsOnlyCurrentReplicaOfIdleGroupEvenIfItAvoidsLeadership() {
        scenario.getReplication("c").setAvoidLeadership(true);
        scenario.network.partition(List.of("a"), List.of("b"));
        scenario.commitEntries(3);
        scenario.simulation.runFor(10 * SECOND);

        scenario.network.isolate("a");

        assertThat(scenario.waitForLeaderOtherThan("a")).isEqualTo("c");
    }

    @Test
    void skipsNodeThatAvoidsLeadership() {
        scenario.getReplication("b").setAvoidLeadership(true);
        scenario.getMachine("a").crash();

        assertThat(scenario.waitForLeader()).isEqualTo("c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesSlowLeaderWithoutItsHelp(boolean candidateIsBehind) {
        LinkConditions slow = LinkConditions.createDefault().withDelay(300_000, 300_000);
        scenario.network.setConditions("a", "b", slow);
        scenario.commitEntries(candidateIsBehind ? 1 : 0);
        scenario.network.setConditions("a", "c", slow);
        scenario.getReplication("b").replaceLeader(GROUP, "a");
        scenario.simulation.runFor(60_000);
        assertThat(scenario.getLog(candidateIsBehind ? "c" : "b").canPropose()).isTrue();
    }

    @Test
    void transfersLeadershipWithNoUnknownOutcome() {
        scenario.proposeEntry("a");
        scenario.getLog("a").transferLeadership("c");
        assertThat(scenario.getLog("a").canPropose()).isFalse();
        scenario.simulation.runFor(20_000);

        assertThat(scenario.getLog("c").canPropose()).isTrue();
        assertThat(scenario.getStateMachine("a").unknownOutcomeCount).isZero();
        assertThat(scenario.getCount("elections")).isEqualTo(1);
    }

    @Test
    void transfersLeadershipAfterABacklogThatOutlastsTheTimeout() {
        for (long delayMicros = 100_000; delayMicros <= 1_500_000; delayMicros += 100_000) {
            setSendConditions("a", LinkConditions.createDefault().withDelay(delayMicros, delayMicros));
            scenario.proposeEntry("a");
            scenario.simulation.runFor(50_000);
        }
        setSendConditions("a", LinkConditions.createDefault());
        scenario.getLog("a").transferLeadership("c");
        scenario.simulation.runFor(2 * SECOND);

        assertThat(scenario.getLog("c").canPropose()).isTrue();
        assertThat(scenario.getCount("leadership_transfer_timeouts")).isZero();
        assertThat(scenario.getCount("elections")).isEqualTo(1);
    }

    private void setSendConditions(String senderId, LinkConditions conditions) {
        VOTERS.forEach(receiverId -> scenario.network.setConditions(senderId, receiverId, conditions));
    }

    @Test
    void resumesProposalsAfterFailedTransfer() {
        scenario.getMachine("c").pause();
        scenario.getLog("a").transferLeadership("c");
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getStateMachine("a").resumeCount).isEqualTo(1);
        assertThat(scenario.getLog("a").canPropose()).isTrue();
    }

    private void interruptLink(String senderId, String receiverId, long durationMicros) {
        scenario.network.blockLink(senderId, receiverId);
        scenario.simulation.runFor(durationMicros);
        scenario.network.unblockLink(senderId, receiverId);
        scenario.simulation.runFor(SECOND);
    }
}

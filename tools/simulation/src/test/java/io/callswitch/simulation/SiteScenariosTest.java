package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.ClusterLayout.CENTRAL;
import static io.callswitch.simulation.cluster.ClusterLayout.EAST;
import static io.callswitch.simulation.cluster.ClusterLayout.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.Role;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SiteLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteScenariosTest {
    private static final int CALL_COUNT = 12;

    @Test
    void confirmationWaitsForAnotherSite() {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            long startMicros = scenario.simulation.getNowMicros();
            scenario.createCall("");
            assertThat(scenario.simulation.getNowMicros() - startMicros).isGreaterThanOrEqualTo(30_000);
        }
    }

    /** The owner's commit takes 30 or 45 ms, its publication half of that, and the feed's commit at least 15 ms more. */
    @Test
    void followerPublishesBeforeTheOwnerCouldAndItsFailureLosesNothing() {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            String callId = SiteScenarios.createCallInWest(scenario);
            List<String> senderIds = new ArrayList<>();
            scenario.simulation.getNetwork().addInterceptor(envelope -> {
                if (envelope.message() instanceof PublicationMessage message
                        && !(message.getPublication().isEmpty()
                                && message.getFollowerPublication().isEmpty())) {
                    senderIds.add(envelope.senderId());
                }
                return true;
            });
            measureFeedDelays(scenario, callId);
            senderIds.clear();

            assertThat(measureFeedDelays(scenario, callId)).allMatch(micros -> micros < 60_000);
            assertThat(senderIds).containsOnly("switch-2");

            scenario.simulation
                    .getNetwork()
                    .addInterceptor(envelope -> !(envelope.message() instanceof PublicationMessage
                            && envelope.senderId().equals("switch-2")));
            assertThat(measureFeedDelays(scenario, callId)).allMatch(micros -> micros > 80_000 && micros < 150_000);
        }
    }

    @Test
    void eachSitesVoterServesItsGateways() {
        ClusterLayout layout = ClusterLayout.createThreeSites().addNodes(2, ClusterLayout.LEARNING_GATEWAY, WEST);
        try (var scenario = new Scenario(1, layout)) {
            String callId = SiteScenarios.createCallInWest(scenario);
            List<SimulatedNode> gateways = scenario.cluster.getNodes(WEST).stream()
                    .filter(node -> node.hasRole(Role.GATEWAY))
                    .toList();
            for (int index = 0; index < CALL_COUNT; index++) {
                scenario.getEvents();
                long offset = scenario.cluster.getHistory().getEndOffset() + 1;
                Predicate<SimulatedNode> hasEvent =
                        node -> node.findNode().getFeed().getEndOffset() >= offset;
                SiteScenarios.setAttribute(scenario, callId);
                scenario.simulation.runUntil(() -> hasEvent.test(gateways.getFirst()), 5_000_000);
                scenario.simulation.runFor(10_000);
                assertThat(gateways).allMatch(hasEvent);
            }
            assertThat(scenario.simulation.getCounterTotals().get("relay_timeouts"))
                    .isZero();
        }
    }

    /** The owner's vote would take 70 ms for the messages and 45 ms for its commit, and the decision takes 30 ms more. */
    @Test
    void followerVotesOnAJoinFromTheCoordinatorsSite() {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            String sourceId = SiteScenarios.createCallInWest(scenario);
            String targetId = SiteScenarios.createCall(scenario, EAST);
            scenario.network.moveToSite(EAST);
            SiteScenarios.setAttribute(scenario, sourceId);
            scenario.getEvents();
            List<Long> prepareMicros = new ArrayList<>();
            scenario.simulation.getNetwork().addInterceptor(envelope -> {
                if (envelope.message() instanceof JoinBatch
                        && envelope.senderId().equals("switch-1")) {
                    prepareMicros.add(SimulatedMachine.WALL_ORIGIN_MICROS + scenario.simulation.getNowMicros());
                }
                return true;
            });

            scenario.joinCalls(targetId, "conference", sourceId);

            Event joined = scenario.getEvents(EventType.CALL_JOINED).getFirst();
            assertThat(joined.getTimeMicros() - prepareMicros.getFirst()).isBetween(70_000L, 90_000L);
        }
    }

    /** One vote takes a third of a second, so a repeat on each tick would fill the link. */
    @Test
    void joinsALargeCallOverALinkThatIsShortOfBandwidth() {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            String sourceId = SiteScenarios.createCallInWest(scenario);
            String targetId = SiteScenarios.createCall(scenario, EAST);
            scenario.network.moveToSite(EAST);
            scenario.sendCommand(
                    sourceId, "{'type':'set_attributes','attributes':{'text':'" + "x".repeat(5000) + "'}}");
            scenario.getEvents();
            SiteLink link = scenario.cluster.getSites().getLink(WEST, EAST);
            link.setBytesPerSecond(15_000);
            // This drops the vote of the follower on the coordinator's own node.
            scenario.simulation
                    .getNetwork()
                    .addInterceptor(envelope -> !(envelope.message() instanceof JoinBatch
                            && envelope.senderId().equals(envelope.receiverId())));
            long startBytes = link.getSentBytes();

            scenario.joinCalls(targetId, "conference", sourceId);

            assertThat(link.getSentBytes() - startBytes).isLessThan(15_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, CENTRAL, WEST})
    void twoSitesCreateAndDeliverCallsWhileThirdIsPartitioned(String lostSite) {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            scenario.cluster.getSites().getLinks(lostSite).forEach(SiteLink::cut);
            for (int index = 0; index < CALL_COUNT; index++) {
                scenario.createCall("");
            }
            assertThat(scenario.getEvents(EventType.CALL_CREATED)).hasSize(CALL_COUNT);
        }
    }

    /** Until then, it holds the requests of its site's clients for the shards of which it has no replica. */
    @Test
    void partitionedSiteGoesOfflineAfterTwoShortTimeouts() {
        ClusterLayout layout =
                ClusterLayout.createDefault().addNodes(6, ClusterLayout.SWITCH).withThreeSites(30_000, 45_000, 70_000);
        try (var scenario = new Scenario(1, layout)) {
            scenario.simulation.runFor(20_000_000);

            scenario.cluster.getSites().getLinks(EAST).forEach(SiteLink::cut);
            scenario.simulation.runFor(800_000);

            assertThat(scenario.cluster.getNodes(Role.SWITCH))
                    .allMatch(node -> node.findNode().getController().isOnline()
                            != node.getSite().equals(EAST));
        }
    }

    /** Returns the time from each of several events until the first replica of the feed has applied it. */
    private static List<Long> measureFeedDelays(Scenario scenario, String callId) {
        List<Long> delaysMicros = new ArrayList<>();
        for (int index = 0; index < CALL_COUNT; index++) {
            int eventCount = scenario.getEvents().size();
            SiteScenarios.setAttribute(scenario, callId);
            scenario.simulation.runUntil(
                    () -> scenario.cluster.getHistory().getEvents().size() > eventCount, 5_000_000);
            delaysMicros.add(SimulatedMachine.WALL_ORIGIN_MICROS
                    + scenario.simulation.getNowMicros()
                    - scenario.cluster.getHistory().getEvents().getLast().getTimeMicros());
        }
        return delaysMicros;
    }
}

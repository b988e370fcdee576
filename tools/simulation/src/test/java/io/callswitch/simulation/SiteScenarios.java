package io.callswitch.simulation;

import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.MessageInterceptor;
import java.util.List;

/** Sequences of faults that random seeds reach too rarely. Each throws if a promise is violated. */
public final class SiteScenarios {
    private SiteScenarios() {}

    /** Only the follower in the site of the feed's leader syncs an entry, and the two other voters then replace it. */
    public static void loseOwnerBeforeItsSync(long seed) {
        try (var scenario = new Scenario(seed, ClusterLayout.createThreeSites())) {
            String callId = createCallInWest(scenario);
            SimulatedNode east = scenario.cluster.getNodes().get(0);
            SimulatedNode central = scenario.cluster.getNodes().get(1);
            SimulatedNode west = scenario.getOwner(callId);
            east.getMachine().crash();
            west.getMachine().getDisk().setStalled(true);
            setAttribute(scenario, callId);
            scenario.simulation.runFor(400_000);

            central.getMachine().crash();
            west.getMachine().losePower();
            west.getMachine().getDisk().setStalled(false);
            east.startIfStopped();
            west.startIfStopped();
            scenario.client.runUntilIdle();
            central.startIfStopped();
        }
    }

    /** A follower votes on a join while the feed lacks the last event of its source. */
    public static void joinWhileTheSourcesEventsAreDelayed(long seed) {
        try (var scenario = new Scenario(seed, ClusterLayout.createThreeSites())) {
            String sourceId = createCallInWest(scenario);
            String targetId = createCall(scenario, ClusterLayout.EAST);
            scenario.getEvents();
            MessageInterceptor blocker = envelope -> !(envelope.message() instanceof PublicationMessage)
                    || envelope.senderId().equals("switch-1")
                    || envelope.senderId().startsWith("gateway");
            scenario.simulation.getNetwork().addInterceptor(blocker);
            setAttribute(scenario, sourceId);
            scenario.client.runUntilIdle();
            scenario.joinCalls(targetId, "conference", sourceId);
            scenario.simulation.runFor(1_000_000);
            scenario.simulation.getNetwork().removeInterceptor(blocker);
        }
    }

    /** The feed's leader sends an entry to one voter, neither syncs it, and all nodes but that voter's learner lose power. */
    public static void loseFeedEntryThatOneVoterReceived(long seed) {
        ClusterLayout layout =
                ClusterLayout.createThreeSites().addNodes(1, ClusterLayout.LEARNING_GATEWAY, ClusterLayout.WEST);
        try (var scenario = new Scenario(seed, layout)) {
            String callId = createCallInWest(scenario);
            List<SimulatedNode> voters = scenario.cluster.getNodes(Role.SEQUENCER);
            voters.forEach(voter -> voter.getMachine().getDisk().setStalled(true));
            setAttribute(scenario, callId);
            scenario.simulation.runFor(250_000);

            for (SimulatedNode voter : voters) {
                voter.getMachine().losePower();
                voter.getMachine().getDisk().setStalled(false);
                voter.startIfStopped();
            }
        }
    }

    /** Waits until the feed is led from central, and returns a call whose owner is in west. */
    static String createCallInWest(Scenario scenario) {
        scenario.simulation.runFor(8_000_000);
        return createCall(scenario, ClusterLayout.WEST);
    }

    static String createCall(Scenario scenario, String site) {
        CommandResult call = scenario.createCall("");
        while (!scenario.getOwner(call.getCallId()).getSite().equals(site)) {
            call = scenario.createCall("");
        }
        return call.getCallId();
    }

    /** Sends a command that has one event, without waiting. */
    static void setAttribute(Scenario scenario, String callId) {
        String command = "{'type':'set_attributes','attributes':{'time':" + scenario.simulation.getNowMicros() + "}}";
        scenario.client.submitCommand(callId, scenario.client.parseCommand(command), _ -> {});
    }
}

package io.callswitch.trunkclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.testkit.Simulation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrunkLinksTest {
    @Test
    void sendsThroughItsOwnSiteWhileThatRunsAndTheOwnerIsUnknown() {
        var simulation = new Simulation(1);
        List<String> nodeIds = List.of("east", "central", "west");
        nodeIds.forEach(id -> simulation.addMachine(id).start(environment -> environment));
        TrunkLinks links = simulation
                .addMachine("trunk:simulator")
                .start(environment -> new TrunkLinks(
                        environment.scheduler(),
                        environment.network(),
                        nodeIds,
                        TrunkSettings.createDefault().withSite("west")));
        nodeIds.forEach(id -> links.addNode(ClusterNode.newBuilder()
                .setId(id)
                .setSite(id)
                .setPeerAddress(id + ":1")
                .build()));
        simulation.runFor(50_000);
        nodeIds.forEach(links::onMessageReceived);

        assertThat(Stream.generate(() -> links.selectOwner(0)).limit(50)).containsOnly("west");
        simulation.runFor(500_000);
        assertThat(Stream.generate(() -> links.selectOwner(0)).limit(50)).containsAll(nodeIds);
    }
}

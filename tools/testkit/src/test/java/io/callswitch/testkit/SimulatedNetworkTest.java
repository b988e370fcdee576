package io.callswitch.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Channel<Int32Value> CHANNEL = new Channel<>(Channel.Id.FEED, Int32Value.parser());
    private static final LinkConditions FAULTY =
            LinkConditions.createDefault().withLoss(0.1).withDuplication(0.1).withReordering(0.1, 5_000);

    private final Simulation simulation = new Simulation(1);
    private final Peer first = new Peer(simulation, simulation.addMachine("a"));
    private final Peer second = new Peer(simulation, simulation.addMachine("b"));

    @Test
    void deliversInOrderByDefault() {
        first.sendNumbers("b", 200);
        assertThat(second.numbers).hasSize(200).isSorted();
    }

    @Test
    void losesDuplicatesAndReordersMessages() {
        simulation.getNetwork().setConditions(FAULTY);
        first.sendNumbers("b", 200);
        assertThat(new HashSet<>(second.numbers)).hasSizeLessThan(200).hasSizeLessThan(second.numbers.size());
        assertThat(second.numbers).isNotEqualTo(second.numbers.stream().sorted().toList());
    }

    @Test
    void blocksOneDirection() {
        simulation.getNetwork().blockLink("a", "b");
        first.sendNumbers("b", 1);
        second.sendNumbers("a", 1);
        assertThat(second.numbers).isEmpty();
        assertThat(first.numbers).containsExactly(0);
    }

    @Test
    void delaysMessagesBetweenSitesByHalfOfTheRoundTrip() {
        createSites().setRoundTrip("east", "west", 70_000);
        first.network.send("b", CHANNEL, Int32Value.of(1));
        simulation.runUntil(() -> !second.numbers.isEmpty(), 100_000);
        assertThat(simulation.getNowMicros()).isBetween(35_000L, 36_000L);
    }

    @Test
    void siteLinkStaysCutUntilEveryCutIsRestored() {
        SiteLink link = createSites().getLink("east", "west");
        link.cut();
        link.cut();
        link.restore();
        simulation.getNetwork().heal();
        first.sendNumbers("b", 1);
        second.sendNumbers("a", 1);
        assertThat(second.numbers).isEmpty();
        assertThat(first.numbers).containsExactly(0);

        link.restore();
        first.sendNumbers("b", 1);
        assertThat(second.numbers).containsExactly(0);
    }

    @Test
    void slowSiteLinkQueuesMessagesAndBecomesUnwritable() {
        SiteLink link = createSites().getLink("east", "west");
        link.setBytesPerSecond(200);
        first.sendNumbers("b", 101); // The number 0 takes no byte, and each other number takes two.
        assertThat(link.getSentBytes()).isEqualTo(200);
        assertThat(second.numbers).hasSize(11);
        assertThat(first.network.isWritable("b")).isFalse();

        simulation.runFor(1_000_000);
        assertThat(second.numbers).hasSize(101).isSorted();
        assertThat(first.network.isWritable("b")).isTrue();
    }

    @Test
    void notifiesPeersOfCrashButNotOfPowerLoss() {
        SimulatedMachine machine = simulation.getMachine("b");
        machine.losePower();
        simulation.runFor(10_000);
        assertThat(first.notifications).containsExactly("+b");
        machine.start(Environment::network);
        machine.crash();
        simulation.runFor(10_000);
        assertThat(first.notifications).containsExactly("+b", "-b", "+b", "-b");
    }

    @Test
    void deliversInterceptedMessageOnInjection() {
        List<Envelope> envelopes = new ArrayList<>();
        simulation.getNetwork().addInterceptor(envelope -> !envelopes.add(envelope));
        first.sendNumbers("b", 2);
        simulation.getNetwork().injectMessage(envelopes.getLast(), 0);
        simulation.runFor(1_000);
        assertThat(second.numbers).containsExactly(1);
    }

    @Test
    void traceHashDependsOnlyOnSeed() {
        assertThat(computeTraceHash(3)).isEqualTo(computeTraceHash(3)).isNotEqualTo(computeTraceHash(4));
    }

    private static long computeTraceHash(long seed) {
        var simulation = new Simulation(seed);
        simulation.getNetwork().setConditions(FAULTY);
        simulation.getNetwork().traceMessageContent();
        simulation.addMachine("b").start(Environment::network);
        new Peer(simulation, simulation.addMachine("a")).sendNumbers("b", 100);
        return simulation.getTraceHash();
    }

    private SimulatedSites createSites() {
        SimulatedSites sites = simulation.getNetwork().getSites();
        sites.assignMachines("east", "a");
        sites.assignMachines("west", "b");
        return sites;
    }

    private static final class Peer implements Network.ConnectionListener {
        final List<Integer> numbers = new ArrayList<>();
        final List<String> notifications = new ArrayList<>();
        final Simulation simulation;
        final Network network;

        Peer(Simulation simulation, SimulatedMachine machine) {
            this.simulation = simulation;
            network = machine.start(Environment::network);
            network.registerReceiver(CHANNEL, (_, message) -> numbers.add(message.getValue()));
            network.addConnectionListener(this);
        }

        void sendNumbers(String peerId, int count) {
            for (int number = 0; number < count; number++) {
                network.send(peerId, CHANNEL, Int32Value.of(number));
                simulation.runFor(30);
            }
            simulation.runFor(100_000);
        }

        @Override
        public void onConnected(String peerId) {
            notifications.add("+" + peerId);
        }

        @Override
        public void onDisconnected(String peerId) {
            notifications.add("-" + peerId);
        }
    }
}

package io.callswitch.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.transport.RoundClock;
import io.callswitch.transport.RoundIntervals;
import io.callswitch.transport.proto.EchoReply;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class RoundAlignmentTest {
    private static final List<String> NODE_IDS = List.of("a", "b", "c", "d");

    private long nowMicros;
    private final List<Node> nodes = NODE_IDS.stream().map(this::createNode).toList();

    private record Node(String id, RoundClock clock, RoundAlignment alignment) {}

    @Test
    void allNodesUseTheLongIntervalWhileMostAreDistant() {
        exchangeEchoes(40, (nodeIndex, _) -> nodeIndex == 1 ? 100 : 1_000);
        assertThat(nodes).allMatch(node -> node.clock().isDistant());

        exchangeEchoes(3, (nodeIndex, _) -> nodeIndex == 1 ? 1_000 : 100);
        assertThat(nodes).noneMatch(node -> node.clock().isDistant());
    }

    @Test
    void busyNodesAreNotDistant() {
        exchangeEchoes(100, (_, echoIndex) -> echoIndex % 20 == 0 ? 100 : 5_000);

        assertThat(nodes).noneMatch(node -> node.clock().isDistant());
    }

    private Node createNode(String id) {
        var clock = new RoundClock(() -> nowMicros, () -> nowMicros, RoundIntervals.DEFAULT);
        var alignment = new RoundAlignment(clock, id);
        NODE_IDS.forEach(alignment::addNode);
        return new Node(id, clock, alignment);
    }

    private void exchangeEchoes(int echoCount, IntBinaryOperator roundTripMicros) {
        Node reference = nodes.getFirst();
        for (int echoIndex = 0; echoIndex < echoCount; echoIndex++) {
            for (int nodeIndex = 1; nodeIndex < nodes.size(); nodeIndex++) {
                Node node = nodes.get(nodeIndex);
                EchoReply reply = reference
                        .alignment()
                        .answerRequest(node.id(), node.alignment().createRequest());
                nowMicros += roundTripMicros.applyAsInt(nodeIndex, echoIndex);
                node.alignment().handleReply(reference.id(), reply);
            }
        }
    }
}

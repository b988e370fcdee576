package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.protocol.CallIds;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LineageTest {
    @Test
    @ExpectedFailure(bug = "J22", message = "retained bytes")
    void boundsAncestryOfOneLiveCall() {
        int edgeCount = 100_000;
        var state = LineageState.newBuilder().addLiveTargetCallIds(CallIds.formatCallId(0, edgeCount + 1));
        for (int number = 1; number <= edgeCount; number++) {
            state.addEdgesBuilder()
                    .addSourceCallIds(CallIds.formatCallId(0, number))
                    .addSourceInteractionIds("i0-1")
                    .addTargetCallIds(CallIds.formatCallId(0, number + 1));
        }
        Lineage lineage = Lineage.restoreLineage(
                Checkpoint.newBuilder().setFormatVersion(3).setLineage(state).build());

        assertThat(lineage.startSegment(10).getLineage().getSerializedSize())
                .as("retained bytes")
                .isLessThan(1 << 20);
    }

    @Test
    void carriesTheEdgesOfTheFirstReleaseThroughLaterSegments() {
        var join = LineageState.Edge.newBuilder()
                .addAllSourceCallIds(List.of("c0-1", "c1-1"))
                .addAllSourceInteractionIds(List.of("i0-1", "i1-1"))
                .addTargetCallIds("c0-2");
        var split = LineageState.Edge.newBuilder()
                .addSourceCallIds("c0-2")
                .addSourceInteractionIds("i0-1")
                .addAllTargetCallIds(List.of("c0-3", "c0-z"));
        var state = LineageState.newBuilder()
                .addEdges(join)
                .addEdges(split)
                .addAllLiveTargetCallIds(List.of("c0-3", "c0-z"))
                .build();
        var filter =
                Filter.newBuilder().addCallIds("c0-1").addInteractionIds("i1-1").build();
        assertThat(Lineage.findDescendants(state, filter))
                .isEqualTo(new Descendants(Set.of("c0-1", "c0-2", "c0-3", "c0-z"), Set.of("c0-2", "c0-3", "c0-z")));

        Lineage upgraded = Lineage.restoreLineage(
                Checkpoint.newBuilder().setFormatVersion(3).setLineage(state).build());
        Lineage restarted = Lineage.restoreLineage(upgraded.startSegment(10));
        restarted.applyEnd(CallKeys.toCallKey("c0-3"));

        assertThat(Lineage.findDescendants(restarted.startSegment(20).getLineage(), filter))
                .isEqualTo(new Descendants(Set.of("c0-1", "c0-z"), Set.of("c0-z")));
    }
}

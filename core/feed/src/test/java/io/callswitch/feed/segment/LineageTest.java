package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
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

    @Test
    void followsClosedCallWithEstimatedBillForOneDay() {
        var lineage = new Lineage();
        for (String targetId : List.of("c0-2", "c0-3")) {
            lineage.applyEdge(encodeEvent(Event.newBuilder()
                    .setCallId(targetId)
                    .setType(EventType.CALL_JOINED)
                    .addSources(RelatedCall.newBuilder()
                            .setCallId(targetId.equals("c0-2") ? "c0-1" : "c0-2")
                            .setInteractionId("i" + targetId))
                    .addTargets(RelatedCall.newBuilder().setCallId(targetId))));
            lineage = Lineage.restoreLineage(lineage.startSegment(10));
            lineage.applyHangup(encodeEvent(Event.newBuilder()
                    .setCallId(targetId)
                    .setType(EventType.LEG_HANGUP)
                    .setBill(Bill.newBuilder().setEstimated(targetId.equals("c0-2")))));
        }
        lineage.applyEnd(CallKeys.toCallKey("c0-3"));
        lineage = Lineage.restoreLineage(lineage.startSegment(20));
        var filter = Filter.newBuilder()
                .addCallIds("c0-1")
                .addInteractionIds("ic0-2")
                .build();

        lineage.recordTime(TimeUnit.HOURS.toMicros(24));
        assertThat(Lineage.findDescendants(lineage.startSegment(30).getLineage(), filter))
                .isEqualTo(new Descendants(Set.of("c0-1", "c0-2"), Set.of("c0-2")));
        lineage.recordTime(TimeUnit.HOURS.toMicros(26));
        assertThat(lineage.startSegment(40).getLineage().getSerializedSize()).isZero();
    }

    private static EventHeader encodeEvent(Event.Builder event) {
        return EventHeader.copyEvent(event.build().toByteString());
    }
}

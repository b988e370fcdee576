package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import org.junit.jupiter.api.Test;

class LargeCallTimersTest {
    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);

    /** No simulated time passes within one task, so equal times mean that the owner did not yield. */
    @Test
    void commitsEndOfEachLargeCallBeforeEndingNext() {
        for (int callCount = 0; callCount < 4; callCount++) {
            String callId = createExpiringCall();
            for (int playbackCount = 0; playbackCount < 1000; playbackCount++) {
                cluster.sendCommand(
                                callId, cluster.createCommand(Command.Type.PLAY).setMedia("m"))
                        .awaitValue();
            }
        }
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).jumpWallClock(600 * SECOND));
        cluster.runFor(10 * SECOND);

        assertThat(cluster.feed.getEvents(EventType.CALL_ENDED))
                .filteredOn(event -> CallIds.parseShard(event.getCallId()) == 0)
                .extracting(Event::getTimeMicros)
                .hasSize(4)
                .doesNotHaveDuplicates();
    }

    private String createExpiringCall() {
        String callId = cluster.createCall(
                        TestCluster.GATEWAY, cluster.createOriginate().setMaxDurationMs(600_000))
                .awaitValue()
                .getCallId();
        if (CallIds.parseShard(callId) == 0) {
            return callId;
        }
        cluster.sendCommand(callId, cluster.createCommand(Command.Type.HANGUP)).awaitValue();
        return createExpiringCall();
    }
}

package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.testkit.LinkConditions;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private final TestCluster cluster = new TestCluster(
            1, ShardSettings.createDefault().withOverload(new ShardSettings.Overload(20_000, 100_000, 8, 0)));

    @Test
    void refusesCommandsButNotHangupsWhileRepliesStayLate() {
        CommandResult call = cluster.createCallIn(0);
        CommandResult other = cluster.createCallIn(0);
        cluster.simulation
                .getNetwork()
                .setConditions(LinkConditions.createDefault().withDelay(10_000, 11_000));
        var responses = new ArrayList<Response<CommandResult>>();
        while (cluster.getCounter("call_requests_shed") == 0 && responses.size() < 1000) {
            responses.add(cluster.sendCommand(call.getCallId(), cluster.createUpdate()));
            cluster.runFor(SECOND / 1000);
        }
        cluster.sendCommand(other.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();

        assertThat(responses.removeLast().awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        responses.forEach(Response::awaitValue);
        cluster.verifyConvergence();
        assertThat(cluster.feed.getEvents(EventType.CALL_ATTRIBUTES_CHANGED)).hasSameSizeAs(responses);
    }
}

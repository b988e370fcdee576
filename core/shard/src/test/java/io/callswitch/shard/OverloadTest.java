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
    void refusesCommandsButNotHangupsOrOtherApplicationsWhileRepliesStayLate() {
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
        Response<CommandResult> otherApplication =
                cluster.sendCommandAs("crm", call.getCallId(), cluster.createUpdate());
        cluster.sendCommand(other.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();

        assertThat(responses.removeLast().awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        responses.add(otherApplication);
        responses.forEach(Response::awaitValue);
        cluster.verifyConvergence();
        assertThat(cluster.feed.getEvents(EventType.CALL_ATTRIBUTES_CHANGED)).hasSameSizeAs(responses);
    }

    @Test
    void limitsTheUnansweredRequestsOfEachApplication() {
        var limited = new TestCluster(
                1,
                ShardSettings.createDefault()
                        .withLimits(new ShardSettings.Limits(
                                /* pendingRequestBytes= */ 20_000, 1000, 1 << 20, 1000, 1 << 30, 1 << 20, 1 << 21)));
        String callId = limited.createCallIn(0).getCallId();
        var responses = new ArrayList<Response<CommandResult>>();
        while (responses.size() < 100) {
            responses.add(limited.sendCommandAs("dialer", callId, limited.createUpdate()));
        }

        limited.sendCommandAs("crm", callId, limited.createUpdate()).awaitValue();

        assertThat(responses.getLast().awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        limited.sendCommandAs("dialer", callId, limited.createUpdate()).awaitValue();
    }
}

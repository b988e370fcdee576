package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.CommandResult;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class OverloadTest {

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

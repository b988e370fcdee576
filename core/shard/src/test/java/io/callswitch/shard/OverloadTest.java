package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class OverloadTest {
    private final TestCluster limited = new TestCluster(
            1,
            ShardSettings.createDefault()
                    .withLimits(new ShardSettings.Limits(
                            /* pendingRequestBytes= */ 20_000, 1000, 1 << 20, 1000, 1 << 30, 1 << 20, 1 << 21)));

    @Test
    void limitsTheUnansweredSignalsOfTrunks() {
        TestTrunk trunk = limited.simulation.addMachine(TestTrunk.PEER_ID).start(TestTrunk::new);
        limited.runFor(2 * TestCluster.SECOND);
        CommandResult call = limited.createCall(
                        TestCluster.GATEWAY, limited.createOriginate().setTrunk(Trunks.SIMULATOR))
                .awaitValue();
        String ownerId = limited.getOwnerId(CallIds.parseShard(call.getCallId()));

        for (int count = 0; count < 200; count++) {
            trunk.sendSignal(ownerId, TestCluster.createSignal(call, 1, Signal.Type.ANSWER));
        }
        limited.runFor(TestCluster.SECOND);

        assertThat(trunk.signalAcks).hasSizeBetween(1, 100);
    }

    @Test
    void limitsTheUnansweredRequestsOfEachApplication() {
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

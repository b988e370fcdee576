package io.callswitch.server.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CommandResult;
import org.junit.jupiter.api.Test;

class CommandLatenciesTest {
    @Test
    void keepsTheWaitForATrunkOutOfAdmission() {
        var latencies = new CommandLatencies();

        latencies.recordReply(
                Result.of(CommandResult.newBuilder().setWaitMicros(3_500_000).build()), 3_750_000);
        latencies.recordReply(Result.ofError(ErrorCode.UNAVAILABLE, "No trunk."), 3_500_000);

        assertThat(latencies.served().getSumSeconds()).isEqualTo(0.25);
    }

    @Test
    void keepsTheTimeoutOfAnOfflineCallOutOfAdmission() {
        var latencies = new CommandLatencies();

        latencies.recordReply(Result.of(CommandResult.getDefaultInstance()), 250_000);
        latencies.recordReply(Result.ofError(ErrorCode.OUTCOME_UNKNOWN, "No reply."), 4_000_000);
        latencies.recordReply(Result.ofError(ErrorCode.CALL_OFFLINE, "No owner."), 1_750_000);

        assertThat(latencies.served().getSumSeconds()).isEqualTo(4.25);
        assertThat(latencies.all().getSumSeconds()).isEqualTo(6);
    }
}

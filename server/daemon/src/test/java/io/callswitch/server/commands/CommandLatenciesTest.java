package io.callswitch.server.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import org.junit.jupiter.api.Test;

class CommandLatenciesTest {
    @Test
    void keepsTheTimeoutOfAnOfflineCallOutOfAdmission() {
        var latencies = new CommandLatencies();

        latencies.recordReply(Result.of("saved"), 250_000);
        latencies.recordReply(Result.ofError(ErrorCode.OUTCOME_UNKNOWN, "No reply."), 4_000_000);
        latencies.recordReply(Result.ofError(ErrorCode.CALL_OFFLINE, "No owner."), 1_750_000);

        assertThat(latencies.served().getSumSeconds()).isEqualTo(4.25);
        assertThat(latencies.all().getSumSeconds()).isEqualTo(6);
    }
}

package io.callswitch.server.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.transport.EventLoopScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallReadLimiterTest {
    @Test
    void startsAFewReadsOfEachApplicationAndRefusesPastItsQueue() {
        List<String> startedApplications = new ArrayList<>();
        List<Result<String>> results = new ArrayList<>();
        try (EventLoopScheduler core = EventLoopScheduler.start("core", _ -> {})) {
            var limiter = new CallReadLimiter(core);
            // One task, so that no timeout runs in between.
            core.runAndWait(() -> {
                for (int count = 0;
                        count <= CallReadLimiter.MAX_RUNNING_READS + CallReadLimiter.MAX_WAITING_READS;
                        count++) {
                    limiter.<String>submitRead("archive", _ -> startedApplications.add("archive"), results::add);
                }
                limiter.<String>submitRead("crm", _ -> startedApplications.add("crm"), results::add);

                assertThat(startedApplications)
                        .hasSize(CallReadLimiter.MAX_RUNNING_READS + 1)
                        .endsWith("crm");
                assertThat(results).extracting("problem.code").containsExactly(ErrorCode.OVERLOADED);
            });
        }
    }
}

package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.replication.ReplicationSettings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeRoundTest {
    private final TestCluster cluster = new TestCluster();
    private final CommandResult call = cluster.createCallIn(0);

    /** A loop holds a bounded size of unappended entries, and continues once they are appended. */
    @Test
    void runsMoreBytesThanALoopHoldsInOrderAndWithoutATick() {
        for (int run = 0; run < 6; run++) {
            long startMicros = cluster.simulation.getNowMicros();
            assertSucceedInOrder(sendUpdatesInOneCycle(20, 30_000));
            assertThat(cluster.simulation.getNowMicros() - startMicros)
                    .isLessThan(ShardSettings.createDefault().tickMicros());
        }
    }

    @Test
    void exceedsTheLimitOfTheLogByAtMostWhatALoopHolds() {
        for (int run = 0; run < 4; run++) {
            long previousCount = cluster.getCounter("shard_entries");
            List<Response<CommandResult>> responses = sendUpdatesInOneCycle(100, 30_000);

            cluster.simulation.runUntil(() -> cluster.getCounter("shard_entries") > previousCount, TestCluster.SECOND);

            assertThat((cluster.getCounter("shard_entries") - previousCount) * 30_000)
                    .isLessThan(ReplicationSettings.createSmall().flow().maxUnappliedBytes() + 300_000L);
            assertSucceedInOrder(responses);
        }
    }

    @Test
    void refusesNothingWhenOneCycleHasMoreTasksThanTheQueue() {
        assertSucceedInOrder(
                sendUpdatesInOneCycle(ShardSettings.createDefault().limits().queuedTaskCount() + 10, 0));
    }

    private List<Response<CommandResult>> sendUpdatesInOneCycle(int count, int userDataLength) {
        return Stream.generate(() -> cluster.sendCommand(
                        cluster.getOwnerId(0),
                        call.getCallId(),
                        cluster.createUpdate().setUserData("x".repeat(userDataLength))))
                .limit(count)
                .toList();
    }

    private static void assertSucceedInOrder(List<Response<CommandResult>> responses) {
        assertThat(responses.stream()
                        .map(response -> response.awaitValue().getSequence())
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
    }
}

package io.callswitch.feed.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyWindowTest {
    private static final int CHUNK_COUNT = 20;

    private final Simulation simulation = new Simulation(1);
    private final Scheduler scheduler = simulation.addMachine("gateway").start(Environment::scheduler);
    private final CopyWindow window = new CopyWindow(scheduler, _ -> true, this::queueReply, this::startTransfer);
    private long chunkMicros;
    private long linkIdleMicros;
    private int transferCount;
    private int takenReplyCount;

    @ParameterizedTest
    @ValueSource(longs = {1_200_000, 2_500_000, 10_000_000})
    void finishesTransferOverALinkThatNeedsSecondsPerChunk(long micros) {
        chunkMicros = micros;

        startTransfer();
        simulation.runFor(3 * CHUNK_COUNT * chunkMicros);

        assertThat(takenReplyCount).isEqualTo(CHUNK_COUNT);
    }

    @Test
    void abandonsASilentSourceAfterOneSecondOnceTheLinkIsFastAgain() {
        finishesTransferOverALinkThatNeedsSecondsPerChunk(2_500_000);
        chunkMicros = 1000;
        startTransfer();
        simulation.runFor(1_000_000);
        chunkMicros = 3_600_000_000L;
        transferCount = 0;

        startTransfer();
        simulation.runFor(1_100_000);

        assertThat(transferCount).isEqualTo(2);
    }

    private void startTransfer() {
        transferCount++;
        takenReplyCount = 0;
        window.startTransfer("source", CopyRequest.newBuilder());
    }

    /** The link carries one reply at a time, also for a request that has timed out. */
    private void queueReply(String sourceId, FeedMessage message) {
        long nowMicros = scheduler.getMonotonicMicros();
        linkIdleMicros = Math.max(linkIdleMicros, nowMicros) + chunkMicros;
        scheduler.schedule(linkIdleMicros - nowMicros, () -> {
            if (window.takeRequest(message.getCopyRequest().getRequestId()) != null) {
                if (++takenReplyCount == 1) {
                    window.planRequests(
                            CHUNK_COUNT - 1, index -> CopyRequest.newBuilder().setChunkIndex(index));
                }
                window.reserveSlot().run();
            }
        });
    }
}

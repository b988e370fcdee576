package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.CallQueries.Journal;
import io.callswitch.delivery.Lease;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.shard.CallView;
import io.callswitch.transport.EventLoopScheduler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JournalReaderTest {
    private static final CallState CALL =
            CallState.newBuilder().setCallId("c0-1").setSequence(1).build();
    private static final long LAST_EVENT_INDEX = 100;

    private long readCount;

    @Test
    void reportsAnUnpublishedCallAsUnavailable() {
        assertThat(readMissingJournal(0)).extracting("problem.code").isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsTruncationOnceABusyShardHasPublishedTheEventsOfTheFirstRead() {
        assertThat(readMissingJournal(LAST_EVENT_INDEX / 2)
                        .map(lease -> lease.value().truncated()))
                .isEqualTo(Result.of(true));
        assertThat(readCount).isEqualTo(3);
    }

    private Result<Lease<Journal>> readMissingJournal(long entriesPerRead) {
        var response = new CompletableFuture<Result<Lease<Journal>>>();
        try (EventLoopScheduler core = EventLoopScheduler.start("core", response::completeExceptionally)) {
            var reader = new JournalReader(
                    core,
                    0,
                    (_, callback) -> callback.accept(Result.ofError(ErrorCode.CALL_NOT_FOUND, "")),
                    (_, callback) -> {
                        long publishedIndex = entriesPerRead * readCount++;
                        callback.accept(Result.of(new CallView(
                                CALL,
                                1,
                                "switch-1",
                                /* offline= */ false,
                                LAST_EVENT_INDEX + publishedIndex,
                                publishedIndex)));
                    },
                    response::complete);
            core.execute(() -> reader.readJournal(CALL.getCallId()));
            return response.join();
        }
    }
}

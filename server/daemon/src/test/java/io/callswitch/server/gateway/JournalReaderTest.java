package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.query.CallQueries.Journal;
import io.callswitch.delivery.query.Lease;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.shard.CallView;
import io.callswitch.transport.EventLoopScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JournalReaderTest {
    private static final CallState CALL = CallState.newBuilder()
            .setCallId("c0-1")
            .setSequence(1)
            .addSuccessors(CallState.Successor.newBuilder().setCallId("c0-2"))
            .build();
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

    @Test
    void namesTheSuccessorsOfACallWhoseEventsHaveExpired() {
        assertThat(readMissingJournal(LAST_EVENT_INDEX)
                        .map(lease -> lease.value().successors()))
                .isEqualTo(Result.of(List.of("c0-2")));
    }

    @Test
    void rejectsAConferenceIdWithASequence() {
        assertThat(readMissingJournal("f0-1", 1, LAST_EVENT_INDEX))
                .extracting("problem")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
    }

    private Result<Lease<Journal>> readMissingJournal(long entriesPerRead) {
        return readMissingJournal(CALL.getCallId(), 0, entriesPerRead);
    }

    private Result<Lease<Journal>> readMissingJournal(String targetId, long afterSequence, long entriesPerRead) {
        var response = new CompletableFuture<Result<Lease<Journal>>>();
        try (EventLoopScheduler core = EventLoopScheduler.start("core", response::completeExceptionally)) {
            var reader = new JournalReader(
                    core,
                    afterSequence,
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
            core.execute(() -> reader.readJournal(targetId));
            return response.join();
        }
    }
}

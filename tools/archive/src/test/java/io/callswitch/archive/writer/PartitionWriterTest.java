package io.callswitch.archive.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.callswitch.archive.FaultyStore;
import io.callswitch.archive.format.Commit.Cause;
import io.callswitch.archive.operations.Erasure;
import io.callswitch.archive.operations.Verifier;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.writer.Feed.Translation;
import io.callswitch.archive.writer.PartitionWriter.FencedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionWriterTest {
    private static final long NEW_BASE_OFFSET = 5_000_000;

    private final TestFeed feed = new TestFeed().addEvents(80);
    private final FaultyStore store = new FaultyStore();

    @Test
    void writesFilesByTenantAndHour() {
        feed.partitionCount = 1;
        feed.archivePartition(store, 0, feed.baseOffset, 1000);

        assertThat(store.listKeys("events/"))
                .containsExactly(
                        "events/tenant=a%2Fb/date=2027-01-08/hour=23/5906-5956-p00-0000000002.jsonl.zst",
                        "events/tenant=a%2Fb/date=2027-01-09/hour=00/0002-0017-p00-0000000002.jsonl.zst",
                        "events/tenant=default/date=2027-01-08/hour=23/5901-5959-p00-0000000002.jsonl.zst",
                        "events/tenant=default/date=2027-01-09/hour=00/0000-0020-p00-0000000002.jsonl.zst");
        assertExactlyOnce(store);
    }

    @Test
    void archivesEachEventOnceAfterCrashAtAnyWrite() {
        forEachWrite((emptyStore, writeIndex) -> {
            var count = new AtomicInteger();
            assertThatThrownBy(() -> feed.archiveEvents(emptyStore.withHook(_ -> {
                        if (count.getAndIncrement() >= writeIndex) {
                            throw new IllegalStateException("crash");
                        }
                    })))
                    .hasMessage("crash");
            assertThat(TestFeed.readArchivedEvents(emptyStore)).doesNotHaveDuplicates();
            for (int partition = 0; partition < feed.partitionCount; partition++) {
                feed.archivePartition(emptyStore, partition, feed.baseOffset, 7);
            }
            assertExactlyOnce(emptyStore);
        });
    }

    @Test
    void archivesEachEventOnceAfterFailureOfAnyWrite() {
        forEachWrite((emptyStore, writeIndex) -> {
            feed.archiveEvents(interruptAt(emptyStore, writeIndex, () -> {
                throw new UncheckedIOException(new IOException("timeout"));
            }));
            assertExactlyOnce(emptyStore);
        });
    }

    @Test
    void fencesWriterThatPausesAtAnyWriteAndKeepsItsSuccessorsErasure() {
        var fencedCount = new AtomicInteger();
        forEachWrite((emptyStore, writeIndex) -> {
            Throwable failure = catchThrowable(() -> feed.archiveEvents(interruptAt(emptyStore, writeIndex, () -> {
                for (int partition = 0; partition < feed.partitionCount; partition++) {
                    feed.archivePartition(emptyStore, partition, feed.baseOffset, 7);
                }
                new Erasure(emptyStore, "+14155550102", null).eraseNumber();
            })));
            if (failure != null) {
                assertThat(failure).isInstanceOf(FencedException.class);
                fencedCount.incrementAndGet();
            }
            assertThat(TestFeed.readArchivedEvents(emptyStore))
                    .hasSameSizeAs(feed.events)
                    .noneMatch(line -> line.contains("5550102"));
            assertThat(verifyArchive(emptyStore).problems()).isEmpty();
        });
        assertThat(fencedCount).hasPositiveValue();
    }

    @Test
    void commitsBeforeItsBufferExceedsTheLimit() {
        var largeFeed = new TestFeed();
        String data = "{'text':'" + "x".repeat(PartitionWriter.MAX_COMMIT_BYTES / 8) + "'}";
        for (int index = 0; index < 20; index++) {
            largeFeed.addEvent(null, 0, "speech.transcribed", data);
        }
        largeFeed.archivePartition(store, 0, largeFeed.baseOffset, Integer.MAX_VALUE);

        assertThat(store.listKeys("events/")).hasSize(3);
        assertThat(TestFeed.readArchivedEvents(store)).isEqualTo(largeFeed.listEvents());
    }

    @Test
    void followsChangesOfThePartitionCount() {
        feed.archiveEvents(store);
        for (int partitionCount : List.of(5, 1, 3)) {
            long changeOffset = feed.getEndOffset();
            feed.addEvents(30).partitionCount = partitionCount;
            for (int partition = 0; partition < partitionCount; partition++) {
                PartitionWriter writer = feed.createWriter(store, partition);
                feed.deliverEvents(writer, partition, Math.max(changeOffset, writer.acquireLog(changeOffset)), 10);
            }
            assertExactlyOnce(store);
        }
    }

    @Test
    void reportsRenumberingWithNoProblem() {
        PartitionWriter connectedWriter = feed.createWriter(store, 0);
        feed.deliverEvents(connectedWriter, 0, connectedWriter.acquireLog(feed.baseOffset), 10);
        feed.addEvents(20).archivePartition(store, 1, feed.baseOffset, 10);
        long shift = NEW_BASE_OFFSET - feed.baseOffset;
        feed.translator = offset -> new Translation(offset + shift, Cause.RENUMBERED);
        feed.addEvents(20).baseOffset = NEW_BASE_OFFSET;

        connectedWriter.handleConnection(NEW_BASE_OFFSET + 80);
        feed.deliverEvents(connectedWriter, 0, NEW_BASE_OFFSET + 80, 10);
        feed.archivePartition(store, 1, NEW_BASE_OFFSET, 10);

        assertSameEventsExceptOffsets(feed.listEvents());
        assertThat(verifyArchive(store).problems()).isEmpty();
        assertThat(verifyArchive(store).notices()).hasSize(2).allMatch(notice -> notice.contains("moved the offsets"));
    }

    @Test
    void reportsLossyRestoreAndSkipsItsRepeatedEventsUnderAnotherPartitionCount() {
        feed.archiveEvents(store);
        List<String> lostEvents = feed.listEvents().subList(60, 80);
        feed.events.subList(60, 80).clear();
        feed.translator = offset -> new Translation(offset, offset < NEW_BASE_OFFSET ? Cause.OFFSET_LOST : null);
        feed.addEvents(15).baseOffset = NEW_BASE_OFFSET;
        feed.partitionCount = 1;

        // The first writer stops before its first event, so that the second must take the filter from the log.
        feed.createWriter(store, 0).acquireLog(NEW_BASE_OFFSET + 30);
        Instant restartTime = Instant.now();
        feed.archivePartition(store, 0, NEW_BASE_OFFSET + 30, 10);

        assertSameEventsExceptOffsets(
                Stream.concat(feed.listEvents().stream(), lostEvents.stream()).toList());
        assertThat(verifyArchive(store).problems()).singleElement().asString().contains("with a loss of events");
        assertThat(new Verifier(store, restartTime).verifyArchive(false).problems())
                .isEmpty();
    }

    @Test
    void countsEventsThatExpiredBeforeTheyWereArchived() {
        feed.archiveEvents(store);
        feed.addEvents(50).translator = offset -> new Translation(offset, Cause.EXPIRED);
        feed.archivePartition(store, 0, 1100, 10);
        feed.archivePartition(store, 1, 1100, 10);

        assertThat(verifyArchive(store).problems())
                .singleElement()
                .asString()
                .contains("20 events are missing", "[1081-1100]", "retention removed");
    }

    @Test
    void detectsEventsThatTheStreamSkippedOrRepeated() {
        feed.archiveEvents(store);
        feed.addEvents(7);
        for (int partition = 0; partition < 2; partition++) {
            PartitionWriter writer = feed.createWriter(store, partition);
            feed.deliverEvents(writer, partition, writer.acquireLog(1080) + 3, 10);
        }
        assertThat(verifyArchive(store).problems()).singleElement().asString().contains("3 events", "[1081-1083]");

        feed.partitionCount = 3;
        feed.archivePartition(store, 2, feed.baseOffset, 1000);
        assertThat(verifyArchive(store).problems()).anyMatch(problem -> problem.contains("offsets of other commits"));
    }

    /** Calls {@code scenario} with an empty store, for the points before and after each write of an uninterrupted run. */
    private void forEachWrite(BiConsumer<FaultyStore, Integer> scenario) {
        var count = new AtomicInteger();
        feed.archiveEvents(new FaultyStore().withHook(_ -> count.incrementAndGet()));
        assertThat(count).hasValueGreaterThan(100);
        for (int writeIndex = 0; writeIndex < count.get(); writeIndex++) {
            scenario.accept(new FaultyStore(), writeIndex);
        }
    }

    private static ObjectStore interruptAt(FaultyStore target, int writeIndex, Runnable interruption) {
        var count = new AtomicInteger();
        return target.withHook(_ -> {
            if (count.getAndIncrement() == writeIndex) {
                interruption.run();
            }
        });
    }

    private void assertExactlyOnce(ObjectStore target) {
        assertThat(TestFeed.readArchivedEvents(target)).containsExactlyInAnyOrderElementsOf(feed.listEvents());
        Verifier.Report report = verifyArchive(target);
        assertThat(report.problems()).isEmpty();
        assertThat(report.notices()).isEmpty();
        assertThat(report.eventCount()).isEqualTo(feed.events.size());
        assertThat(report.throughOffset()).isEqualTo(feed.getEndOffset());
    }

    private void assertSameEventsExceptOffsets(List<String> expectedEvents) {
        assertThat(removeOffsets(TestFeed.readArchivedEvents(store)))
                .containsExactlyInAnyOrderElementsOf(removeOffsets(expectedEvents));
    }

    private static List<String> removeOffsets(List<String> events) {
        return events.stream().map(event -> event.substring(event.indexOf(','))).toList();
    }

    private static Verifier.Report verifyArchive(ObjectStore target) {
        return new Verifier(target, null).verifyArchive(false);
    }
}

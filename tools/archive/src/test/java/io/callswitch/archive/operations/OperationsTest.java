package io.callswitch.archive.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.archive.FaultyStore;
import io.callswitch.archive.format.ArchiveIdentity;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.archive.store.DirectoryStore;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.writer.TestFeed;
import io.callswitch.calls.json.ComparableNumber;
import io.callswitch.client.model.Event;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationsTest {
    private static final String NUMBER = "+16175550123";
    private static final TenantDay FIRST_DAY = new TenantDay("default", LocalDate.parse("2027-01-08"));
    private static final String SOURCES = "'sources':[{'call_id':'c10-1'},{'call_id':'c11-1'}]";

    private final FaultyStore store = new FaultyStore();
    private final TestFeed feed = new TestFeed()
            .addEvent(
                    null, 10, "call.created", "{'from':'+1 (617) 555-0123','to':'800','attributes':{'name':'secret'}}")
            .addEvent(null, 11, "call.created", "{'from':'800','to':'sip:agent@pbx','attributes':{'to':'5550999'}}")
            .addEvents(45)
            .addEvent(null, 10, "speech.transcribed", "{'text':'secret','user_data':['secret']}")
            .addEvent(
                    null,
                    12,
                    "call.joined",
                    "{" + SOURCES + ",'targets':[{'call_id':'c12-1'}],'legs':[{'from':'6175550123'}]}")
            .addEvents(45)
            .addEvent(null, 12, "dtmf.received", "{'digit':'secret'}")
            .addEvent(null, 12, "leg.hangup", "{'from':'sip:+16175550123@carrier','to':'800','talk_ms':5}")
            .addEvent("a/b", 13, "call.created", "{'from':'+12125550123','to':'４１５５５５０１７７','text':'kept'}");

    @BeforeEach
    void archiveEvents() {
        feed.archiveEvents(store);
    }

    @ParameterizedTest
    @CsvSource({
        "+16175550123, c12-1 c10-1",
        "617-555-0123, c12-1 c10-1",
        "555 0123, c13-1 c12-1 c10-1",
        "4155550177, c13-1",
        "800, c12-1 c11-1 c10-1",
        "sip:agent@pbx, c11-1",
        "5550999, ''"
    })
    void findsCallsOfNumberBeforeAndAfterMerge(String number, String expectedIds) {
        assertThat(String.join(" ", findCallIds(store, number))).isEqualTo(expectedIds);
        mergeIndex(store);
        assertThat(store.listKeys("index/pending/tenant=default/date=2027-01-08/"))
                .isEmpty();
        assertThat(String.join(" ", findCallIds(store, number))).isEqualTo(expectedIds);
    }

    @Test
    void narrowsSearchByLimitTenantAndTime() {
        Instant midnight = Instant.parse("2027-01-09T00:00:00Z");
        assertThat(listIds(createSearch(store).findCalls("5550123", 2))).containsExactly("c13-1", "c12-1");
        assertThat(listIds(new CallSearch(store, "a/b", null, null).findCalls("5550123", 9)))
                .containsExactly("c13-1");
        assertThat(listIds(new CallSearch(store, null, midnight, null).findCalls(NUMBER, 9)))
                .containsExactly("c12-1");
        assertThat(listIds(new CallSearch(store, null, null, TestFeed.START_TIME.plusSeconds(2)).findCalls("800", 9)))
                .containsExactly("c10-1");
    }

    @Test
    void readsJournalAcrossFilesWithItsSuccessor() {
        CallSearch search = createSearch(store);
        assertThat(search.readJournal("c10-1").getSuccessorIds()).containsExactly("c12-1");
        assertThat(search.readJournal("c12-1")).extracting(Event::getSequence).containsExactly(1L, 2L, 3L);
        assertThat(search.readJournal("c12-1").isTruncated()).isFalse();
        assertThat(search.findCall("c12-1").getFirst().event().getTypeName()).isEqualTo("call.joined");
        assertThat(search.findCall("c12")).isEmpty();
    }

    @Test
    void erasesNumberAndContentOfItsCallsOnly() {
        assertThat(new Erasure(store, NUMBER, "a/b").eraseNumber().callIds()).isEmpty();
        assertThat(new Erasure(store, NUMBER, null).eraseNumber().callIds()).containsExactly("c10-1", "c12-1");

        assertErased(store);
        assertThat(TestFeed.readArchivedEvents(store))
                .containsAll(feed.listEvents().stream()
                        .filter(event -> !event.matches(".{0,40}\"c1[02]-1.*"))
                        .toList())
                .anyMatch(event ->
                        event.endsWith("\"erased\":true,\"data\":{\"from\":\"\",\"to\":\"800\",\"talk_ms\":5}}"));
    }

    @Test
    void refusesToEraseNumberOfSeveralPeople() {
        assertThatThrownBy(new Erasure(store, "555 0123", null)::eraseNumber).hasMessageContaining("matches both");
        assertThat(TestFeed.readArchivedEvents(store)).containsExactlyInAnyOrderElementsOf(feed.listEvents());
    }

    @Test
    void finishesErasureThatCrashedAtAnyWrite() {
        int writeCount = countWrites(copy -> new Erasure(copy, NUMBER, null).eraseNumber());
        for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
            FaultyStore copy = store.copyObjects();
            var remainingCount = new AtomicInteger(writeIndex);
            ObjectStore crashing = copy.withHook(_ -> {
                if (remainingCount.getAndDecrement() <= 0) {
                    throw new IllegalStateException("crash");
                }
            });
            assertThatThrownBy(new Erasure(crashing, NUMBER, null)::eraseNumber).hasMessage("crash");
            new Erasure(copy, NUMBER, null).eraseNumber();
            assertErased(copy);
        }
    }

    @Test
    void keepsErasureAndEntriesWhenMergePausesAtAnyWrite() {
        int writeCount = countWrites(OperationsTest::mergeIndex);
        for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
            FaultyStore copy = store.copyObjects();
            var remainingCount = new AtomicInteger(writeIndex);
            mergeIndex(copy.withHook(_ -> {
                if (remainingCount.getAndDecrement() == 0) {
                    assertThat(findCallIds(copy, NUMBER)).hasSize(2);
                    new Erasure(copy, NUMBER, null).eraseNumber();
                }
            }));
            assertErased(copy);
        }
    }

    @Test
    void keepsBothOfConcurrentErasures() {
        var writeCount = new AtomicInteger();
        ObjectStore paused = store.withHook(_ -> {
            if (writeCount.getAndIncrement() == 0) {
                new Erasure(store, "+14155550102", null).eraseNumber();
            }
        });
        new Erasure(paused, NUMBER, null).eraseNumber();

        assertErased(store);
        assertThat(TestFeed.readArchivedEvents(store)).noneMatch(event -> event.contains("5550102"));
    }

    @Test
    void deletesOnlyWholeDaysPastTheirTenantsRetention(@TempDir Path directory) {
        var directoryStore = new DirectoryStore(directory);
        assertThat(ArchiveIdentity.createArchive(directoryStore))
                .isEqualTo(ArchiveIdentity.createArchive(directoryStore));
        feed.archiveEvents(directoryStore);
        mergeIndex(directoryStore);
        var retention = new Retention(directoryStore);
        Map<String, Duration> retentions = Map.of("default", Duration.ofDays(2));

        assertThat(retention.listExpiredDays(retentions::get, Instant.parse("2027-01-10T23:59:59Z")))
                .isEmpty();
        assertThat(retention.listExpiredDays(retentions::get, Instant.parse("2027-01-11T00:00:00Z")))
                .containsExactly(FIRST_DAY);
        retention.deleteDay(FIRST_DAY);

        assertThat(directoryStore.listKeys("")).noneMatch(key -> key.contains("tenant=default/date=2027-01-08"));
        assertThat(TestFeed.readArchivedEvents(directoryStore))
                .containsExactlyInAnyOrderElementsOf(feed.listEvents().stream()
                        .filter(event -> event.contains("2027-01-09") || event.contains("a/b"))
                        .toList());
        assertThat(retention.readRetainedDates()).isEqualTo(Map.of("default", LocalDate.parse("2027-01-09")));
        assertThat(listProblems(directoryStore)).isEmpty();
        assertThat(createSearch(directoryStore).readJournal("c12-1").isTruncated())
                .isTrue();
    }

    @Test
    void detectsDeletionOrDamageOfAnyObject() {
        mergeIndex(store);
        for (String key : store.listKeys("")) {
            FaultyStore copy = store.copyObjects();
            byte[] content = store.readObject(key).content().clone();
            content[content.length / 2] ^= 1;
            copy.putObject(key, content);
            assertThat(listProblems(copy)).as("after damage of %s", key).isNotEmpty();
            copy.deleteObject(key);
            assertThat(listProblems(copy)).as("after deletion of %s", key).isNotEmpty();
        }
    }

    @Test
    void detectsFileWithOtherEventsAndFileWithNoCommit() {
        String key = store.listKeys(EventFile.ROOT_PREFIX).getFirst();
        byte[] line = (feed.listEvents().getFirst() + "\n").getBytes(UTF_8);
        store.putObject(key, EventFile.compressFrame(line, line.length));
        store.putObject(key + ".copy", line);

        assertThat(listProblems(store))
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("belongs to no commit"),
                        problem -> assertThat(problem).contains("has 1 events, which differ"));
    }

    @Test
    void rebuildsDeletedIndex() {
        store.deletePrefix("index/");
        assertThat(new Verifier(store, null).verifyArchive(true).problems()).isEmpty();
        assertThat(listProblems(store)).isEmpty();
        assertThat(findCallIds(store, NUMBER)).hasSize(2);
    }

    private int countWrites(Consumer<ObjectStore> operation) {
        var count = new AtomicInteger();
        operation.accept(store.copyObjects().withHook(_ -> count.incrementAndGet()));
        assertThat(count).hasValueGreaterThan(10);
        return count.get();
    }

    private void assertErased(ObjectStore target) {
        assertThat(TestFeed.readArchivedEvents(target))
                .hasSameSizeAs(feed.listEvents())
                .noneMatch(event -> event.contains("secret") || event.contains("617"));
        long key = IndexKeys.hashNumber(ComparableNumber.parseNumber(NUMBER));
        Set<EventFile> files = new ArchiveIndex(target).findFiles(LongSet.of(key), _ -> true);
        assertThat(files).extracting(file -> file.day().tenant()).containsExactly("a/b");
        assertThat(listProblems(target)).isEmpty();
    }

    private static void mergeIndex(ObjectStore target) {
        new ArchiveIndex(target).mergePendingRuns(FIRST_DAY, 1);
    }

    private static CallSearch createSearch(ObjectStore target) {
        return new CallSearch(target, null, null, null);
    }

    private static List<String> findCallIds(ObjectStore target, String number) {
        return listIds(createSearch(target).findCalls(number, 100));
    }

    private static List<String> listIds(List<CallSearch.Match> matches) {
        return matches.stream().map(match -> match.fields().callId()).toList();
    }

    private static List<String> listProblems(ObjectStore target) {
        return new Verifier(target, null).verifyArchive(false).problems();
    }
}

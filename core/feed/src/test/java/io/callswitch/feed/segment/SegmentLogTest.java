package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.feed.CallScript;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentLogTest {
    private static final FeedSettings SETTINGS = FeedSettings.createDefault().withSizes(1024, 256, 2048, 2048);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("gateway-1");
    private final SimulatedDisk disk = machine.getDisk();
    private final CallScript script = new CallScript(2);

    @Test
    void readsFromEveryOffsetAfterRestart() {
        script.runRandomActions(simulation.getRandom(), 500);
        appendScript(openLog());

        SegmentLog log = openLog();
        for (int offset = 0; offset < script.getEvents().size(); offset++) {
            EventBatch batch = log.readEvents(offset, Long.MAX_VALUE, 500);
            assertThat(batch.getEvents())
                    .isNotEmpty()
                    .isEqualTo(script.getEvents().subList(offset, (int) batch.getLastOffset()));
        }
        assertThat(listSegmentFiles()).hasSizeGreaterThan(3);
    }

    @Test
    void skipsToTheBlockOfACallsSplitEventJoinAndCorrection() {
        script.runRandomActions(simulation.getRandom(), 100);
        String sourceId = script.createCall(0);
        List<Integer> relatedOffsets = new ArrayList<>();
        Runnable recordAndSeparate = () -> {
            relatedOffsets.add(script.getEvents().size());
            IntStream.range(0, 100).forEach(_ -> script.endCall(script.createCall(1)));
        };
        int splitOffset = script.getEvents().size() + 1;
        String callId = script.splitCall(sourceId).getFirst();
        recordAndSeparate.run();
        script.updateCall(callId);
        recordAndSeparate.run();
        script.joinCalls(script.createCall(1), callId);
        recordAndSeparate.run();
        script.correctBill(callId);
        recordAndSeparate.run();
        appendScript(openLog());
        SegmentLog log = openLog();

        assertThat(new CallEventSearch(log, 0).findUnrelatedOffset(Set.of(callId)))
                .isBetween(splitOffset - 20L, splitOffset - 1L);
        for (int index = 1; index < relatedOffsets.size(); index++) {
            long offset = relatedOffsets.get(index);
            assertThat(new CallEventSearch(log, relatedOffsets.get(index - 1) + 20).findUnrelatedOffset(Set.of(callId)))
                    .isBetween(offset - 20, offset - 1);
        }
        assertThat(new CallEventSearch(log, relatedOffsets.getLast() + 20).findUnrelatedOffset(Set.of(callId)))
                .isEqualTo(log.getLastOffset());
    }

    @Test
    void pagesThroughOneCallAcrossSegmentsAndNamesItsSuccessor() {
        String callId = script.createCall(0);
        for (int sequence = 2; sequence <= 200; sequence++) {
            script.updateCall(callId);
            script.endCall(script.createCall(1));
        }
        String successorId = script.joinCalls(script.createCall(1), callId);
        var queries = new CallEventSearch(appendScript(openLog()), 0);

        for (int afterSequence = 0; afterSequence <= 201; afterSequence++) {
            JournalPage page = queries.readJournal(callId, afterSequence, 7);
            assertThat(page.entries()).hasSize(Math.clamp(200 - afterSequence, 0, 7));
            assertThat(page.hasMore()).isEqualTo(afterSequence < 193);
            assertThat(page.truncated()).isFalse();
            assertThat(page.successors()).isEqualTo(page.hasMore() ? List.of() : List.of(successorId));
            long expectedSequence = afterSequence;
            for (JournalPage.Entry entry : page.entries()) {
                assertThat(entry.event()).isEqualTo(script.getEvents().get((int) entry.offset() - 1));
                assertThat(CallScript.parseEvent(entry.event()).getSequence()).isEqualTo(++expectedSequence);
            }
        }
        assertThatThrownBy(() -> queries.readJournal("c0-zzzz", 0, 7))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("c0-zzzz");
    }

    @Test
    void marksAJournalWhoseRequestedEventsHaveExpired() {
        String callId = script.createCall(0);
        script.updateCall(callId);
        script.updateCall(callId);
        String joinedCallId = script.joinCalls(script.createCall(1), callId);
        script.splitCall(joinedCallId);
        SegmentLog log = appendScript(openLog());

        assertThat(new CallEventSearch(log, 1).readJournal(callId, 0, 1).truncated())
                .isTrue();
        assertThat(new CallEventSearch(log, 1).readJournal(callId, 0, 10).truncated())
                .isTrue();
        assertThat(new CallEventSearch(log, 1).readJournal(callId, 1, 10).truncated())
                .isFalse();
        assertThat(new CallEventSearch(log, 3).readJournal(callId, 2, 10).truncated())
                .as("only the join is retained")
                .isTrue();
        assertThat(new CallEventSearch(log, 3).readJournal(callId, 3, 10).truncated())
                .isFalse();
        assertThat(new CallEventSearch(log, 3).readJournal(joinedCallId, 0, 1).truncated())
                .isFalse();
        assertThat(new CallEventSearch(log, 3).readJournal(joinedCallId, 0, 10).truncated())
                .isFalse();
    }

    @Test
    void reportsNoTruncationOfAPageThatEndsBeforeASplit() {
        String callId = script.createCall(0);
        script.splitCall(callId);

        JournalPage page = new CallEventSearch(appendScript(openLog()), 0).readJournal(callId, 0, 1);

        assertThat(page.hasMore()).isTrue();
        assertThat(page.truncated()).isFalse();
    }

    @Test
    void limitsAJournalPageByBytes() {
        Event.Builder event = Event.newBuilder()
                .setCallId("c0-1")
                .setType(EventType.LEG_HELD)
                .setQueue("q".repeat(JournalPage.MAX_BYTES / 4));
        SegmentLog log = openLog();
        log.appendEvents(List.of(new EventBatch(
                1,
                IntStream.rangeClosed(1, 6)
                        .mapToObj(
                                sequence -> event.setSequence(sequence).build().toByteString())
                        .toList())));

        JournalPage page = new CallEventSearch(log, 0).readJournal("c0-1", 0, 1000);

        assertThat(page.entries()).hasSize(4);
        assertThat(page.hasMore()).isTrue();
    }

    @Test
    void findsMatchingOffsetsInStepsAndStopsAfterTheRequestedSequence() {
        String callId = script.createCall(0);
        for (int sequence = 2; sequence <= 2000; sequence++) {
            script.updateCall(callId);
        }
        SegmentLog log = appendScript(openLog());
        var search = new OffsetSearch(
                Tenants.DEFAULT,
                Map.of(callId, 1000L),
                100,
                event -> CallScript.parseEvent(event).getSequence() % 100 == 0,
                9);

        int stepCount = 0;
        Optional<LongList> offsets = Optional.empty();
        for (; offsets.isEmpty(); stepCount++) {
            offsets = search.runStep(log);
        }

        assertThat(offsets.get().toLongArray()).containsExactly(200, 300, 400, 500, 600, 700, 800, 900, 1000);
        assertThat(stepCount).isBetween(2, listSegmentFiles().size() / 2 + 1);
    }

    @Test
    void acceptsASequenceWhoseEventExpiresBetweenTheStepsOfASearch() {
        String callId = script.createCall(0);
        for (int sequence = 2; sequence <= 1000; sequence++) {
            script.updateCall(callId);
        }
        SegmentLog log = appendScript(openLog());
        var search = new OffsetSearch(Tenants.DEFAULT, Map.of(callId, 1000L), 0, _ -> true, 1000);
        assertThat(search.runStep(log)).isEmpty();

        log.abandonThrough(log.getLastOffset() + 1);

        assertThat(search.runStep(log)).isPresent();
    }

    @Test
    void findsEveryCallInASealedIndexOfManyPages() {
        for (int count = 0; count < 3000; count++) {
            script.createCall(0);
        }
        SegmentLog log = appendScript(
                new SegmentLog(disk, SETTINGS.withSizes(1 << 20, 256, 2048, 2048), /* servesSnapshots= */ true));
        log.removeThrough(1);

        assertThat(listSegmentFiles()).hasSize(2);
        for (String callId : script.getLiveCallIds()) {
            assertThat(new CallEventSearch(log, 0).readJournal(callId, 0, 10).entries())
                    .hasSize(1);
        }
    }

    @Test
    void followsEachAncestorThroughLongChurnAt48BytesPerEdge() {
        var conferenceIds = new ArrayList<>(List.of(script.createCall(0)));
        var partyIds = new ArrayList<String>();
        var departedIds = new ArrayList<String>();
        for (int move = 0; move < 300; move++) {
            partyIds.add(script.createCall(1));
            List<String> targets = script.splitCall(script.joinCalls(conferenceIds.getLast(), partyIds.getLast()));
            departedIds.add(targets.get(move % 2));
            conferenceIds.add(targets.get(1 - move % 2));
            if (move != 100) {
                script.endCall(departedIds.getLast());
            }
        }
        expireEvents(appendScript(openLog()), script.getEvents().size());
        SegmentLog log = openLog();

        for (int move = 0; move < 300; move++) {
            var filter = Filter.newBuilder()
                    .addCallIds(conferenceIds.get(move))
                    .addInteractionIds(script.getInteractionId(partyIds.get(move)))
                    .build();
            Descendants descendants =
                    log.findDescendants(filter, script.getEvents().size());
            var expectedIds = new ArrayList<>(List.of(conferenceIds.getLast()));
            if (move <= 100) {
                expectedIds.add(departedIds.get(100));
            }
            assertThat(descendants.ofInteractionIds()).hasSameElementsAs(expectedIds);
            expectedIds.add(conferenceIds.get(move));
            assertThat(descendants.ofCallIds()).hasSameElementsAs(expectedIds);
        }
        assertThat(readFirstCheckpoint(log).getLineage().getSerializedSize()).isLessThan(600 * 48 + 100);
    }

    @Test
    void keepsLineageOfLiveCallsPastRetentionAndForgetsItAfterTheyEnd() {
        String ancestorId = script.createCall(0);
        List<String> targets = script.splitCall(script.joinCalls(script.createCall(1), ancestorId));
        script.endCall(targets.getFirst());
        var filter = Filter.newBuilder()
                .addCallIds(ancestorId)
                .addInteractionIds(script.getInteractionId(ancestorId))
                .build();
        expireEvents(appendScript(openLog()), script.getEvents().size());

        Descendants descendants =
                openLog().findDescendants(filter, script.getEvents().size());
        assertThat(descendants.ofCallIds()).contains(targets.getLast());
        assertThat(descendants.ofInteractionIds()).contains(targets.getLast());
        assertLiveCalls(openLog());
        assertThatThrownBy(() -> openLog().readEvents(0, 1, 100)).hasMessageContaining("retention floor");

        script.endCall(targets.getLast());
        expireEvents(appendScript(openLog()), script.getEvents().size());
        assertThat(readFirstCheckpoint(openLog()).getLineage().getSerializedSize())
                .isZero();
    }

    @Test
    void keepsSyncedEventsWhenPowerFailsAtAnyOperationAndAgainInRecovery() {
        script.runRandomActions(simulation.getRandom(), 150);
        int eventCount = script.getEvents().size();
        var syncedOffset = new AtomicLong();
        for (int operationCount = 0; syncedOffset.get() < eventCount; operationCount++) {
            disk.wipe();
            syncedOffset.set(0);
            runUntilPowerLoss(operationCount, () -> {
                SegmentLog log = openLog();
                for (int end = 20; end < eventCount + 20; end += 20) {
                    log.appendEvents(List.of(
                            new EventBatch(1, script.getEvents().subList(0, Math.min(end, eventCount)))));
                    log.syncIfReached(log.getLastOffset());
                    syncedOffset.set(log.getLastOffset());
                    expireEvents(log, end / 3);
                }
            });
            runUntilPowerLoss(operationCount % 12, () -> openLog().getLastOffset());

            SegmentLog log = openLog();
            assertThat(log.getLastOffset()).isGreaterThanOrEqualTo(syncedOffset.get());
            assertThat(log.getFirstOffset()).isLessThanOrEqualTo((syncedOffset.get() + 20) / 3 + 1);
            assertThat(readFirstCheckpoint(log).getFirstOffset()).isEqualTo(log.getFirstOffset());
            assertHoldsScript(appendScript(log));
        }
    }

    @Test
    void neverReturnsDamagedEventsAndKeepsLaterSegments() {
        script.runRandomActions(simulation.getRandom(), 150);
        appendScript(openLog()).syncIfReached(script.getEvents().size());
        SimulatedDisk.Backup backup = disk.createBackup();
        int cutCount = 0;
        List<String> paths = listSegmentFiles();
        List<Long> eventCounts = openLog().getSegmentsAfter(0).stream()
                .map(segment -> segment.getLastOffset() - segment.getFirstOffset() + 1)
                .toList();
        for (String path : paths) {
            for (long position = 0; position < disk.findDataEnd(path); position += 37) {
                disk.flipBit(path, position, (int) (position % 8));
                SegmentLog log = openLog();
                try {
                    readAllEvents(log);
                    replayAll(log, new Projection());
                } catch (CorruptSegmentException damage) {
                    log.cutAtDamage(damage);
                }
                int copiedCount = 0;
                for (; log.getLastOffset() < script.getEvents().size(); copiedCount++) {
                    log.appendEvents(List.of(new EventBatch(
                            log.getLastOffset() + 1, List.of(script.getEvents().get((int) log.getLastOffset())))));
                }
                if (copiedCount > 0) {
                    cutCount++;
                    assertThat(disk.listDirectory("events/quarantine")).isNotEmpty();
                }
                assertThat(copiedCount)
                        .isLessThanOrEqualTo(
                                eventCounts.get(paths.indexOf(path)).intValue());
                assertThat(log.getFirstOffset()).isEqualTo(1);
                assertHoldsScript(log);
                disk.restoreBackup(backup);
            }
        }
        assertThat(cutCount).isGreaterThan(100);
    }

    @Test
    void computesTheSameLiveCallsFromACheckpointAsByFollowingTheLog() {
        SegmentLog log = openLog();
        var follower = new Projection();
        Replay.Position position = null;
        for (int iteration = 0; iteration < 40; iteration++) {
            script.runRandomActions(simulation.getRandom(), 100);
            Replay replay = appendScript(log).getPlanner().planReplay(position, log.getLastOffset());
            assertThat(follower.runReplay(replay, Integer.MAX_VALUE)).isEmpty();
            position = replay.getEnd();
            expireEvents(log, 0);

            var loaded = new Projection();
            assertThat(replayAll(log, loaded)).isTrue();
            assertThat(findAllCalls(loaded)).isEqualTo(findAllCalls(follower));
            assertLiveCalls(loaded);
        }
        assertThat(listCheckpointFiles()).isNotEmpty();
    }

    @Test
    void listsTheCallsOldestFirstAfterItsPartitionsWereReplayedSeparately() {
        script.runRandomActions(simulation.getRandom(), 1000);
        SegmentLog log = appendScript(openLog());
        expireEvents(log, 0);
        script.runRandomActions(simulation.getRandom(), 300);
        Replay replay = appendScript(log).getPlanner().planReplay(null, log.getLastOffset());
        var projection = new Projection();

        assertThat(projection.runReplay(replay, 1)).isEmpty();
        do {
            List<ReplayChunk> chunks = List.of(projection.readChunk(replay, 0, 3), projection.readChunk(replay, 1, 3));
            for (int partition = Projection.PARTITION_COUNT - 1; partition >= 0; partition--) {
                projection.applyChunks(chunks, partition);
            }
            assertThat(projection.finishStep(replay, chunks)).isEmpty();
        } while (projection.isReplaying());

        var expected = new LiveCalls();
        script.getEvents().stream().map(CallScript::parseEvent).forEach(expected::applyEvent);
        assertThat(findAllCalls(projection)).isEqualTo(expected.copyCalls());
        assertThat(listCheckpointFiles()).isNotEmpty();
    }

    @Test
    void finishesADeletionOfSeveralSegmentsThatAPowerLossInterrupted() {
        script.runRandomActions(simulation.getRandom(), 500);
        appendScript(openLog()).syncIfReached(script.getEvents().size());
        SimulatedDisk.Backup backup = disk.createBackup();
        Set<Long> firstOffsets = new HashSet<>();
        for (int operationCount = 0; operationCount < 100; operationCount++) {
            runUntilPowerLoss(
                    operationCount,
                    () -> expireEvents(openLog(), script.getEvents().size()));
            SegmentLog log = openLog();
            firstOffsets.add(readFirstCheckpoint(log).getFirstOffset());
            assertHoldsScript(log);
            disk.restoreBackup(backup);
        }
        assertThat(firstOffsets)
                .containsExactlyInAnyOrder(1L, script.getEvents().size() + 1L);
    }

    @Test
    void keepsTheSegmentsAfterALostOldestOne() {
        IntStream.range(0, 300).forEach(_ -> script.createCall(0));
        SegmentLog log = appendScript(openLog());
        long floorOffset = script.getEvents().size();
        expireEvents(log, floorOffset);
        appendUntilCheckpointDue(log);
        expireEvents(log, floorOffset);
        log.syncIfReached(script.getEvents().size());
        disk.delete(listSegmentFiles().getFirst());
        List<String> intactFiles = listSegmentFiles();

        assertThat(openLog().getLastOffset()).isEqualTo(script.getEvents().size());

        assertThat(listSegmentFiles()).isEqualTo(intactFiles);
    }

    @Test
    void boundsTheSegmentsThatAReplayOpensAfterALargeCheckpoint() {
        IntStream.range(0, 3000).forEach(_ -> script.createCall(0));
        SegmentLog log = appendScript(openLog());
        expireEvents(log, 0);
        appendUntilCheckpointDue(log);

        Replay replay = log.getPlanner().planReplay(null, log.getPlanner().findDueOffset());

        assertThat(replay.parts)
                .hasSizeBetween(ReplayPlanner.MAX_DISTANCE_SEGMENTS / 4, ReplayPlanner.MAX_DISTANCE_SEGMENTS);
    }

    @Test
    void keepsReplayWithinDescriptorReserveIfCheckpointIsOverdue() {
        int reservedDescriptorCount = 512;
        var counter = new OpenFileCounter();
        var log = new SegmentLog(counter.wrapDisk(disk), SETTINGS, /* servesSnapshots= */ true);
        while (listSegmentFiles().size() <= reservedDescriptorCount + 1) {
            for (int index = 0; index < 500; index++) {
                script.endCall(script.createCall(0));
            }
            appendScript(log);
        }
        assertThat(counter.getMaxOpenCount()).isLessThan(10);

        assertLiveCalls(log);

        assertThat(counter.getMaxOpenCount())
                .as("open files of the replay")
                .isLessThanOrEqualTo(reservedDescriptorCount);
    }

    @Test
    void opensFewSegmentsForTheJournalOfAnOldCall() {
        var counter = new OpenFileCounter();
        var log = new SegmentLog(counter.wrapDisk(disk), SETTINGS, /* servesSnapshots= */ true);
        String callId = script.createCall(0);
        script.endCall(callId);
        while (listSegmentFiles().size() < 200) {
            for (int index = 0; index < 500; index++) {
                script.endCall(script.createCall(0));
            }
            appendScript(log);
        }
        int previousOpenCount = counter.getTotalOpenCount();

        assertThat(new CallEventSearch(log, 0).readJournal(callId, 0, 10).entries())
                .hasSize(2);
        assertThat(counter.getTotalOpenCount() - previousOpenCount).isLessThan(15);
    }

    @Test
    void skipsACheckpointThatTheLastReplayHasPassed() {
        SegmentLog log = openLog();
        appendUntilCheckpointDue(log);
        script.runRandomActions(simulation.getRandom(), 1);
        assertLiveCalls(appendScript(log));
        long replayedOffset = log.getLastOffset();
        assertThat(log.getPlanner().findDueOffset()).isZero();

        appendUntilCheckpointDue(log);

        assertThat(log.getPlanner().findDueOffset()).isGreaterThan(replayedOffset);
    }

    @Test
    void computesADamagedLaterCheckpointAgain() {
        script.runRandomActions(simulation.getRandom(), 1000);
        SegmentLog log = appendScript(openLog());
        expireEvents(log, 0);
        List<String> paths = listCheckpointFiles();
        paths.forEach(path -> disk.flipBit(path, 20, 1));

        paths.forEach(_ -> assertThat(replayAll(log, new Projection())).isFalse());
        assertThat(listCheckpointFiles()).isEmpty();
        expireEvents(log, 0);

        assertThat(listCheckpointFiles()).isNotEmpty().isEqualTo(paths);
        assertHoldsScript(log);
    }

    @Test
    void reportsAGapUntilADamagedOldestCheckpointIsCopied() {
        script.runRandomActions(simulation.getRandom(), 300);
        SegmentLog log = appendScript(openLog());
        expireEvents(log, 400);
        Checkpoint intact = readFirstCheckpoint(log);
        disk.flipBit(listCheckpointFiles().getFirst(), 20, 1);

        assertThat(replayAll(log, new Projection())).isFalse();
        assertThat(log.getLastOffset()).isZero();

        log.installCheckpoint(intact);
        assertHoldsScript(appendScript(log));
    }

    /** Sets the floor, and writes every checkpoint that is due. */
    private void expireEvents(SegmentLog log, long floorOffset) {
        log.removeThrough(floorOffset);
        ReplayPlanner planner = log.getPlanner();
        while (planner.findDueOffset() > 0) {
            var projection = new Projection();
            Replay replay = planner.planReplay(null, planner.findDueOffset());
            assertThat(projection.runReplay(replay, Integer.MAX_VALUE)).isEmpty();
            projection.writeCheckpoint(disk);
            planner.installCheckpoint(replay);
        }
    }

    /** Returns false if the replay met damage, which the log has then handled. */
    private static boolean replayAll(SegmentLog log, Projection projection) {
        Replay.Position position = null;
        do {
            Replay replay = log.getPlanner().planReplay(position, log.getLastOffset());
            if (replay.getEnd().offset() != log.getLastOffset()) {
                assertThat(replay.parts)
                        .as("segments of a partial replay")
                        .hasSize(2 * ReplayPlanner.MAX_DISTANCE_SEGMENTS);
            }
            Optional<Projection.Damage> damage = projection.runReplay(replay, Integer.MAX_VALUE);
            if (damage.isPresent()) {
                log.getPlanner().handleDamage(replay, damage.get());
                return false;
            }
            position = replay.getEnd();
        } while (position.offset() < log.getLastOffset());
        return true;
    }

    private static List<LiveCall> findAllCalls(Projection projection) {
        return projection
                .findLiveCalls(Filter.getDefaultInstance(), new Descendants(Set.of(), Set.of()))
                .calls();
    }

    private List<String> listCheckpointFiles() {
        return disk.listFiles().stream().filter(path -> path.endsWith(".calls")).toList();
    }

    private void runUntilPowerLoss(int operationCount, Runnable work) {
        disk.losePowerAfterOperations(operationCount);
        boolean completed = machine.tryStart(_ -> {
                    work.run();
                    return true;
                })
                .isPresent();
        disk.cancelPowerLoss();
        if (completed) {
            machine.losePower();
        }
    }

    private SegmentLog openLog() {
        return new SegmentLog(disk, SETTINGS, /* servesSnapshots= */ true);
    }

    private SegmentLog appendScript(SegmentLog log) {
        log.appendEvents(List.of(new EventBatch(1, script.getEvents())));
        return log;
    }

    private void appendUntilCheckpointDue(SegmentLog log) {
        while (log.getPlanner().findDueOffset() == 0) {
            script.runRandomActions(simulation.getRandom(), 1);
            appendScript(log);
        }
    }

    private List<String> listSegmentFiles() {
        return disk.listFiles().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
    }

    private void assertHoldsScript(SegmentLog log) {
        assertThat(readAllEvents(log))
                .isEqualTo(script.getEvents()
                        .subList(
                                (int) log.getFirstOffset() - 1,
                                script.getEvents().size()));
        assertLiveCalls(log);
    }

    private void assertLiveCalls(SegmentLog log) {
        var projection = new Projection();
        assertThat(replayAll(log, projection)).isTrue();
        assertLiveCalls(projection);
    }

    private void assertLiveCalls(Projection projection) {
        assertThat(findAllCalls(projection))
                .map(call -> call.decodeState().getCallId())
                .containsExactlyInAnyOrderElementsOf(script.getLiveCallIds());
    }

    private static List<ByteString> readAllEvents(SegmentLog log) {
        return log.getLastOffset() < log.getFirstOffset()
                ? List.of()
                : log.readEvents(log.getFirstOffset() - 1, Long.MAX_VALUE, Integer.MAX_VALUE)
                        .getEvents();
    }

    private static Checkpoint readFirstCheckpoint(SegmentLog log) {
        return log.getPlanner().readCheckpoint(log.getFirstOffset());
    }
}

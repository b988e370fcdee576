package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.WireFormat;
import io.callswitch.calls.Calls;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.query.Lease;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.history.CallHistory;
import io.callswitch.history.CallPage;
import io.callswitch.history.CallPosition;
import io.callswitch.history.CallQuery;
import io.callswitch.history.CallSummary;
import io.callswitch.history.SearchField;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.runtime.DiskFile;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.SimulatedMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares searches with a scan of the decoded events. A run of the index has 128 postings here. */
class CallHistoryTest {
    private static final String GATEWAY_ID = "gateway-4";

    /** A call of which only such events are retained is not found. */
    private static final Set<EventType> UNINDEXED_TYPES =
            Set.of(EventType.LEG_RINGING, EventType.DTMF_SENT, EventType.SPEECH_TRANSCRIBED);

    /** Release 0.1.0 stored numbers as they were written. */
    private static final Map<String, String> NUMBERS_BY_SPELLING = new TreeMap<>(Map.of(
            "+14155550100", "14155550100",
            "+1 (415) 555-0100", "14155550100",
            "1.415.555.0100", "14155550100",
            "+44 (0)20 7946 0958", "442079460958",
            "\u202a+44 (0)20\u00a07946 0958\u202c\t", "442079460958",
            "[1] 415,555_0100", "14155550100",
            "＋１４１５５５５０１００", "14155550100",
            "+442079460958", "442079460958",
            "sip:a.b@example.com", "sip:a.b@example.com",
            "sip:ab@example.com", "sip:ab@example.com"));

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final RandomGenerator random = cluster.simulation.getRandom();

    private static final class ExpectedCall {
        final Set<Map.Entry<SearchField, String>> values = new HashSet<>();
        final Set<String> legIds = new TreeSet<>();
        CallState.Status status = CallState.Status.ACTIVE;
        long startMicros;
    }

    @Test
    void findsWhatAScanFindsAlthoughOwnersClocksDiffer() {
        cluster.simulation.getMachine("switch-2").jumpWallClock(-SECOND / 5);
        runCalls(150);

        verifySearches();
        List<Event> events = cluster.readFeed(GATEWAY_ID);
        for (int count = 0; count < 50; count++) {
            long timeMicros = selectElement(events).getTimeMicros() - random.nextInt(2);
            long earlierCount = events.stream()
                    .takeWhile(event -> event.getTimeMicros() <= timeMicros)
                    .count();
            assertThat(getValue(findOffset(timeMicros))).isEqualTo(getFeed().getFloorOffset() + earlierCount);
        }
        assertThat(getValue(findOffset(0))).isEqualTo(getFeed().getFloorOffset());
        assertThat(getValue(findOffset(Long.MAX_VALUE))).isEqualTo(getFeed().getEndOffset());
    }

    @Test
    void reportsThePartiesAndTheHangupThatEndedACall() {
        CommandResult call = getValue(cluster.sendCommand(
                "", traffic.createOriginate().setQueue("sales").build()));
        sendCommand(call, traffic.createCommand(Command.Type.DIAL).setTo("201").setAgentId("a1"));
        cluster.simulation.runFor(5 * SECOND);
        CallSummary live = findCalls(Map.of(SearchField.AGENT_ID, "a1")).getFirst();
        sendCommand(
                call,
                traffic.createCommand(Command.Type.HANGUP)
                        .setLegId(call.getLegId())
                        .setCause(31));
        cluster.simulation.runFor(SECOND);
        CallSummary ended = findCalls(Map.of(SearchField.NUMBER, "2-0-1")).getFirst();

        assertThat(live.getEnd().status()).isEqualTo(CallState.Status.ACTIVE);
        assertThat(live.getParties())
                .hasSize(2)
                .allMatch(party -> party.bill().getLeg().getAnsweredAtMicros() > 0);
        assertThat(ended.getAgentIds()).containsExactly("a1");
        assertThat(ended.getQueues()).containsExactly("sales");
        assertThat(ended.getEnd().status()).isEqualTo(CallState.Status.ENDED);
        assertThat(ended.getEnd().bill().getCause()).isEqualTo(31);
        assertThat(ended.getEnd().bill().getHungUpBy()).isEqualTo(Bill.Initiator.APPLICATION);
        assertThat(ended.getParties())
                .extracting(CallSummary.Party::endReason)
                .containsExactly(Event.Reason.HANGUP, Event.Reason.PEER_HANGUP);
    }

    @Test
    void listsTheAgentOfATransferOnlyInTheCallThatItCreates() {
        CommandResult call = getValue(cluster.sendCommand(
                "", traffic.createOriginate().setAgentId("a1").build()));
        cluster.simulation.runFor(SECOND);
        transferCall(call, "a2");
        cluster.simulation.runFor(SECOND);

        assertThat(findCalls(Map.of(SearchField.AGENT_ID, "a1")))
                .extracting(CallSummary::getAgentIds)
                .containsExactly(List.of("a1", "a2"), List.of("a1"));
        assertThat(findCalls(Map.of(SearchField.AGENT_ID, "a2"))).hasSize(1);
    }

    @Test
    void findsEveryCallAfterPowerLossesAndOnARebuiltGateway() {
        for (int count = 0; count < 8; count++) {
            runCalls(10);
            traffic.runActions(random.nextInt(100));
            getMachine().losePower();
            traffic.runActions(50);
            cluster.startNode(GATEWAY_ID);
            cluster.waitUntilServing();
        }
        verifySearches();

        cluster.loseDisks(List.of(GATEWAY_ID));
        cluster.waitUntilServing();
        verifySearches();
    }

    @Test
    void keepsItsFilesThroughARestart() {
        runCalls(40);
        List<String> fileNames = listIndexFiles();

        restartGateway();

        assertThat(listIndexFiles()).hasSizeGreaterThan(4).containsAll(fileNames);
    }

    @ParameterizedTest
    @ValueSource(strings = {".postings", ".summary", "checkpoint"})
    void rebuildsACorruptIndex(String fileSuffix) {
        runCalls(40);
        String fileName = listIndexFiles().stream()
                .filter(name -> name.endsWith(fileSuffix))
                .findFirst()
                .orElseThrow();
        getMachine().getDisk().flipBit("history/" + fileName, 20, 0);
        restartGateway();

        if (fileSuffix.equals(".postings")) {
            assertThat(getErrorCode(findPage(new CallQuery(Map.of(), 0, Long.MAX_VALUE, CallQuery.FIRST_PAGE, 1000))))
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
        verifySearches();
    }

    @Test
    void findsOnlyRetainedEventsAndRefusesAnExpiredTime() {
        runCalls(40);
        assertCoverage(0, 0, true);
        long expiredMicros = cluster.readFeed(GATEWAY_ID).getLast().getTimeMicros() - 1;
        List<String> expiredFiles = listIndexFiles().stream()
                .filter(name -> name.endsWith(".postings"))
                .toList();
        var retention = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, 60 * SECOND);
        cluster.<Long>waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().changeSettings(retention, callback));
        cluster.simulation.runFor(70 * SECOND);
        long idleMicros = getMachine().getWallMicros() - 30 * SECOND;
        runCalls(40);

        assertThat(findCalls(Map.of())).anyMatch(CallSummary::isTruncated);
        assertThat(listIndexFiles()).doesNotContainAnyElementsOf(expiredFiles);
        assertThat(getErrorCode(findOffset(expiredMicros))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(getValue(findOffset(idleMicros))).isEqualTo(getFeed().getFloorOffset());
        long retainedFromMicros = getValue(findPage(createUnfilteredQuery(1))).retainedFromMicros();
        assertThat(retainedFromMicros).isBetween(expiredMicros + 2, idleMicros);
        assertCoverage(CallQuery.NO_FROM_TIME, retainedFromMicros, false);
        assertCoverage(retainedFromMicros - 1, retainedFromMicros, false);
        assertCoverage(retainedFromMicros, retainedFromMicros, true);
        verifySearches();
        cluster.loseDisks(List.of(GATEWAY_ID));
        cluster.waitUntilServing();
        verifySearches();
        assertCoverage(retainedFromMicros - 1, retainedFromMicros, false);
    }

    @Test
    void findsANumberInItsOtherForms() {
        for (String from : List.of("+16175550123", "sip:+16175550123@carrier", "+16185550123")) {
            getValue(cluster.sendCommand(
                    "", traffic.createOriginate().setFrom(from).build()));
        }
        cluster.simulation.runFor(SECOND);

        assertThat(findCalls(Map.of(SearchField.NUMBER, "(617) 555-0123")))
                .extracting(call -> call.getStart().from())
                .containsExactlyInAnyOrder("+16175550123", "sip:+16175550123@carrier");
        assertThat(cluster.readLiveCalls(GATEWAY_ID).stream().filter(new CallSearch("001 617 555 0123")::matchesCall))
                .hasSize(2);
    }

    private void assertCoverage(long fromMicros, long expectedRetainedFromMicros, boolean expectedCovered) {
        CallPage page = getValue(findPage(new CallQuery(
                Map.of(SearchField.NUMBER, "never"), fromMicros, CallQuery.NO_TO_TIME, CallQuery.FIRST_PAGE, 1)));
        assertThat(page).isEqualTo(new CallPage(List.of(), null, expectedRetainedFromMicros, expectedCovered));
    }

    @Test
    void followsTheNewOrderOfEventsAfterARecovery() {
        runCalls(10);
        cluster.simulation.getMachine("gateway-1").crash();
        runCalls(40);
        getMachine().crash();
        cluster.loseDisks(List.of("gateway-2", "gateway-3"));
        cluster.startNode("gateway-1");
        cluster.recoverGroups();
        cluster.startNode(GATEWAY_ID);
        cluster.waitUntilServing();

        verifySearches();
    }

    @Test
    void rebuildsTheIndexAfterItsDirectoryIsDeleted() {
        runCalls(40);
        listIndexFiles().forEach(name -> getMachine().getDisk().delete("history/" + name));
        getMachine().getDisk().delete("history");

        assertThat(getErrorCode(findPage(createUnfilteredQuery(1000)))).isEqualTo(ErrorCode.UNAVAILABLE);
        verifySearches();
    }

    @Test
    void reportsNoEndedCallAsActiveWhileItsEventsExpire() {
        List<CommandResult> calls =
                Stream.generate(this::createManualCall).limit(8).toList();
        for (int index = 0; index < 400; index++) {
            for (CommandResult call : calls) {
                sendCommand(call, traffic.createCommand(Command.Type.ENQUEUE).setQueue("q" + index % 2));
            }
        }
        calls.forEach(call -> sendCommand(call, traffic.createCommand(Command.Type.HANGUP)));
        cluster.simulation.runFor(70 * SECOND);
        long endOffset = getFeed().getEndOffset();
        var retention = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, 60 * SECOND);
        List<Result<Lease<CallPage>>> results = new ArrayList<>();

        // The stall holds the search after its first reads, until the events that it has yet to read have expired.
        getHistory().findCalls("test", createUnfilteredQuery(100), results::add);
        cluster.simulation.runUntil(() -> getSearchBufferBytes() > 0, SECOND);
        cluster.simulation.runUntil(() -> getSearchBufferBytes() == 0, SECOND);
        cluster.getEntryNode().getController().getAdmin().changeSettings(retention, _ -> {});
        getMachine().getDisk().setStalled(true);
        cluster.simulation.runUntil(() -> getFeed().getFloorOffset() == endOffset, 10 * SECOND);
        assertThat(results).isEmpty();
        getMachine().getDisk().setStalled(false);
        cluster.simulation.runUntil(() -> !results.isEmpty(), 10 * SECOND);

        assertThat(getValue(results.getFirst()).value().calls())
                .noneMatch(call -> call.getEnd().status() == CallState.Status.ACTIVE);
    }

    @Test
    void boundsTheBytesOfEventsThatASearchHolds() {
        CommandResult call = createManualCall();
        for (int index = 0; index < 10; index++) {
            sendCommand(call, traffic.createCommand(Command.Type.PLAY).setText("a".repeat(9000)));
        }
        for (int index = 0; index < 200; index++) {
            sendCommand(call, traffic.createCommand(Command.Type.ENQUEUE).setQueue("q" + index));
        }
        cluster.simulation.runFor(SECOND);
        List<Result<Lease<CallPage>>> results = new ArrayList<>();
        var bufferBytes = new LongSummaryStatistics();

        getHistory().findCalls("test", createUnfilteredQuery(1), results::add);
        cluster.simulation.runUntil(
                () -> {
                    bufferBytes.accept(getSearchBufferBytes());
                    return !results.isEmpty();
                },
                10 * SECOND);

        assertThat(bufferBytes.getMax()).isBetween(1L << 20, 8L << 20);
        assertThat(getSearchBufferBytes()).isZero();
        assertThat(getValue(results.getFirst()).value().calls().getFirst().getQueues())
                .hasSize(200);
    }

    @Test
    void listsTheCallsOfAFeedOutageNewestFirst() {
        cluster.gatewayIds.forEach(id -> cluster.simulation.getMachine(id).crash());
        for (int index = 0; index < 20; index++) {
            createManualCall();
            cluster.simulation.runFor(SECOND / 2);
        }
        cluster.gatewayIds.forEach(cluster::startNode);
        cluster.waitUntilServing();

        assertThat(findCalls(Map.of()).stream()
                        .map(call -> call.getStart().timeMicros())
                        .toList())
                .hasSize(20)
                .as("start times")
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(cluster.readLiveCalls(GATEWAY_ID).reversed())
                .map(CallState::getCallId)
                .isEqualTo(findCallIds(Map.of()));
    }

    @Test
    void findsALiveCallWhoseEventsHaveExpired() {
        CommandResult call = createManualCall();
        var retention = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, 60 * SECOND);
        cluster.<Long>waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().changeSettings(retention, callback));
        cluster.simulation.runFor(70 * SECOND);
        assertThat(cluster.readLiveCalls(GATEWAY_ID)).hasSize(1);

        assertThat(findCalls(Map.of()).stream().map(CallSummary::getCallId).toList())
                .as("live calls")
                .containsExactly(call.getCallId());
    }

    @Test
    void findsExpiredLiveCallsByValueAfterARebuildAndUntilTheyEnd() {
        List<CommandResult> calls =
                Stream.generate(this::createManualCall).limit(80).toList();
        CommandResult queued = calls.getFirst();
        sendCommand(queued, traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales"));
        cluster.simulation.runFor(SECOND);
        expireEventsThrough(getFeed().getEndOffset());

        for (Runnable fault :
                List.<Runnable>of(() -> {}, this::restartGateway, () -> cluster.loseDisks(List.of(GATEWAY_ID)))) {
            fault.run();
            cluster.waitUntilServing();
            assertThat(findCallIds(Map.of(SearchField.QUEUE, "sales"))).containsExactly(queued.getCallId());
            assertThat(findCallIds(Map.of()))
                    .containsExactlyInAnyOrderElementsOf(
                            calls.stream().map(CommandResult::getCallId).toList());
            assertThat(findCalls(Map.of()))
                    .allMatch(call -> call.isTruncated() && call.getParties().size() == 1);
        }
        sendCommand(queued, traffic.createCommand(Command.Type.HANGUP));
        cluster.simulation.runFor(SECOND);

        assertThat(findCalls(Map.of()))
                .filteredOn(call -> call.getCallId().equals(queued.getCallId()))
                .map(call -> call.getEnd().status())
                .containsExactly(CallState.Status.ENDED);
    }

    @Test
    void repeatsNoCallWhoseStartExpiresBetweenPages() {
        runCalls(40);
        CallPage firstPage = getValue(findPage(createUnfilteredQuery(20)));
        List<String> firstIds =
                firstPage.calls().stream().map(CallSummary::getCallId).toList();
        expireEventsThrough(getFeed().getEndOffset());

        List<String> allIds = findCallIds(Map.of());
        assertThat(allIds).containsAnyElementsOf(firstIds);
        assertThat(findCallsAfter(Objects.requireNonNull(firstPage.nextCursor()).formatCursor()))
                .map(CallSummary::getCallId)
                .isNotEmpty()
                .isEqualTo(allIds.stream().filter(id -> !firstIds.contains(id)).toList());
    }

    @Test
    void omitsNoExpiredLiveCallThatGetsAnEventBetweenPages() {
        for (int index = 0; index < 12; index++) {
            createManualCall();
        }
        cluster.simulation.runFor(SECOND);
        expireEventsThrough(getFeed().getEndOffset());
        cluster.loseDisks(List.of(GATEWAY_ID));
        cluster.waitUntilServing();
        List<String> remainingIds = findCallIds(Map.of()).subList(6, 12);
        CallPage firstPage = getValue(findPage(createUnfilteredQuery(6)));
        String cursor = Objects.requireNonNull(firstPage.nextCursor()).formatCursor();
        assertThat(findCallsAfter(cursor)).map(CallSummary::getCallId).isEqualTo(remainingIds);

        cluster.sendCommand(
                remainingIds.getLast(),
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build());
        cluster.simulation.runFor(SECOND);

        assertThat(findCallsAfter(cursor).stream().map(CallSummary::getCallId).toList())
                .as("calls after the first page")
                .containsExactlyInAnyOrderElementsOf(remainingIds);
    }

    @Test
    void findsALiveCallByAnExpiredNumberAfterItsNextEvent() {
        String callId = getValue(cluster.sendCommand(
                        "",
                        traffic.createOriginate()
                                .setTrunk(Trunks.MANUAL)
                                .setTo("+16175550123")
                                .build()))
                .getCallId();
        cluster.simulation.runFor(SECOND);
        expireEventsThrough(getFeed().getEndOffset());
        cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build());
        cluster.simulation.runFor(SECOND);

        assertThat(findCallIds(Map.of(SearchField.NUMBER, "+16175550123", SearchField.QUEUE, "sales")))
                .containsExactly(callId);
    }

    @Test
    void refusesNoSearchBecauseOfEventsAfterItsRequest() {
        runCalls(40);
        List<Result<Lease<CallPage>>> results = new ArrayList<>();

        // Only four searches run at a time, so events arrive between the others' wait for the index and their start.
        for (int index = 0; index < 100; index++) {
            getHistory().findCalls("application-" + index, createUnfilteredQuery(20), results::add);
        }
        traffic.runActions(200);
        cluster.simulation.runUntil(() -> results.size() == 100, 10 * SECOND);

        assertThat(results)
                .hasSize(100)
                .filteredOn(Result.Failure.class::isInstance)
                .isEmpty();
    }

    private List<CallSummary> findCallsAfter(String cursor) {
        return findCalls(
                Map.of(),
                CallQuery.NO_FROM_TIME,
                CallQuery.NO_TO_TIME,
                CallPosition.parseCursor(cursor).orElseThrow());
    }

    private List<String> findCallIds(Map<SearchField, String> values) {
        return findCalls(values).stream().map(CallSummary::getCallId).toList();
    }

    private CommandResult createManualCall() {
        return getValue(cluster.sendCommand(
                "", traffic.createOriginate().setTrunk(Trunks.MANUAL).build()));
    }

    private static CallQuery createUnfilteredQuery(int limit) {
        return new CallQuery(Map.of(), CallQuery.NO_FROM_TIME, CallQuery.NO_TO_TIME, CallQuery.FIRST_PAGE, limit);
    }

    private long getSearchBufferBytes() {
        return (long) getMachine().getProcess().getMetrics().getValue("history_search_buffer_bytes");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -600, 600})
    void refusesATimeExactlyIfALaterEventHasExpired(long clockErrorSeconds) {
        cluster.simulation.getMachine("switch-2").jumpWallClock(-SECOND / 5);
        runCalls(60);
        List<Event> events = cluster.readFeed(GATEWAY_ID);
        int expiredCount = events.size() - 1;
        while (events.get(expiredCount - 1).getTimeMicros()
                <= events.get(expiredCount).getTimeMicros()) {
            expiredCount--;
        }
        long highestMicros = events.stream()
                .limit(expiredCount)
                .mapToLong(Event::getTimeMicros)
                .max()
                .orElseThrow();
        expireEventsThrough(getFeed().getFloorOffset() + expiredCount);
        getMachine().jumpWallClock(clockErrorSeconds * SECOND);

        for (Runnable fault :
                List.<Runnable>of(() -> {}, this::restartGateway, () -> cluster.loseDisks(List.of(GATEWAY_ID)))) {
            fault.run();
            cluster.waitUntilServing();
            assertThat(getErrorCode(findOffset(highestMicros - 1))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
            assertThat(getValue(findOffset(highestMicros)))
                    .isGreaterThan(getFeed().getFloorOffset());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-600, 600})
    void comparesATimeWithDeletedEventsWithoutTheLocalClock(long clockErrorSeconds) {
        runCalls(20);
        long highestMicros = cluster.readFeed(GATEWAY_ID).stream()
                .mapToLong(Event::getTimeMicros)
                .max()
                .orElseThrow();
        expireEventsThrough(getFeed().getEndOffset());
        getMachine().jumpWallClock(clockErrorSeconds * SECOND);
        cluster.loseDisks(List.of(GATEWAY_ID));
        cluster.waitUntilServing();

        assertThat(getErrorCode(findOffset(highestMicros - 1))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(getValue(findOffset(highestMicros))).isEqualTo(getFeed().getFloorOffset());
    }

    @Test
    @ExpectedFailure(bug = "delivery-1", message = "search in segments of 0.2.0")
    void refusesATimeIfALaterEventOfALegacySegmentHasExpired() {
        cluster.simulation.getMachine("switch-2").jumpWallClock(-SECOND / 5);
        runCalls(60);
        List<Long> timesMicros =
                cluster.readFeed(GATEWAY_ID).stream().map(Event::getTimeMicros).toList();
        int firstOffset = getMachine().getDisk().listDirectory("events").stream()
                .filter(name -> name.endsWith(".segment"))
                .mapToInt(name -> Integer.parseInt(name.replace(".segment", "")))
                .filter(offset -> offset > 1 && offset <= timesMicros.size())
                .filter(offset -> Collections.max(timesMicros.subList(0, offset - 1)) > timesMicros.get(offset - 1))
                .max()
                .orElseThrow();
        long searchMicros = timesMicros.get(firstOffset - 1);
        expireEventsThrough(getFeed().getFloorOffset() + firstOffset - 1);
        assertThat(getErrorCode(findOffset(searchMicros))).isEqualTo(ErrorCode.CURSOR_EXPIRED);

        removeCheckpointTime(firstOffset);
        restartGateway();

        Result<Long> result = findOffset(searchMicros);
        assertThat(result).as("search in segments of 0.2.0").isInstanceOf(Result.Failure.class);
        assertThat(getErrorCode(result)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** Renumbers {@code max_time_micros}, which 0.2.0 did not write, to an unknown field, so that no record moves. */
    private void removeCheckpointTime(long firstOffset) {
        String path = String.format(Locale.ROOT, "events/%018d.segment", firstOffset);
        try (DiskFile file = getMachine().getDisk().openFile(path)) {
            ByteBuffer header = ByteBuffer.allocate(3 * Integer.BYTES);
            file.read(0, header);
            byte[] record = new byte[header.capacity() + header.getInt(Integer.BYTES)];
            file.read(0, ByteBuffer.wrap(record));
            int tagIndex = record.length - Long.BYTES - 1;
            assertThat(record[tagIndex] >> 3).isEqualTo(Checkpoint.MAX_TIME_MICROS_FIELD_NUMBER);
            record[tagIndex] = (15 << 3) | WireFormat.WIRETYPE_FIXED64;
            var checksum = new CRC32C();
            checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(0, firstOffset));
            checksum.update(record, Integer.BYTES, record.length - Integer.BYTES);
            file.write(0, ByteBuffer.wrap(record).putInt(0, (int) checksum.getValue()));
            file.sync();
        }
    }

    private void expireEventsThrough(long offset) {
        var key = new SubscriptionKey("test", "floor");
        Subscriptions subscriptions = getFeed().getSubscriptions();
        cluster.<Subscription>waitForValue(
                callback -> subscriptions.put(key, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        cluster.<Subscription>waitForValue(callback -> subscriptions.seek(key, offset, callback));
        var retention = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, 60 * SECOND);
        cluster.<Long>waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().changeSettings(retention, callback));
        cluster.simulation.runFor(70 * SECOND);
        assertThat(getFeed().getFloorOffset()).isEqualTo(offset);
    }

    private void runCalls(int count) {
        List<String> spellings = List.copyOf(NUMBERS_BY_SPELLING.keySet());
        for (int index = 0; index < count; index++) {
            Command.Builder creation =
                    traffic.createOriginate().setTo(selectElement(spellings)).setInteractionId("i" + random.nextInt(3));
            CommandResult call = getValue(cluster.sendCommand("", creation.build()));
            traffic.runActions(4);
            sendCommand(call, traffic.createCommand(Command.Type.ENQUEUE).setQueue("q" + random.nextInt(3)));
            sendCommand(
                    call,
                    traffic.createCommand(Command.Type.DIAL)
                            .setTo(selectElement(spellings))
                            .setAgentId("a" + random.nextInt(3)));
            if (index % 4 == 0) {
                transferCall(call, "a" + index % 3);
            }
        }
        cluster.simulation.runFor(5 * SECOND);
    }

    private void transferCall(CommandResult call, String agentId) {
        sendCommand(
                call,
                traffic.createCommand(Command.Type.BLIND_TRANSFER)
                        .setLegId(call.getLegId())
                        .setTo("202")
                        .setAgentId(agentId));
    }

    /** The random actions may have closed the call, so the command can fail. */
    private void sendCommand(CommandResult call, Command.Builder command) {
        cluster.sendCommand(call.getCallId(), command.build());
    }

    private void verifySearches() {
        List<Event> events = cluster.readFeed(GATEWAY_ID);
        Map<String, ExpectedCall> calls = scanEvents(events);
        scanEvents(cluster.readLiveCalls(GATEWAY_ID).stream()
                        .map(call -> Event.newBuilder()
                                .setCallId(call.getCallId())
                                .setInteractionId(call.getInteractionId())
                                .setQueue(call.getQueue())
                                .addAllAgentIds(Calls.getAgentIds(call))
                                .setCall(call)
                                .build())
                        .toList())
                .forEach(calls::putIfAbsent);
        List<Map<SearchField, String>> searches = new ArrayList<>(List.of(
                Map.of(),
                Map.of(SearchField.AGENT_ID, "a0"),
                Map.of(SearchField.AGENT_ID, "q0"),
                Map.of(SearchField.QUEUE, "q1"),
                Map.of(SearchField.INTERACTION_ID, "i2"),
                new EnumMap<>(Map.of(
                        SearchField.NUMBER, "+14155550100", SearchField.AGENT_ID, "a1", SearchField.QUEUE, "q2"))));
        NUMBERS_BY_SPELLING.keySet().forEach(spelling -> searches.add(Map.of(SearchField.NUMBER, spelling)));
        List<Long> startTimes = calls.values().stream()
                .map(call -> call.startMicros)
                .filter(micros -> micros > 0)
                .toList();
        for (Map<SearchField, String> values : searches) {
            long[] range = LongStream.generate(() -> selectElement(startTimes))
                    .limit(2)
                    .sorted()
                    .toArray();
            verifySearch(calls, values, CallQuery.NO_FROM_TIME, CallQuery.NO_TO_TIME);
            verifySearch(calls, values, range[0], range[1]);
        }
    }

    private void verifySearch(
            Map<String, ExpectedCall> calls, Map<SearchField, String> values, long fromMicros, long toMicros) {
        List<String> expected = new ArrayList<>();
        List<String> expectedInOrder = new ArrayList<>();
        calls.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().startMicros))
                .forEach(callEntry -> {
                    String callId = callEntry.getKey();
                    ExpectedCall call = callEntry.getValue();
                    if (call.startMicros >= fromMicros
                            && call.startMicros < toMicros
                            && values.entrySet().stream()
                                    .allMatch(entry ->
                                            call.values.contains(normalizeValue(entry.getKey(), entry.getValue())))) {
                        expected.addFirst(callId + call.status + call.startMicros + call.legIds);
                        if (call.startMicros != 0) {
                            expectedInOrder.addFirst(expected.getFirst());
                        }
                    }
                });
        List<String> found = findCalls(values, fromMicros, toMicros).stream()
                .map(call -> call.getCallId()
                        + call.getEnd().status()
                        + call.getStart().timeMicros()
                        + call.getParties().stream()
                                .map(CallSummary.Party::legId)
                                .sorted()
                                .toList())
                .toList();
        assertThat(found).as("%s", values).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(found).filteredOn(expectedInOrder::contains).isEqualTo(expectedInOrder);
    }

    private static Map<String, ExpectedCall> scanEvents(List<Event> events) {
        Map<String, ExpectedCall> calls = new LinkedHashMap<>();
        for (Event event : events) {
            if (!calls.containsKey(event.getCallId()) && UNINDEXED_TYPES.contains(event.getType())) {
                continue;
            }
            ExpectedCall call = calls.computeIfAbsent(event.getCallId(), _ -> new ExpectedCall());
            CallState state = event.getCall();
            call.startMicros = event.getSequence() == 1 ? event.getTimeMicros() : call.startMicros;
            call.values.add(Map.entry(SearchField.INTERACTION_ID, event.getInteractionId()));
            call.values.add(Map.entry(SearchField.QUEUE, event.getQueue()));
            (event.getType() == EventType.CALL_SPLIT ? event.getSources(0).getAgentIdsList() : event.getAgentIdsList())
                    .forEach(agentId -> call.values.add(Map.entry(SearchField.AGENT_ID, agentId)));
            Stream<Leg> legs = Stream.concat(
                    state.getLegsList().stream(),
                    Stream.of(event.getNewLeg().getLeg(), event.getBill().getLeg()));
            Stream.concat(
                            legs.flatMap(leg -> Stream.of(leg.getFrom(), leg.getTo())),
                            Stream.of(state.getFrom(), state.getTo(), state.getCaller()))
                    .forEach(number -> call.values.add(normalizeValue(SearchField.NUMBER, number)));
            call.legIds.addAll(Calls.getLegIds(state));
            if (event.hasNewLeg() || event.hasBill()) {
                call.legIds.add(event.getLegId());
            }
            if (event.getType() == EventType.CALL_ENDED || (event.getSequence() == 0 && !event.hasCall())) {
                call.status = CallState.Status.ENDED;
            }
            event.getSourcesList()
                    .forEach(source -> calls.getOrDefault(source.getCallId(), new ExpectedCall()).status =
                            CallState.Status.SUPERSEDED);
        }
        return calls;
    }

    private static Map.Entry<SearchField, String> normalizeValue(SearchField field, String value) {
        return Map.entry(field, NUMBERS_BY_SPELLING.getOrDefault(value, value));
    }

    private List<CallSummary> findCalls(Map<SearchField, String> values) {
        return findCalls(values, CallQuery.NO_FROM_TIME, CallQuery.NO_TO_TIME);
    }

    private List<CallSummary> findCalls(Map<SearchField, String> values, long fromMicros, long toMicros) {
        return findCalls(values, fromMicros, toMicros, CallQuery.FIRST_PAGE);
    }

    private List<CallSummary> findCalls(
            Map<SearchField, String> values, long fromMicros, long toMicros, CallPosition firstCursor) {
        List<CallSummary> calls = new ArrayList<>();
        for (CallPosition cursor = firstCursor; cursor != null; ) {
            int limit = random.nextInt(1, 60);
            CallPage page = getValue(findPage(new CallQuery(values, fromMicros, toMicros, cursor, limit)));
            assertThat(page.calls())
                    .hasSizeBetween(page.nextCursor() == null ? Math.min(1, calls.size()) : limit, limit);
            calls.addAll(page.calls());
            cursor = page.nextCursor();
        }
        return calls;
    }

    private Result<CallPage> findPage(CallQuery query) {
        Result<Lease<CallPage>> result =
                cluster.waitForCallback(callback -> getHistory().findCalls("test", query, callback));
        return result.map(lease -> {
            lease.release().run();
            return lease.value();
        });
    }

    private Result<Long> findOffset(long timeMicros) {
        return cluster.waitForCallback(callback -> getHistory().findOffsetAtTime("test", timeMicros, callback));
    }

    private void restartGateway() {
        getMachine().crash();
        cluster.startNode(GATEWAY_ID);
        cluster.waitUntilServing();
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<String> listIndexFiles() {
        return getMachine().getDisk().listDirectory("history");
    }

    private CallHistory getHistory() {
        return Objects.requireNonNull(cluster.getNode(GATEWAY_ID).getHistory());
    }

    private Feed getFeed() {
        return cluster.getFeed(GATEWAY_ID);
    }

    private SimulatedMachine getMachine() {
        return cluster.simulation.getMachine(GATEWAY_ID);
    }
}

package io.callswitch.backup;

import com.google.protobuf.ByteString;
import io.callswitch.backup.proto.BackupState;
import io.callswitch.backup.proto.EventChunk;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.controller.ControllerGenesis;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.OffsetHistory;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.feed.segment.SegmentImporter;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.EventBlockBuilder;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first state of a cluster that is restored from a backup. Its feed and shards start a new generation, as after a
 * recovery, so their first leaders choose offsets and call numbers that no cluster has used. The shards are empty. The
 * feed has the backup's events, and then the events that end every call that was live. Every method blocks.
 */
public final class RestoredCluster {
    /** Consumer epochs start with the backup's age in these ticks, so that two restores of it use different ones. */
    private static final long EPOCH_TICK_MICROS = 10_000;

    /** Half of a generation's epochs. */
    private static final long EPOCH_TICK_LIMIT = 500_000_000;

    private final BackupDirectory directory;
    private final BackupState state;
    private final Generation generation;
    private final int endedCallCount;
    private final EventBatch closingEvents;
    private final FeedSnapshot feedSnapshot;

    public RestoredCluster(Disk backupDisk, long nowMicros) {
        directory = new BackupDirectory(backupDisk);
        if (!backupDisk.exists(BackupDirectory.STATE_NAME)) {
            throw new BackupException("The directory holds no finished backup.");
        }
        state = directory.readLastRecord(BackupDirectory.STATE_NAME, BackupState.parser());
        BackupDirectory.requireKnownFormat(state.getOrigin());
        long coveredOffset = directory.findCoveredOffset(BackupDirectory.getStartOffset(state));
        if (coveredOffset < state.getFeed().getEndOffset()) {
            throw new BackupException("The backup lacks the file with offset " + (coveredOffset + 1)
                    + ". Use another copy, or repeat the backup.");
        }
        generation = new Generation(state.getGeneration()).getNext();
        List<LiveCall> liveCalls = computeLiveCalls();
        endedCallCount = liveCalls.size();
        closingEvents = endCalls(liveCalls, Math.max(nowMicros, state.getTimeMicros()));
        feedSnapshot = createFeedSnapshot(nowMicros);
    }

    public BackupState getState() {
        return state;
    }

    public Generation getGeneration() {
        return generation;
    }

    EventBatch getClosingEvents() {
        return closingEvents;
    }

    public int getEndedCallCount() {
        return endedCallCount;
    }

    public ControllerGenesis createControllerGenesis(
            List<ClusterNode> nodes, List<TokenRecord> addedTokens, ClusterSettings settingOverrides) {
        List<TokenRecord> tokens = Stream.concat(state.getTokensList().stream(), addedTokens.stream())
                .toList();
        return new ControllerGenesis(
                        nodes,
                        state.getShardCount(),
                        tokens,
                        ControllerGenesis.overrideSettings(state.getSettingsList(), settingOverrides))
                .withTenants(state.getTenantsList(), state.getTrunksList());
    }

    public ByteString encodeFeedSnapshot() {
        return feedSnapshot.toByteString();
    }

    /** Writes the events of one replica of the feed. Several threads may each write one. */
    public void writeEventStore(Disk nodeDisk) {
        var offsets = new OffsetMap(feedSnapshot.getOffsetHistory());
        var importer = new SegmentImporter(
                nodeDisk,
                FeedSettings.createDefault(),
                offsets.history().getGenerationsList(),
                offsets.toStored(feedSnapshot.getFloorOffset()),
                state.getFloorLineage(),
                findFirstEdge());
        readEvents(
                feedSnapshot.getFloorOffset(),
                state.getFeed().getEndOffset(),
                batch -> importer.appendEvents(offsets.toStoredBatch(batch)));
        importer.appendEvents(offsets.toStoredBatch(closingEvents));
        importer.finishImport(offsets.toStored(feedSnapshot.getEndOffset()));
    }

    /** Returns the subscriptions that follow calls, if the backup lacks the joins and splits that had expired. */
    public List<SubscriptionState> findSubscriptionsWithoutLineage() {
        boolean hasLineage = state.hasFloorLineage()
                || new OffsetMap(state.getFeed().getOffsetHistory())
                                .toStored(state.getFeed().getFloorOffset())
                        == 0;
        return state.getFeed().getSubscriptionsList().stream()
                .filter(subscription -> !hasLineage
                        && subscription.getFilter().getCallIdsCount()
                                        + subscription.getFilter().getInteractionIdsCount()
                                > 0)
                .toList();
    }

    /** Returns the first retained join or split that the backup's lineage has too. */
    private @Nullable EventBatch findFirstEdge() {
        long floorOffset = state.getFeed().getFloorOffset();
        long endOffset = Math.min(
                floorOffset + state.getFloorLineage().getLaterEventCount(),
                state.getFeed().getEndOffset());
        List<EventBatch> edges = new ArrayList<>();
        readEvents(floorOffset, endOffset, batch -> {
            for (int index = 0; index < batch.getEventCount() && edges.isEmpty(); index++) {
                var event = batch.readHeader(index);
                if (event.isJoin() || event.isSplit()) {
                    edges.add(batch.sliceAfter(batch.getFirstOffset() + index - 1));
                }
            }
        });
        return edges.isEmpty() ? null : edges.getFirst();
    }

    private List<LiveCall> computeLiveCalls() {
        var calls = new LiveCalls();
        state.getLiveCallsList().forEach(calls::applyEvent);
        readEvents(
                state.getLiveCallsOffset(),
                state.getFeed().getEndOffset(),
                batch -> batch.getEvents().forEach(encoded -> {
                    Event event = Messages.parseMessage(Event.parser(), encoded);
                    // As on a gateway, a call stays unknown if every replica has lost its first event.
                    if (event.getSequence() <= 1 || calls.findCall(event.getCallId()) != null) {
                        calls.applyEvent(event);
                    }
                }));
        return calls.copyCalls();
    }

    /**
     * Returns the time of the last event of each call from a checkpoint of release 0.1.0, which did not store it. If that event has
     * expired, the call was still live at the oldest retained event, or at the backup if there is none.
     */
    private Map<String, Long> findMissingTimes(List<LiveCall> calls) {
        Map<String, Long> microsByCallId = new HashMap<>();
        calls.stream()
                .filter(call -> call.timeMicros() == 0)
                .forEach(call -> microsByCallId.put(call.decodeState().getCallId(), state.getTimeMicros()));
        if (microsByCallId.isEmpty()) {
            return microsByCallId;
        }
        var isOldest = new AtomicBoolean(true);
        readEvents(
                BackupDirectory.getStartOffset(state),
                state.getFeed().getEndOffset(),
                batch -> batch.getEvents().forEach(encoded -> {
                    Event event = Messages.parseMessage(Event.parser(), encoded);
                    if (isOldest.getAndSet(false)) {
                        microsByCallId.replaceAll((_, _) -> event.getTimeMicros());
                    }
                    microsByCallId.replace(event.getCallId(), event.getTimeMicros());
                }));
        return microsByCallId;
    }

    private EventBatch endCalls(List<LiveCall> calls, long nowMicros) {
        var block = new EventBlockBuilder();
        Map<String, Long> missingMicrosByCallId = findMissingTimes(calls);
        for (LiveCall call : calls) {
            var wrapped = new WireCall(call.wrapState());
            long lastEventMicros = missingMicrosByCallId.getOrDefault(wrapped.getCallId(), call.timeMicros());
            Transition transition = CallEngine.endAfterDataLoss(
                    wrapped,
                    _ -> lastEventMicros,
                    new ClosingContext(nowMicros, generation.getFirstTerm(), call.owner()));
            block.addBlock(transition.eventBlock(), transition.eventCount());
        }
        return new EventBatch(state.getFeed().getEndOffset() + 1, block.getEventCount(), block.takeBlock());
    }

    /** The generation starts at the backup's end, so no later offset of the original is translated to a closing event. */
    private FeedSnapshot createFeedSnapshot(long nowMicros) {
        FeedSnapshot original = state.getFeed();
        OffsetHistory history = original.getOffsetHistory();
        var start = FeedGeneration.newBuilder()
                .setGeneration(generation.number())
                .setPreviousShift(history.getShift())
                .setStoredEndOffset(new OffsetMap(history).toStored(original.getEndOffset()));
        FeedSnapshot.Builder restored = original.toBuilder();
        restored.getSubscriptionsBuilderList().forEach(RestoredCluster::clearConnections);
        return restored.clearSequencer()
                .clearBatchCounts()
                .setLastConsumerEpoch(generation.getFirstTerm()
                        + Math.floorMod((nowMicros - state.getTimeMicros()) / EPOCH_TICK_MICROS, EPOCH_TICK_LIMIT))
                .setEndOffset(closingEvents.getLastOffset())
                .setOffsetHistory(history.toBuilder().addGenerations(start).setBasePending(true))
                .build();
    }

    private static void clearConnections(SubscriptionState.Builder subscription) {
        subscription.clearConnection().clearSuccessorId();
        subscription.getPartitionsBuilderList().forEach(RestoredCluster::clearConnections);
    }

    /** Passes the events from {@code afterOffset} to {@code endOffset} to {@code consumer}, each once. */
    private void readEvents(long afterOffset, long endOffset, Consumer<EventBatch> consumer) {
        var readOffset = new AtomicLong(afterOffset);
        for (BackupDirectory.EventFile file : directory.listEventFiles()) {
            long expectedOffset = Math.min(file.lastOffset(), endOffset);
            if (expectedOffset > readOffset.get()) {
                directory.readRecords(file.getName(), EventChunk.parser(), chunk -> {
                    EventBatch batch = BackupDirectory.toBatch(chunk)
                            .sliceAfter(readOffset.get())
                            .sliceThrough(endOffset);
                    if (readOffset.compareAndSet(batch.getFirstOffset() - 1, batch.getLastOffset())) {
                        consumer.accept(batch);
                    }
                });
                if (readOffset.get() != expectedOffset) {
                    throw BackupDirectory.createDamageError(file.getName());
                }
            }
        }
    }

    private record ClosingContext(long getNowMicros, long getEpoch, String getOwner) implements CallContext {
        @Override
        public String allocateCallId() {
            throw new IllegalStateException("Ending a call creates no call");
        }
    }
}

package io.callswitch.feed.store;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.CopyReply;
import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Fills the first gap of the local store from another replica. A gap follows an installed snapshot or a damaged segment.
 * A transfer covers one checkpoint or the rest of one segment. Its first reply tells which requests remain.
 */
public final class EventCopier {
    private static final long RETRY_DELAY_MICROS = 20_000;

    private final Scheduler scheduler;
    private final PeerFormats formats;
    private final EventStore store;
    private final Supplier<List<String>> peerIds;
    private final BooleanSupplier knowsAllPeers;
    private final Predicate<String> isReachable;
    private final Predicate<String> isLeader;

    private final CopyWindow window;

    /** The peers whose latest reply says that they miss the event after {@code gapOffset} too. */
    private final Set<String> peersWithSameGap = new HashSet<>();

    private long gapOffset = -1;
    private boolean busy;

    private final int firstSourceNumber;
    private int sourceChangeCount;
    private ByteString checkpoint = ByteString.EMPTY;
    private long checkpointOffset;

    /** The gap at which a copied segment could not be installed, so that its events are copied instead. */
    private long rejectedSegmentGapOffset = -1;

    private long copiedEventCount;
    private long copiedCheckpointCount;
    private long abandonedGapCount;
    private long backfillCount;

    /** Creates the copier. {@code peerIds} returns the other nodes that may hold events: all of them if {@code knowsAllPeers}.  */
    public EventCopier(
            Environment environment,
            EventStore store,
            Supplier<List<String>> peerIds,
            BooleanSupplier knowsAllPeers,
            Predicate<String> isReachable,
            Predicate<String> isLeader,
            BiConsumer<String, FeedMessage> sendMessage) {
        scheduler = environment.scheduler();
        formats = environment.network().getFormats();
        this.store = store;
        this.peerIds = peerIds;
        this.knowsAllPeers = knowsAllPeers;
        this.isReachable = isReachable;
        this.isLeader = isLeader;

        window = new CopyWindow(scheduler, isReachable, sendMessage, this::changeSource);
        firstSourceNumber = scheduler.getRandom().nextInt();
        var metrics = environment.metrics();
        metrics.registerCounter(
                "feed_copied_events", "Events copied from another replica's store.", () -> copiedEventCount);
        metrics.registerCounter(
                "feed_copied_checkpoints",
                "Checkpoints copied from another replica's store.",
                () -> copiedCheckpointCount);
        metrics.registerCounter(
                "feed_backfills", "Times that a replica began at a recent checkpoint.", () -> backfillCount);
        metrics.registerCounter(
                "feed_abandoned_gaps", "Ranges of events that were lost on every replica.", () -> abandonedGapCount);
    }

    /** Requests the next chunk, unless the store has no gap or no space, or a chunk is in progress. */
    public void copyMissingEvents() {
        if (busy || !store.hasEventsToCopy() || store.isDiskExhausted()) {
            return;
        }
        if (gapOffset != store.getCopyOffset()) {
            gapOffset = store.getCopyOffset();
            peersWithSameGap.clear();
        }
        List<String> peers = peerIds.get();
        List<String> reachablePeers = peers.stream().filter(isReachable).toList();
        if (knowsAllPeers.getAsBoolean() && peersWithSameGap.containsAll(peers)) {
            busy = true;
            abandonedGapCount++;
            store.abandonGap(this::finishTransfer);
        } else if (!reachablePeers.isEmpty()) {
            sendFirstRequest(selectSource(reachablePeers));
        }
    }

    public void handleReply(String senderId, CopyReply reply) {
        CopyRequest request = window.takeRequest(reply.getRequestId());
        if (request == null) {
            return;
        }
        if ((request.getChunkIndex() > 0 && !reply.hasSegmentChunk())
                || (request.getEventCount() > 0 && !reply.hasEvents())) {
            changeSource();
            return;
        }
        peersWithSameGap.remove(senderId);
        switch (reply.getContentCase()) {
            case EVENTS -> handleEvents(request, reply.getEvents());
            case CHECKPOINT_CHUNK -> handleCheckpointChunk(senderId, reply.getCheckpointChunk());
            case SEGMENT_CHUNK -> handleSegmentChunk(request, reply.getSegmentChunk());
            case MISSING -> {
                peersWithSameGap.add(senderId);
                changeSource();
            }
            case CONTENT_NOT_SET -> changeSource();
        }
    }

    /** The leader comes last, because its threads and its link are the busiest. */
    private String selectSource(List<String> reachablePeers) {
        List<String> sourceIds = new ArrayList<>(reachablePeers);
        Collections.rotate(sourceIds, firstSourceNumber);
        sourceIds.sort(Comparator.comparing(isLeader::test));
        return sourceIds.get(Math.floorMod(sourceChangeCount, sourceIds.size()));
    }

    private void handleEvents(CopyRequest request, CopyReply.Events events) {
        int eventCount = events.getEventCount();
        var batch = new EventBatch(
                request.getAfterOffset() + 1, eventCount, events.getBlock().toByteArray());
        copiedEventCount += eventCount;
        // A short reply leaves a hole before the next one.
        if (events.getRemainingEventCount() == 0 || eventCount < request.getEventCount() || !store.hasEventsToCopy()) {
            window.cancelRequests();
        } else if (request.getEventCount() == 0) {
            window.planRequests(
                    Math.ceilDiv(events.getRemainingEventCount(), eventCount),
                    index -> CopyRequest.newBuilder()
                            .setAfterOffset(request.getAfterOffset() + (long) index * eventCount)
                            .setEventCount(eventCount));
        }
        store.update(
                log -> log.getBackfill()
                        .addCopy(request.getAfterOffset(), target -> target.appendEvents(List.of(batch))),
                window.isFinished() ? this::finishTransfer : window.reserveSlot());
    }

    private void handleCheckpointChunk(String senderId, CopyReply.CheckpointChunk chunk) {
        if (!checkpoint.isEmpty() && chunk.getFirstOffset() != checkpointOffset) {
            changeSource();
            return;
        }
        checkpointOffset = chunk.getFirstOffset();
        ByteString received = checkpoint.concat(chunk.getContent());
        if (chunk.getLast()) {
            copiedCheckpointCount++;
            backfillCount += chunk.getHasEarlierEvents() ? 1 : 0;
            long afterOffset = gapOffset;
            store.update(
                    log -> {
                        Checkpoint parsed = Messages.parseMessage(Checkpoint.parser(), received);
                        if (chunk.getHasEarlierEvents()) {
                            log.getBackfill().startAt(parsed);
                        } else {
                            log.getBackfill().installOldestCheckpoint(afterOffset, parsed);
                        }
                    },
                    this::finishTransfer);
        } else {
            checkpoint = received;
            sendFirstRequest(senderId);
        }
    }

    private void handleSegmentChunk(CopyRequest request, CopyReply.SegmentChunk chunk) {
        if (request.getChunkIndex() == 0) {
            window.planRequests(
                    chunk.getChunkCount() - 1, index -> request.toBuilder().setChunkIndex(index));
        }
        if (chunk.getLast() != window.isFinished()) {
            // The source has repaired the segment, which changed its size.
            changeSource();
            return;
        }
        long firstOffset = gapOffset + 1;
        store.update(
                log -> log.getBackfill().addCopy(firstOffset - 1, target -> target.addSegmentChunk(firstOffset, chunk)),
                chunk.getLast() ? this::finishSegment : window.reserveSlot());
    }

    private void sendFirstRequest(String sourceId) {
        busy = true;
        var request = CopyRequest.newBuilder().setAfterOffset(gapOffset).setCheckpointPosition(checkpoint.size());
        if (gapOffset != rejectedSegmentGapOffset) {
            request.setChunkIndex(0);
        }
        if (formats.canWriteFormat4()) {
            request.setMaxCheckpointOffset(store.getMaxStartOffset());
        }
        window.startTransfer(sourceId, request);
    }

    private void changeSource() {
        sourceChangeCount++;
        checkpoint = ByteString.EMPTY;
        window.cancelRequests();
        // The empty update waits for the queued chunks, which may move the gap.
        scheduler.schedule(RETRY_DELAY_MICROS, () -> store.update(_ -> {}, () -> busy = false));
    }

    private void finishSegment() {
        copiedEventCount += Math.max(0, store.getCopyOffset() - gapOffset);
        rejectedSegmentGapOffset = store.getCopyOffset() == gapOffset ? gapOffset : -1;
        finishTransfer();
    }

    private void finishTransfer() {
        window.onTransferFinished();
        busy = false;
        peersWithSameGap.clear();
        checkpoint = ByteString.EMPTY;
        if (!store.hasEventsToCopy()) {
            sourceChangeCount = 0;
        }
    }
}

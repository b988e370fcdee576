package io.callswitch.feed.store;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.CopyReply;
import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the first gap of the local store from another replica, one chunk at a time. A gap follows an installed snapshot
 * or a damaged segment.
 */
public final class EventCopier {
    private static final long REPLY_TIMEOUT_MICROS = 1_000_000;
    private static final long RETRY_DELAY_MICROS = 20_000;

    /** Another source has different files, so a change of source discards a partly copied segment. */
    private static final int MAX_ATTEMPTS_PER_SEGMENT_CHUNK = 5;

    private final Scheduler scheduler;
    private final EventStore store;
    private final Supplier<List<String>> peerIds;
    private final Predicate<String> isReachable;
    private final BiConsumer<String, FeedMessage> sendMessage;

    /** The peers whose latest reply says that they miss the event after {@code gapOffset} too. */
    private final Set<String> peersWithSameGap = new HashSet<>();

    private long gapOffset = -1;
    private boolean busy;
    private @Nullable CopyRequest request;
    private int sourceNumber;
    private ByteString checkpoint = ByteString.EMPTY;
    private long checkpointOffset;
    private long segmentPosition;

    /** The gap at which a copied segment could not be installed, so that its events are copied instead. */
    private long rejectedSegmentGapOffset = -1;

    private long copiedEventCount;
    private long copiedCheckpointCount;
    private long abandonedGapCount;

    /** Creates the copier. {@code peerIds} returns the other members of the feed. */
    public EventCopier(
            Environment environment,
            EventStore store,
            Supplier<List<String>> peerIds,
            Predicate<String> isReachable,
            BiConsumer<String, FeedMessage> sendMessage) {
        scheduler = environment.scheduler();
        this.store = store;
        this.peerIds = peerIds;
        this.isReachable = isReachable;
        this.sendMessage = sendMessage;
        sourceNumber = scheduler.getRandom().nextInt();
        var metrics = environment.metrics();
        metrics.registerCounter(
                "feed_copied_events", "Events copied from another replica's store.", () -> copiedEventCount);
        metrics.registerCounter(
                "feed_copied_checkpoints",
                "Checkpoints copied from another replica's store.",
                () -> copiedCheckpointCount);
        metrics.registerCounter(
                "feed_abandoned_gaps", "Ranges of events that were lost on every replica.", () -> abandonedGapCount);
    }

    /** Requests the next chunk, unless the store has no gap or a chunk is in progress. */
    public void copyMissingEvents() {
        if (busy || !store.hasGap()) {
            return;
        }
        if (gapOffset != store.getContiguousOffset()) {
            gapOffset = store.getContiguousOffset();
            peersWithSameGap.clear();
        }
        List<String> peers = peerIds.get();
        List<String> reachablePeers = peers.stream().filter(isReachable).toList();
        if (peersWithSameGap.containsAll(peers)) {
            busy = true;
            abandonedGapCount++;
            store.abandonGap(this::finishChunk);
        } else if (!reachablePeers.isEmpty()) {
            sendRequest(reachablePeers.get(Math.floorMod(sourceNumber, reachablePeers.size())), 1);
        }
    }

    public void handleReply(String senderId, CopyReply reply) {
        if (!closeRequest(reply.getRequestId())) {
            return;
        }
        peersWithSameGap.remove(senderId);
        switch (reply.getContentCase()) {
            case EVENTS -> {
                var batch = new EventBatch(
                        gapOffset + 1,
                        reply.getEvents().getEventCount(),
                        reply.getEvents().getBlock().toByteArray());
                copiedEventCount += batch.getEventCount();
                store.update(log -> log.appendEvents(List.of(batch)), this::finishChunk);
            }
            case CHECKPOINT_CHUNK -> handleCheckpointChunk(senderId, reply.getCheckpointChunk());
            case SEGMENT_CHUNK -> handleSegmentChunk(senderId, reply.getSegmentChunk());
            case MISSING -> {
                peersWithSameGap.add(senderId);
                changeSource();
            }
            case CONTENT_NOT_SET -> changeSource();
        }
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
            store.update(
                    log -> log.installCheckpoint(Messages.parseMessage(Checkpoint.parser(), received)),
                    this::finishChunk);
        } else {
            checkpoint = received;
            sendRequest(senderId, 1);
        }
    }

    private void handleSegmentChunk(String senderId, CopyReply.SegmentChunk chunk) {
        segmentPosition += chunk.getContent().size();
        long firstOffset = gapOffset + 1;
        store.update(log -> log.addSegmentChunk(firstOffset, chunk), () -> {
            if (!chunk.getLast()) {
                sendRequest(senderId, MAX_ATTEMPTS_PER_SEGMENT_CHUNK);
                return;
            }
            copiedEventCount += Math.max(0, store.getContiguousOffset() - gapOffset);
            rejectedSegmentGapOffset = store.getContiguousOffset() == gapOffset ? gapOffset : -1;
            finishChunk();
        });
    }

    private void sendRequest(String sourceId, int maxAttempts) {
        long requestId = scheduler.getRandom().nextLong();
        busy = true;
        var builder = CopyRequest.newBuilder()
                .setRequestId(requestId)
                .setAfterOffset(gapOffset)
                .setCheckpointPosition(checkpoint.size());
        if (gapOffset != rejectedSegmentGapOffset) {
            builder.setSegmentPosition(segmentPosition);
        }
        request = builder.build();
        sendMessage.accept(
                sourceId, FeedMessage.newBuilder().setCopyRequest(request).build());
        scheduler.schedule(REPLY_TIMEOUT_MICROS, () -> {
            if (!closeRequest(requestId)) {
                return;
            }
            if (maxAttempts > 1 && isReachable.test(sourceId)) {
                sendRequest(sourceId, maxAttempts - 1);
            } else {
                changeSource();
            }
        });
    }

    /** Returns whether {@code requestId} was the outstanding request. */
    private boolean closeRequest(long requestId) {
        if (request == null || request.getRequestId() != requestId) {
            return false;
        }
        request = null;
        return true;
    }

    private void changeSource() {
        sourceNumber++;
        discardPartialCopy();
        scheduler.schedule(RETRY_DELAY_MICROS, () -> {
            busy = false;
            copyMissingEvents();
        });
    }

    private void finishChunk() {
        busy = false;
        peersWithSameGap.clear();
        discardPartialCopy();
    }

    private void discardPartialCopy() {
        checkpoint = ByteString.EMPTY;
        segmentPosition = 0;
    }
}

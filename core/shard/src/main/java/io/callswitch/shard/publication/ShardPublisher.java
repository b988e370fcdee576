package io.callswitch.shard.publication;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.legacy.OversizedSignals;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.StoredCall;
import io.callswitch.shard.recovery.PublicationIndexes;
import io.callswitch.shard.state.Backlog;
import io.callswitch.shard.state.WireEntry;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Streams one shard's committed events to the feed. While it is up to date, it sends each entry as that is applied.
 * Otherwise it reads the log, so a backlog costs disk and no memory.
 *
 * <p>While a {@link FollowerPublisher} is ahead of it, it sends only each entry's index. The feed answers with a resend request if it
 * lacks that entry, so the follower's failure costs one round trip.
 */
public final class ShardPublisher {
    private static final int RANGE_BYTES = 128 << 10;

    private final Scheduler scheduler;
    private final FeedChannel channel;
    private final ShardLog log;
    private final Backlog backlog;
    private final CallContext context;
    private final long timeoutMicros;

    /** The index after which the next range starts. A new owner assumes that its predecessor sent everything. */
    private long sentIndex;

    /** The start of the range that last completed {@link #RANGE_BYTES}. No read starts until the feed has committed it. */
    private long windowIndex;
    /** The size of the entries read since then. The short ranges that end a backlog wait for no progress report. */
    private int readBytes;

    /** The last index that the feed has reported. It is below the backlog's published index after the feed's recovery. */
    private long committedIndex;

    /** A log index through which every event has been sent. */
    private long scannedLogIndex;

    private long progressAtMicros;
    private long rewoundIndex = -1;
    private long rewoundAtMicros;
    private boolean followerPublishes;
    private boolean reading;
    private boolean stopped;

    public ShardPublisher(
            Scheduler scheduler,
            FeedChannel channel,
            ShardLog log,
            Backlog backlog,
            CallContext context,
            long timeoutMicros) {
        this.context = context;
        this.committedIndex = backlog.getPublishedIndex();
        this.scheduler = scheduler;
        this.channel = channel;
        this.log = log;
        this.backlog = backlog;
        this.timeoutMicros = timeoutMicros;
        this.sentIndex = backlog.getLastEventIndex();
        this.progressAtMicros = scheduler.getMonotonicMicros();
    }

    /** Publishes the applied entry at {@code index}. The entry with events before it is at {@code previousIndex}. */
    public void publishEntry(long previousIndex, long index, WireEntry entry) {
        if (committedIndex >= previousIndex) {
            progressAtMicros = scheduler.getMonotonicMicros();
        }
        if (sentIndex != previousIndex) {
            readNextRange();
        } else if (!followerPublishes) {
            sendEntry(index, entry);
        } else if (channel.addUnsentEntry(log.getGroupId(), index)) {
            sentIndex = index;
        }
    }

    public void handleProgress(ShardProgress progress) {
        long nowMicros = scheduler.getMonotonicMicros();
        followerPublishes = progress.getFollowerPublishes();
        if (progress.getCommittedIndex() > committedIndex) {
            committedIndex = progress.getCommittedIndex();
            backlog.advancePublishedIndex(progress.getCommittedIndex());
            progressAtMicros = nowMicros;
        }
        // Each range in flight after a lost one causes the same resend request.
        boolean repeated =
                progress.getResendAfterIndex() == rewoundIndex && nowMicros - rewoundAtMicros < timeoutMicros;
        if (progress.hasResendAfterIndex() && !repeated) {
            rewoundIndex = progress.getResendAfterIndex();
            rewoundAtMicros = nowMicros;
            sentIndex = rewoundIndex;
            windowIndex = 0;
            scannedLogIndex = 0;
            committedIndex = progress.getCommittedIndex();
        }
        sentIndex = Math.max(sentIndex, progress.getCommittedIndex());
        readNextRange();
    }

    /** Probes the feed if events are unpublished. */
    public void requestProgress() {
        followerPublishes = false;
        if (committedIndex < backlog.getLastEventIndex()) {
            probeFeed();
        }
    }

    /** Asks the feed for the index at which to continue. */
    public void probeFeed() {
        PublicationBuilder publication = channel.obtainPublication();
        if (publication != null) {
            publication.addProbe(log.getGroupId(), sentIndex);
        }
    }

    public void checkTimeout(long nowMicros) {

        if (nowMicros - progressAtMicros >= timeoutMicros) {
            requestProgress();
        }
    }

    public void stopPublishing() {
        stopped = true;
    }

    static void addEntry(PublicationBuilder publication, int shard, long previousIndex, long index, WireEntry entry) {
        publication.addEntry(
                shard,
                previousIndex,
                index,
                entry.hasDecision(),
                OversizedSignals.truncateEvents(entry.getEventBlock()),
                entry.getEventCount());
    }

    private boolean sendEntry(long index, WireEntry entry) {
        PublicationBuilder publication = channel.obtainPublication();
        if (publication == null) {
            return false;
        }
        addEntry(publication, log.getGroupId(), sentIndex, index, entry);
        sentIndex = index;
        return true;
    }

    private void readNextRange() {
        if (stopped
                || reading
                || sentIndex >= backlog.getLastEventIndex()
                || committedIndex < windowIndex
                || !channel.isWritable()) {
            return;
        }
        reading = true;
        long startIndex = sentIndex;
        long snapshotIndex = log.getSnapshotIndex();
        long sentLogIndex = Math.max(scannedLogIndex, PublicationIndexes.toLogIndex(context.getEpoch(), sentIndex));
        if (sentLogIndex < snapshotIndex && sentIndex < backlog.getPublishedIndex()) {
            log.readSnapshot(content -> {
                finishRead(
                        startIndex,
                        () -> sendGap(snapshotIndex, Messages.parseMessage(ShardSnapshot.parser(), content)));
                readNextRange();
            });
            return;
        }
        long firstIndex = Math.max(sentLogIndex, snapshotIndex) + 1;
        log.readAppliedEntries(firstIndex, RANGE_BYTES, entries -> {
            finishRead(startIndex, () -> sendEntries(firstIndex, entries));
            if (!entries.isEmpty()) {
                readNextRange();
            }
        });
    }

    private void finishRead(long startIndex, Runnable sendRange) {
        reading = false;
        if (!stopped && sentIndex == startIndex) {
            sendRange.run();
            if (readBytes >= RANGE_BYTES) {
                readBytes = 0;
                windowIndex = startIndex;
            }
        }
    }

    /** Sends the states of the snapshot's active calls in place of the compacted events, if the feed lacks any. */
    private void sendGap(long snapshotIndex, ShardSnapshot snapshot) {
        if (sentIndex < snapshot.getLastEventIndex()) {
            var gap =
                    Truncation.newBuilder().setShard(log.getGroupId()).setLastCallNumber(snapshot.getLastCallNumber());
            List<ByteString> events = new ArrayList<>();
            for (ByteString encoded : snapshot.getCallsList()) {
                StoredCall stored = Messages.parseMessage(StoredCall.parser(), encoded);
                if (stored.getClosedAtMicros() == 0) {
                    CallState call = Messages.parseMessage(CallState.parser(), stored.getState());
                    gap.addContinuingCallNumbers(stored.getNumber());
                    events.add(CallEngine.createResynchronization(call, /* live= */ true, context)
                            .toByteString());
                }
            }
            PublicationBuilder publication = channel.obtainPublication();
            if (publication == null) {
                return;
            }
            publication.addGap(sentIndex, snapshot.getLastEventIndex(), gap.build(), events);
            sentIndex = snapshot.getLastEventIndex();
        }
        scannedLogIndex = snapshotIndex;
    }

    private void sendEntries(long firstIndex, List<LogEntry> entries) {
        for (int offset = 0; offset < entries.size(); offset++) {
            LogEntry logEntry = entries.get(offset);
            long index = PublicationIndexes.fromLogIndex(logEntry.getTerm(), firstIndex + offset);
            WireEntry entry =
                    logEntry.hasPayload() && index > sentIndex ? WireEntry.wrapPayload(logEntry.getPayload()) : null;
            if (entry != null && entry.getEventCount() > 0 && !sendEntry(index, entry)) {
                return;
            }
            scannedLogIndex = firstIndex + offset;
            readBytes += logEntry.getSerializedSize();
        }
    }
}

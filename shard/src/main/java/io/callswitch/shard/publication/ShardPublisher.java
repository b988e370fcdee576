package io.callswitch.shard.publication;

import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ShardEvents;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.proto.ShardEntry;
import io.callswitch.shard.state.Backlog;
import io.callswitch.shard.state.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams one shard's committed events to the feed. While it is up to date, it sends each entry as that is applied.
 * Otherwise it reads the log, so a backlog costs disk and no memory.
 */
public final class ShardPublisher {
    private static final int RANGE_BYTES = 128 << 10;

    private final Scheduler scheduler;
    private final FeedChannel channel;
    private final ReplicatedLog log;
    private final Backlog backlog;
    private final long timeoutMicros;

    /** The index after which the next range starts. A new owner assumes that its predecessor sent everything. */
    private long sentIndex;

    /** The start of the last range that was read from the log. The next read waits until the feed has committed it. */
    private long windowIndex;

    private long progressAtMicros;
    private long rewoundIndex = -1;
    private long rewoundAtMicros;
    private boolean reading;
    private boolean stopped;
    private PublicationMessage.@Nullable Builder openMessage;
    private ShardEvents.@Nullable Builder openRange;

    public ShardPublisher(
            Scheduler scheduler, FeedChannel channel, ReplicatedLog log, Backlog backlog, long timeoutMicros) {
        this.scheduler = scheduler;
        this.channel = channel;
        this.log = log;
        this.backlog = backlog;
        this.timeoutMicros = timeoutMicros;
        this.sentIndex = backlog.getLastEventIndex();
        this.progressAtMicros = scheduler.getMonotonicMicros();
    }

    /** Publishes the applied entry at {@code index}. The entry with events before it is at {@code previousIndex}. */
    public void publishEntry(long previousIndex, long index, ShardEntry entry) {
        if (backlog.getPublishedIndex() >= previousIndex) {
            progressAtMicros = scheduler.getMonotonicMicros();
        }
        if (sentIndex == previousIndex) {
            sendEntry(index, entry);
        } else {
            readNextRange();
        }
    }

    public void handleProgress(ShardProgress progress) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (progress.getCommittedIndex() > backlog.getPublishedIndex()) {
            backlog.advancePublishedIndex(progress.getCommittedIndex());
            progressAtMicros = nowMicros;
        }
        // Each range in flight after a lost one draws the same request.
        boolean repeated =
                progress.getResendAfterIndex() == rewoundIndex && nowMicros - rewoundAtMicros < timeoutMicros;
        if (progress.hasResendAfterIndex() && !repeated) {
            rewoundIndex = progress.getResendAfterIndex();
            rewoundAtMicros = nowMicros;
            sentIndex = rewoundIndex;
            windowIndex = 0;
        }
        sentIndex = Math.max(sentIndex, progress.getCommittedIndex());
        readNextRange();
    }

    /** Sends an empty range if events are unpublished. The feed answers it with the index at which to continue. */
    public void requestProgress() {
        PublicationMessage.Builder message =
                backlog.getPublishedIndex() < backlog.getLastEventIndex() ? channel.getMessage(0) : null;
        if (message != null) {
            addRange(message);
        }
    }

    public void checkTimeout(long nowMicros) {
        openMessage = null;
        openRange = null;
        if (nowMicros - progressAtMicros >= timeoutMicros) {
            requestProgress();
        }
    }

    public void stopPublishing() {
        stopped = true;
    }

    private boolean sendEntry(long index, ShardEntry entry) {
        PublicationMessage.Builder message = channel.getMessage(entry.getSerializedSize());
        if (message == null) {
            return false;
        }
        boolean extensible = openRange != null && message == openMessage && openRange.getLastIndex() == sentIndex;
        (extensible ? Objects.requireNonNull(openRange) : addRange(message))
                .setLastIndex(index)
                .addAllEvents(entry.getEventsList());
        sentIndex = index;
        return true;
    }

    private ShardEvents.Builder addRange(PublicationMessage.Builder message) {
        openMessage = message;
        openRange = message.addPublicationsBuilder()
                .setShard(log.getGroupId())
                .setPreviousIndex(sentIndex)
                .setLastIndex(sentIndex);
        return openRange;
    }

    private void readNextRange() {
        // Entries with no events may be compacted beyond the last published one.
        long firstIndex = Math.max(sentIndex, backlog.getCompactableIndex()) + 1;
        if (stopped
                || reading
                || firstIndex > backlog.getLastEventIndex()
                || backlog.getPublishedIndex() < windowIndex
                || !channel.isWritable()) {
            return;
        }
        reading = true;
        long startIndex = sentIndex;
        log.readAppliedEntries(firstIndex, RANGE_BYTES, entries -> {
            reading = false;
            if (!stopped && sentIndex == startIndex) {
                windowIndex = startIndex;
                sendEntries(firstIndex, entries);
            }
            if (!entries.isEmpty()) {
                readNextRange();
            }
        });
    }

    private void sendEntries(long firstIndex, List<LogEntry> entries) {
        for (int offset = 0; offset < entries.size(); offset++) {
            LogEntry logEntry = entries.get(offset);
            ShardEntry entry = logEntry.hasPayload()
                    ? Messages.parseEntry(logEntry.getPayload())
                    : ShardEntry.getDefaultInstance();
            if (entry.getEventsCount() > 0 && !sendEntry(firstIndex + offset, entry)) {
                return;
            }
        }
    }
}

package io.callswitch.archive.writer;

import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.Commit.Cause;
import io.callswitch.archive.format.CommitLog;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.store.ObjectStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Commits the events of one partition, for one period of holding it. Not thread-safe.
 *
 * <p>Each event is archived exactly once. Entry {@code commitNumber + 1} holds exactly the events after the {@code throughOffset} of entry
 * {@code commitNumber}, and the store creates it only once, so of two writers that continue from one entry only one succeeds, however long the
 * other was paused. No file is visible before its entry exists, and the entry has the files' contents until they are published, so whoever
 * continues the log publishes them first. The cluster retains the later events, because only committed offsets are acknowledged.
 */
final class PartitionWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionWriter.class);

    /** Bounds the memory, and the JSON that a search reads for each file. */
    static final int MAX_COMMIT_BYTES = 16 << 20;

    private static final int HOUR_LENGTH = "2027-01-08T09".length();

    private final ObjectStore store;
    private final CommitLog log;
    private final Feed feed;
    private final Retrier retrier;
    private final Consumer<Commit> commitListener;
    private final String writerId = UUID.randomUUID().toString();
    private final Map<TenantHour, FileBuilder> builders = new HashMap<>();
    private final LongArrayList offsetRuns = new LongArrayList();

    private long commitNumber;
    private int partitionCount;
    private long afterOffset;
    private long throughOffset;
    private long lastEventOffset;
    private int byteCount;
    private String latestEventTime = "";
    private String repeatsThroughTime = "";
    private @Nullable RepeatFilter repeatFilter;

    private record TenantHour(String tenant, String hour) {}

    /** Another writer has continued the log. This one must be discarded. */
    static final class FencedException extends RuntimeException {
        FencedException(int partition, long commitNumber) {
            super("Another instance has written commit " + commitNumber + " of partition " + partition);
        }
    }

    PartitionWriter(ObjectStore store, int partition, Feed feed, Retrier retrier, Consumer<Commit> commitListener) {
        this.store = store;
        this.feed = feed;
        this.retrier = retrier;
        this.commitListener = commitListener;
        log = new CommitLog(store, partition);
    }

    /** Fences the previous writer with an empty commit, and returns the offset after which the stream must start. */
    long acquireLog(long cursor) {
        while (true) {
            Commit last = retrier.callStore(() -> Publisher.publishLastEntry(log));
            Commit.Jump jump = null;
            startAfter(last == null ? cursor : last.throughOffset());
            if (last != null) {
                commitNumber = last.number();
                latestEventTime = last.latestEventTime();
                repeatsThroughTime = last.repeatsThroughTime();
                jump = throughOffset == cursor ? null : resumeAtStoredOffset(cursor);
            }
            partitionCount = feed.readPartitionCount();
            if (tryCommit(jump)) {
                return throughOffset;
            }
        }
    }

    /** Call it before the first event of a connection that starts after {@code connectionOffset}. */
    void handleConnection(long connectionOffset) {
        if (connectionOffset != throughOffset) {
            Feed.Translation translation = feed.translateOffset(throughOffset);
            // A recovery that the stream has yet to pass would translate to beyond connectionOffset.
            if (translation.cause() == Cause.RENUMBERED && translation.offset() <= connectionOffset) {
                flushEvents();
                var jump = new Commit.Jump(Cause.RENUMBERED, throughOffset);
                startAfter(translation.offset());
                commitEvents(jump);
            }
        }
        int currentCount = feed.readPartitionCount();
        if (currentCount != partitionCount) {
            flushEvents();
            LOGGER.info("Partition {} is now one of {}, instead of {}", log.partition(), currentCount, partitionCount);
            partitionCount = currentCount;
        }
    }

    void addEvent(byte[] json) {
        EventFields event = EventFields.parseEvent(json, 0, json.length);
        if (event.offset() <= throughOffset) {
            throw new IllegalStateException(
                    "The offset " + event.offset() + " does not follow throughOffset " + throughOffset);
        }
        if (!isRepeat(event)) {
            builders.computeIfAbsent(
                            new TenantHour(event.tenant(), event.time().substring(0, HOUR_LENGTH)),
                            _ -> new FileBuilder(event))
                    .addEvent(event, json);
            latestEventTime = event.time().compareTo(latestEventTime) > 0 ? event.time() : latestEventTime;
        }
        if (offsetRuns.isEmpty() || event.offset() > lastEventOffset + 1) {
            offsetRuns.add(event.offset() - lastEventOffset - 1);
            offsetRuns.add(0);
        }
        offsetRuns.elements()[offsetRuns.size() - 1]++;
        lastEventOffset = event.offset();
        throughOffset = event.offset();
        byteCount += json.length;
        if (byteCount >= MAX_COMMIT_BYTES) {
            flushEvents();
        }
    }

    /** Records that the partition has no further event up to {@code offset}. */
    void skipThrough(long offset) {
        throughOffset = Math.max(throughOffset, offset);
    }

    /** Commits and publishes, unless nothing has changed. */
    void flushEvents() {
        if (throughOffset > afterOffset) {
            commitEvents(null);
        }
    }

    private Commit.@Nullable Jump resumeAtStoredOffset(long cursor) {
        long storedOffset = throughOffset;
        Feed.Translation translation = feed.translateOffset(storedOffset);
        Cause cause = translation.cause();
        if (cause == null) {
            return null;
        }
        startAfter(cause == Cause.RENUMBERED ? translation.offset() : cursor);
        if (cause == Cause.OFFSET_LOST) {
            repeatsThroughTime = retrier.callStore(() -> CommitLog.listLogs(store).stream()
                    .map(Publisher::publishLastEntry)
                    .filter(Objects::nonNull)
                    .map(Commit::latestEventTime)
                    .max(Comparator.naturalOrder())
                    .orElse(""));
        }
        return new Commit.Jump(cause, storedOffset);
    }

    private boolean isRepeat(EventFields event) {
        if (event.time().compareTo(repeatsThroughTime) > 0) {
            return false;
        }
        RepeatFilter filter = Objects.requireNonNullElseGet(repeatFilter, () -> new RepeatFilter(store));
        repeatFilter = filter;
        return retrier.callStore(() -> filter.isArchived(event, log.partition()));
    }

    private void startAfter(long offset) {
        afterOffset = offset;
        throughOffset = offset;
        lastEventOffset = offset;
        byteCount = 0;
        builders.clear();
        offsetRuns.clear();
        repeatFilter = null;
    }

    private void commitEvents(Commit.@Nullable Jump jump) {
        if (!tryCommit(jump)) {
            throw new FencedException(log.partition(), commitNumber + 1);
        }
    }

    private boolean tryCommit(Commit.@Nullable Jump jump) {
        List<FileBuilder> files = List.copyOf(builders.values());
        List<byte[]> contents = files.stream().map(FileBuilder::finishContent).toList();
        var commit = new Commit(
                log.partition(),
                commitNumber + 1,
                writerId,
                Instant.now(),
                partitionCount,
                afterOffset,
                throughOffset,
                jump,
                offsetRuns.toLongArray(),
                latestEventTime,
                repeatsThroughTime,
                files.stream()
                        .map(file -> file.createEntry(log.partition(), commitNumber + 1))
                        .toList());
        var entry = new CommitLog.Entry(commit, contents);
        if (!retrier.callStore(() -> log.appendEntry(entry))) {
            return false;
        }
        retrier.callStore(() -> {
            Publisher.publishEntry(
                    log, entry, files.stream().map(FileBuilder::getKeys).toList());
            return true;
        });
        commitNumber++;
        startAfter(throughOffset);
        if (jump != null) {
            LOGGER.atLevel(jump.cause() == Cause.RENUMBERED ? Level.WARN : Level.ERROR)
                    .log(
                            "Partition {} continues after offset {} instead of {}: {}",
                            log.partition(),
                            afterOffset,
                            jump.fromOffset(),
                            jump.cause().getDescription());
        }
        commitListener.accept(commit);
        return true;
    }
}

package io.callswitch.archive.operations;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.CommitLog;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.store.ObjectStore;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks the commits since {@code fromTime}, their files and their index, also while writers run. Use an instance once. */
public final class Verifier {
    private static final int READ_AHEAD_COUNT = 16;

    private final ObjectStore store;
    private final @Nullable Instant fromTime;
    private final List<String> problems = Collections.synchronizedList(new ArrayList<>());
    private final List<String> notices = Collections.synchronizedList(new ArrayList<>());
    private final OffsetCheck offsetCheck = new OffsetCheck(problems::add, notices::add);
    private final Map<TenantDay, List<Commit.FileEntry>> filesByDay = new HashMap<>();

    /** Every offset in ({@code afterOffset}, {@code throughOffset}] was checked. Some partitions have archived later ones too. */
    public record Report(
            long eventCount,
            long fileCount,
            long afterOffset,
            long throughOffset,
            List<String> notices,
            List<String> problems) {}

    public Verifier(ObjectStore store, @Nullable Instant fromTime) {
        this.store = store;
        this.fromTime = fromTime;
    }

    public Report verifyArchive(boolean reindexes) {
        // A file is published after its commit, so the logs that are read next have each of these.
        List<String> storedKeys = store.listKeys(EventFile.ROOT_PREFIX);
        List<LogReader> readers =
                CommitLog.listLogs(store).stream().map(LogReader::new).toList();
        Set<String> committedKeys = readCommits(readers);
        long afterOffset = findAfterOffset(readers);
        long throughOffset = Math.max(afterOffset, findThroughOffset(readers));
        offsetCheck.reportGaps(afterOffset, throughOffset);

        Map<String, LocalDate> retainedDates = new Retention(store).readRetainedDates();
        retainedDates.forEach((tenant, date) ->
                notices.add("Retention has deleted the events of the tenant %s before %s.".formatted(tenant, date)));
        for (String key : storedKeys) {
            if (!committedKeys.contains(key) && !precedesCheckedCommits(key, readers)) {
                problems.add(key + " belongs to no commit.");
            }
        }
        filesByDay.keySet().removeIf(day -> Retention.isExpired(day, retainedDates));
        filesByDay.forEach(new FileCheck(store, reindexes, problems::add, notices::add)::checkDay);
        var eventCounts = filesByDay.values().stream()
                .flatMap(List::stream)
                .mapToLong(Commit.FileEntry::eventCount)
                .summaryStatistics();
        return new Report(eventCounts.getSum(), eventCounts.getCount(), afterOffset, throughOffset, notices, problems);
    }

    /** Returns the keys of the commits' files. Reading in the order of offsets keeps the holes in {@code offsetCheck} few. */
    private Set<String> readCommits(List<LogReader> readers) {
        Set<String> keys = new HashSet<>();
        Queue<LogReader> queue = new PriorityQueue<>(Comparator.comparingLong(LogReader::getThroughOffset));
        queue.addAll(readers);
        for (LogReader reader; (reader = queue.poll()) != null; ) {
            CommitLog.Entry entry = reader.readNextEntry();
            if (entry == null) {
                continue;
            }
            queue.add(reader);
            Commit commit = entry.commit();
            offsetCheck.addCommit(commit);
            for (Commit.FileEntry file : commit.files()) {
                keys.add(file.key());
                if (entry.isPublished()) {
                    filesByDay
                            .computeIfAbsent(TenantDay.parseKey(file.key()), _ -> new ArrayList<>())
                            .add(file);
                } else {
                    notices.add(file.key() + " is committed, and waits for a writer to publish it.");
                }
            }
        }
        return keys;
    }

    /** The commits before {@code fromTime} are not read, so the check starts after the highest offset that they can have. */
    private static long findAfterOffset(List<LogReader> readers) {
        return readers.stream()
                .map(reader -> reader.lastSkippedCommit)
                .filter(Objects::nonNull)
                .mapToLong(Commit::throughOffset)
                .max()
                .orElseGet(() -> readers.stream()
                        .mapToLong(reader -> reader.firstOffset)
                        .filter(offset -> offset >= 0)
                        .min()
                        .orElse(0));
    }

    /** Returns the lowest offset of the partitions that the subscription has now. A removed one has committed all its events. */
    private long findThroughOffset(List<LogReader> readers) {
        Map<Integer, Commit> lastCommits = new HashMap<>();
        readers.stream()
                .map(reader -> reader.lastCommit)
                .filter(Objects::nonNull)
                .forEach(commit -> lastCommits.put(commit.partition(), commit));
        int partitionCount = lastCommits.values().stream()
                .max(Comparator.comparingLong(Commit::throughOffset).thenComparing(Commit::time))
                .map(Commit::partitionCount)
                .orElse(1);
        long throughOffset = Long.MAX_VALUE;
        for (int partition = 0; partition < partitionCount; partition++) {
            Commit commit = lastCommits.get(partition);
            if (commit == null) {
                problems.add("Partition %d of %d has no commit.".formatted(partition, partitionCount));
            }
            throughOffset = Math.min(throughOffset, commit == null ? 0 : commit.throughOffset());
        }
        return throughOffset;
    }

    private static boolean precedesCheckedCommits(String key, List<LogReader> readers) {
        if (!EventFile.isValidKey(key)) {
            return false;
        }
        EventFile file = EventFile.parseKey(key);
        return readers.stream()
                .map(reader -> reader.lastSkippedCommit)
                .anyMatch(commit -> commit != null
                        && commit.partition() == file.getPartition()
                        && commit.number() >= file.getCommitNumber());
    }

    /** Reads one log, as it was at the start. */
    private final class LogReader {
        private final CommitLog log;
        private final long lastNumber;
        private final Queue<CommitLog.Entry> entries = new ArrayDeque<>();
        private long readNumber;
        private long firstOffset = -1;
        private @Nullable Commit lastSkippedCommit;
        private @Nullable Commit lastCommit;

        LogReader(CommitLog log) {
            this.log = log;
            lastNumber = log.findLastNumber();
            for (long high = lastNumber; fromTime != null && readNumber < high; ) {
                long middle = (readNumber + high + 1) / 2;
                Commit commit = log.readEntry(middle).commit();
                if (commit.time().isBefore(fromTime)) {
                    readNumber = middle;
                    lastSkippedCommit = commit;
                } else {
                    high = middle - 1;
                }
            }
            lastCommit = lastSkippedCommit;
        }

        long getThroughOffset() {
            return lastCommit == null ? 0 : lastCommit.throughOffset();
        }

        CommitLog.@Nullable Entry readNextEntry() {
            while (entries.isEmpty() && readNumber < lastNumber) {
                List<Long> numbers = LongStream.rangeClosed(readNumber + 1, lastNumber)
                        .limit(READ_AHEAD_COUNT)
                        .boxed()
                        .toList();
                Concurrency.mapRequests(numbers, this::tryReadEntry)
                        .flatMap(Optional::stream)
                        .forEach(entries::add);
                readNumber = numbers.getLast();
            }
            CommitLog.Entry entry = entries.poll();
            if (entry != null) {
                lastCommit = entry.commit();
                firstOffset = firstOffset < 0 ? lastCommit.afterOffset() : firstOffset;
            }
            return entry;
        }

        private Optional<CommitLog.Entry> tryReadEntry(long number) {
            try {
                return Optional.of(log.readEntry(number));
            } catch (ArchiveException exception) {
                problems.add(Objects.requireNonNull(exception.getMessage()));
                return Optional.empty();
            }
        }
    }
}

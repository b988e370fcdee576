package io.callswitch.archive.operations;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Journal;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the events that the index points to, within {@code tenant} and the times if those are set. */
public record CallSearch(
        ObjectStore store,
        @Nullable String tenant,
        @Nullable Instant fromTime,
        @Nullable Instant toTime) {
    private static final Comparator<Match> TIME_ORDER = Comparator.comparing(
                    (Match match) -> match.fields().time())
            .thenComparingLong(match -> match.fields().offset());

    private interface LineFilter {
        boolean acceptsLine(byte[] bytes, int start, int end);
    }

    /** An event, and its parsed fields. */
    public record Match(Event event, EventFields fields) {}

    /** Returns the call's first archived event, if any. */
    public List<Match> findCall(String callId) {
        List<Match> matches = new ArrayList<>();
        for (EventFile file : findFiles(IndexKeys.hashCallId(callId)).reversed()) {
            matches.addAll(readMatches(
                    List.of(file),
                    quoteId(callId),
                    (_, _, _) -> true,
                    event -> event.callId().equals(callId)));
            if (matches.stream().anyMatch(match -> match.fields().sequence() == 1)) {
                break;
            }
        }
        return matches.stream().min(TIME_ORDER).stream().toList();
    }

    /** Returns one event with {@code number} of each of up to {@code limit} calls, newest first. It is the call's first such event that was read. */
    public List<Match> findCalls(String number, int limit) {
        var matcher = new NumberMatcher(number);
        List<EventFile> files = findFiles(matcher.getKey());
        Map<String, Match> matchesByCallId = new HashMap<>();
        List<Match> newest = List.of();
        for (int start = 0; start < files.size(); start += Concurrency.FILE_TASK_COUNT) {
            if (newest.size() == limit
                    && !files.get(start)
                            .getEndTime()
                            .isAfter(newest.getLast().event().getTime())) {
                break;
            }
            List<EventFile> batch = files.subList(start, Math.min(files.size(), start + Concurrency.FILE_TASK_COUNT));
            for (Match match : readMatches(batch, "", matcher::mayMatchLine, matcher::matchesEvent)) {
                matchesByCallId.merge(
                        match.fields().callId(),
                        match,
                        (first, second) -> TIME_ORDER.compare(first, second) <= 0 ? first : second);
            }
            newest = matchesByCallId.values().stream()
                    .sorted(TIME_ORDER.reversed())
                    .limit(limit)
                    .toList();
        }
        return newest;
    }

    /** Returns an empty journal for an unknown call. It is truncated if a sequence below its last is absent. */
    public Journal readJournal(String callId) {
        List<Event> events = new ArrayList<>();
        List<String> successorIds = new ArrayList<>();
        List<EventFile> files = findFiles(IndexKeys.hashCallId(callId));
        for (Match match : readMatches(files, quoteId(callId), (_, _, _) -> true, _ -> true)) {
            Event event = match.event();
            if (match.fields().callId().equals(callId)) {
                events.add(event);
            }
            if (event.getSources().stream().anyMatch(source -> source.callId().equals(callId))) {
                event.getTargets().forEach(target -> successorIds.add(target.callId()));
            }
        }
        events.sort(Comparator.comparingLong(Event::getOffset));
        long[] sequences = events.stream()
                .mapToLong(Event::getSequence)
                .filter(sequence -> sequence > 0)
                .distinct()
                .sorted()
                .toArray();
        return new Journal(
                events, sequences.length == 0 || sequences[sequences.length - 1] != sequences.length, successorIds);
    }

    private static String quoteId(String callId) {
        return '"' + callId + '"';
    }

    /** Returns the files in descending order of their end. */
    private List<EventFile> findFiles(long key) {
        return new ArchiveIndex(store)
                .findFiles(LongSet.of(key), this::includesDay).stream()
                        .filter(file -> (fromTime == null || file.getEndTime().isAfter(fromTime))
                                && (toTime == null || file.getStartTime().isBefore(toTime)))
                        .sorted(Comparator.comparing(EventFile::getEndTime).reversed())
                        .toList();
    }

    private boolean includesDay(TenantDay day) {
        return (tenant == null || tenant.equals(day.tenant()))
                && (fromTime == null || !day.date().isBefore(LocalDate.ofInstant(fromTime, ZoneOffset.UTC)))
                && (toTime == null || !day.date().isAfter(LocalDate.ofInstant(toTime, ZoneOffset.UTC)));
    }

    private boolean includesTime(String text) {
        return (fromTime == null || !Instant.parse(text).isBefore(fromTime))
                && (toTime == null || Instant.parse(text).isBefore(toTime));
    }

    /** {@code substring} and {@code lineFilter} spare the parsing of the lines that they reject. */
    private List<Match> readMatches(
            List<EventFile> files, String substring, LineFilter lineFilter, Predicate<EventFields> eventFilter) {
        Function<EventFile, List<Match>> readFile = file -> {
            List<Match> matches = new ArrayList<>();
            boolean exists = file.readLines(store, substring, (bytes, start, end) -> {
                if (lineFilter.acceptsLine(bytes, start, end)) {
                    EventFields fields = EventFields.parseEvent(bytes, start, end);
                    if (eventFilter.test(fields) && includesTime(fields.time())) {
                        matches.add(new Match(Event.fromJson(Arrays.copyOfRange(bytes, start, end)), fields));
                    }
                }
            });
            if (!exists && !Retention.isExpired(file.day(), new Retention(store).readRetainedDates())) {
                throw new ArchiveException(file.getKey() + " is missing. Run 'archive verify'.");
            }
            return matches;
        };
        return Concurrency.mapFiles(files, readFile).flatMap(List::stream).toList();
    }
}

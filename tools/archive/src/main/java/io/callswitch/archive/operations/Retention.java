package io.callswitch.archive.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.CommitLog;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import io.callswitch.archive.writer.Publisher;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes whole days. It first records each tenant's oldest retained date, so that a deleted file is not mistaken for a lost one. */
public record Retention(ObjectStore store) {
    private static final String ROOT_PREFIX = "retention/";

    /** Returns the oldest retained date of each tenant that has lost a day to retention. */
    public SortedMap<String, LocalDate> readRetainedDates() {
        SortedMap<String, LocalDate> dates = new TreeMap<>();
        Concurrency.mapRequests(
                        store.listKeys(ROOT_PREFIX),
                        key -> Map.entry(
                                TenantDay.parseTenant(key),
                                parseDate(key, Objects.requireNonNull(store.readObject(key)))))
                .forEach(entry -> dates.put(entry.getKey(), entry.getValue()));
        return dates;
    }

    static boolean isExpired(TenantDay day, Map<String, LocalDate> retainedDates) {
        return day.date().isBefore(retainedDates.getOrDefault(day.tenant(), LocalDate.MIN));
    }

    /** Returns the days that ended at least their tenant's retention before {@code now}. A tenant with a null retention has none. */
    public List<TenantDay> listExpiredDays(Function<String, @Nullable Duration> findRetention, Instant now) {
        return streamRootPrefixes()
                .flatMap(prefix -> store.listPrefixes(prefix).stream())
                .filter(prefix -> prefix.matches(".*/tenant=[^/]+/"))
                .flatMap(prefix -> store.listPrefixes(prefix).stream())
                .filter(prefix -> prefix.matches(".*/date=\\d{4}-\\d\\d-\\d\\d/"))
                .map(TenantDay::parseKey)
                .distinct()
                .filter(day -> {
                    Duration retention = findRetention.apply(day.tenant());
                    return retention != null
                            && day.date().isBefore(LocalDate.ofInstant(now.minus(retention), ZoneOffset.UTC));
                })
                .sorted(Comparator.comparing(TenantDay::tenant).thenComparing(TenantDay::date))
                .toList();
    }

    /** Publishes the commits of killed writers, whose log entries would otherwise keep expired events. */
    public void publishCommits() {
        CommitLog.listLogs(store).forEach(Publisher::publishLastEntry);
    }

    public void deleteDay(TenantDay day) {
        String key = ROOT_PREFIX + TenantDay.formatTenant(day.tenant());
        byte[] content = (day.date().plusDays(1) + "\n").getBytes(UTF_8);
        for (boolean recorded = false; !recorded; ) {
            StoredObject marker = store.readObject(key);
            recorded = marker == null
                    ? store.createObject(key, content)
                    : parseDate(key, marker).isAfter(day.date()) || store.replaceObject(key, marker.version(), content);
        }
        streamRootPrefixes().forEach(prefix -> store.deletePrefix(day.formatPrefix(prefix)));
    }

    private static Stream<String> streamRootPrefixes() {
        return Stream.concat(ArchiveIndex.getRootPrefixes().stream(), Stream.of(EventFile.ROOT_PREFIX));
    }

    private static LocalDate parseDate(String key, StoredObject marker) {
        try {
            return LocalDate.parse(new String(marker.content(), UTF_8).strip());
        } catch (DateTimeParseException exception) {
            throw new ArchiveException(key, exception);
        }
    }
}

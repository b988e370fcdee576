package io.callswitch.archive.writer;

import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.store.ObjectStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Recognizes an archived event that comes again under another offset, after a recovery. It keeps its {@code time}, so it can only be in a file whose
 * name covers that time, of any partition.
 */
final class RepeatFilter {
    private static final long MAX_CACHED_EVENT_COUNT = 2_000_000;

    private final ObjectStore store;
    private final Map<String, List<TimedFile>> filesByHour = new HashMap<>();
    private final SequencedMap<EventFile, long[]> identitiesByFile =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private long cachedEventCount;

    private record TimedFile(EventFile file, long startSecond, long endSecond) {}

    RepeatFilter(ObjectStore store) {
        this.store = store;
    }

    /** Tries the files of {@code partition} first, which have the event unless the partition count has changed. */
    boolean isArchived(EventFields event, int partition) {
        Instant time = Instant.parse(event.time());
        String prefix = new TenantDay(event.tenant(), LocalDate.ofInstant(time, ZoneOffset.UTC))
                        .formatPrefix(EventFile.ROOT_PREFIX)
                + "hour=" + event.time().substring("2027-01-08T".length(), "2027-01-08T09".length()) + "/";
        long identity = event.hashIdentity();
        for (TimedFile candidate : filesByHour.computeIfAbsent(prefix, _ -> listFiles(prefix, partition))) {
            if (candidate.startSecond() <= time.getEpochSecond()
                    && time.getEpochSecond() < candidate.endSecond()
                    && Arrays.binarySearch(loadIdentities(candidate.file()), identity) >= 0) {
                return true;
            }
        }
        return false;
    }

    private List<TimedFile> listFiles(String prefix, int partition) {
        return store.listKeys(prefix).stream()
                .filter(EventFile::isValidKey)
                .map(EventFile::parseKey)
                .sorted(Comparator.comparing(file -> file.getPartition() != partition))
                .map(file -> new TimedFile(
                        file,
                        file.getStartTime().getEpochSecond(),
                        file.getEndTime().getEpochSecond()))
                .toList();
    }

    private long[] loadIdentities(EventFile file) {
        long[] identities = identitiesByFile.get(file);
        if (identities == null) {
            var hashes = new LongArrayList();
            file.readLines(
                    store,
                    (bytes, start, end) ->
                            hashes.add(EventFields.parseEvent(bytes, start, end).hashIdentity()));
            identities = hashes.longStream().sorted().toArray();
            while (cachedEventCount > MAX_CACHED_EVENT_COUNT) {
                cachedEventCount -= identitiesByFile.pollFirstEntry().getValue().length;
            }
            identitiesByFile.put(file, identities);
            cachedEventCount += identities.length;
        }
        return identities;
    }
}

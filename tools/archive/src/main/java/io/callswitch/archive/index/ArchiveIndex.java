package io.callswitch.archive.index;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Maps keys to event files. Each new file gets a pending run, which any process may later merge into its day's last merged run.
 *
 * <p>No entry is lost: a merged run changes only by a conditional write and is never deleted before its day, and a pending run is deleted only after
 * such a write has its entries. A reader sees every entry, because it reads the pending runs before it lists the merged ones.
 */
public final class ArchiveIndex {
    private static final String PENDING_PREFIX = "index/pending/";
    private static final String MERGED_PREFIX = "index/merged/";
    private static final String RUN_SUFFIX = ".index";

    /** Each merge rewrites the last run, and each search reads a bucket of every run. This size balances the two. */
    private static final int FULL_RUN_BYTES = 16 << 20;

    private static final int MAX_MERGED_FILE_COUNT = 64;

    private final ObjectStore store;

    public ArchiveIndex(ObjectStore store) {
        this.store = store;
    }

    public void addFile(EventFile file, IndexKeys keys) {
        store.putObject(formatPendingKey(file), new IndexRun(List.of(file.name()), keys.toSortedArray()).encodeRun());
    }

    /** Returns every file with any of {@code keys}, and rarely another one. */
    public Set<EventFile> findFiles(LongSet keys, Predicate<TenantDay> scope) {
        Set<EventFile> files = new HashSet<>();
        for (String prefix : List.of(PENDING_PREFIX, MERGED_PREFIX)) {
            Concurrency.mapRequests(listRuns(prefix, scope), runKey -> {
                        TenantDay day = TenantDay.parseKey(runKey);
                        return IndexRun.findFileNames(store, runKey, keys).stream()
                                .map(name -> new EventFile(day, name))
                                .toList();
                    })
                    .forEach(files::addAll);
        }
        return files;
    }

    /** Merges the day's pending runs until fewer than {@code minCount} remain, and at least once if that is 0. */
    public void mergePendingRuns(TenantDay day, int minCount) {
        List<String> pendingKeys = listRuns(day.formatPrefix(PENDING_PREFIX), _ -> true);
        int index = 0;
        while (pendingKeys.size() - index >= minCount) {
            List<String> batch =
                    pendingKeys.subList(index, Math.min(index + MAX_MERGED_FILE_COUNT, pendingKeys.size()));
            if (tryMerge(day, batch)) {
                if (batch.isEmpty()) {
                    return;
                }
                index += batch.size();
            }
        }
    }

    /**
     * Removes {@code key} from the entries of {@code files}, all of {@code day}.
     *
     * <p>A concurrent merge cannot bring it back. That merge read its target before any pending run. If it read one with {@code key}, it
     * did so before the deletions here, so the final empty merge makes its write fail, unless that write precedes the removal below.
     */
    public void removeKey(TenantDay day, long key, Set<String> fileNames) {
        mergePendingRuns(day, 0);
        for (String runKey : listRuns(day.formatPrefix(MERGED_PREFIX), _ -> true)) {
            boolean done = IndexRun.findFileNames(store, runKey, LongSet.of(key)).stream()
                    .noneMatch(fileNames::contains);
            for (StoredObject object; !done && (object = store.readObject(runKey)) != null; ) {
                IndexRun run = IndexRun.decodeRun(runKey, object.content());
                long[] entries = LongStream.of(run.entries())
                        .filter(entry -> IndexRun.getKey(entry) != key
                                || !fileNames.contains(run.fileNames().get(IndexRun.getFileIndex(entry))))
                        .toArray();
                done = store.replaceObject(
                        runKey, object.version(), new IndexRun(run.fileNames(), entries).encodeRun());
            }
        }
    }

    /** Returns the sum of the keys of each file that the day's index has, by the file's name. */
    public Map<String, Long> readChecksums(TenantDay day, Consumer<String> problemListener) {
        Map<String, Long> checksums = new HashMap<>();
        for (String prefix : List.of(PENDING_PREFIX, MERGED_PREFIX)) {
            for (String runKey : listRuns(day.formatPrefix(prefix), _ -> true)) {
                try {
                    readRun(runKey).forEach(run -> {
                        long[] sums = new long[run.fileNames().size()];
                        for (long entry : run.entries()) {
                            sums[IndexRun.getFileIndex(entry)] += IndexRun.getKey(entry);
                        }
                        for (int index = 0; index < sums.length; index++) {
                            checksums.put(run.fileNames().get(index), sums[index]);
                        }
                    });
                } catch (ArchiveException exception) {
                    problemListener.accept(Objects.requireNonNull(exception.getMessage()));
                }
            }
        }
        return checksums;
    }

    /** Returns the prefixes below which every object is in a directory of its tenant and day. */
    public static List<String> getRootPrefixes() {
        return List.of(PENDING_PREFIX, MERGED_PREFIX);
    }

    private boolean tryMerge(TenantDay day, List<String> pendingKeys) {
        String prefix = day.formatPrefix(MERGED_PREFIX);
        List<String> runKeys = listRuns(prefix, _ -> true);
        StoredObject last = runKeys.isEmpty() ? null : store.readObject(runKeys.getLast());
        List<IndexRun> pendingRuns = new ArrayList<>();
        Concurrency.mapRequests(pendingKeys, this::readRun).forEach(run -> run.forEach(pendingRuns::add));
        boolean written;
        if (last != null && last.content().length < FULL_RUN_BYTES) {
            IndexRun base = IndexRun.decodeRun(runKeys.getLast(), last.content());
            written = store.replaceObject(
                    runKeys.getLast(),
                    last.version(),
                    IndexRun.mergeRuns(base, pendingRuns).encodeRun());
        } else {
            int number = runKeys.isEmpty()
                    ? 0
                    : Integer.parseInt(
                            runKeys.getLast().substring(prefix.length()).replace(RUN_SUFFIX, ""));
            written = store.createObject(
                    String.format(Locale.ROOT, "%s%06d%s", prefix, number + 1, RUN_SUFFIX),
                    IndexRun.mergeRuns(IndexRun.EMPTY, pendingRuns).encodeRun());
        }
        if (written) {
            pendingKeys.forEach(store::deleteObject);
        }
        return written;
    }

    private Stream<IndexRun> readRun(String runKey) {
        StoredObject object = store.readObject(runKey);
        return object == null ? Stream.empty() : Stream.of(IndexRun.decodeRun(runKey, object.content()));
    }

    private List<String> listRuns(String prefix, Predicate<TenantDay> scope) {
        return store.listKeys(prefix).stream()
                .filter(key -> key.endsWith(RUN_SUFFIX) && scope.test(TenantDay.parseKey(key)))
                .toList();
    }

    private static String formatPendingKey(EventFile file) {
        return file.day().formatPrefix(PENDING_PREFIX) + file.name().replace('/', '-') + RUN_SUFFIX;
    }
}

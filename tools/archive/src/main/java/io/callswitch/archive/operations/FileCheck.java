package io.callswitch.archive.operations;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.archive.store.ObjectStore;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Compares the files of one day with their commits and with the index. */
record FileCheck(ObjectStore store, boolean reindexes, Consumer<String> onProblem, Consumer<String> onNotice) {
    void checkDay(TenantDay day, List<Commit.FileEntry> entries) {
        Map<String, Long> indexChecksums = new ArchiveIndex(store).readChecksums(day, onProblem);
        Concurrency.mapFiles(entries, entry -> {
                    try {
                        checkFile(entry, indexChecksums);
                    } catch (ArchiveException exception) {
                        onProblem.accept(Objects.requireNonNull(exception.getMessage()));
                    }
                    return entry;
                })
                .forEach(_ -> {});
        if (reindexes) {
            new ArchiveIndex(store).mergePendingRuns(day, 1);
        }
    }

    private void checkFile(Commit.FileEntry entry, Map<String, Long> indexChecksums) {
        EventFile file = EventFile.parseKey(entry.key());
        var checksums = new LongSummaryStatistics();
        var keys = new IndexKeys();
        boolean exists = file.readLines(store, (bytes, start, end) -> {
            EventFields event = EventFields.parseEvent(bytes, start, end);
            checksums.accept(event.computeChecksum());
            keys.addEvent(event);
        });
        Long indexChecksum = indexChecksums.get(file.name());
        if (!exists) {
            onProblem.accept("%s is missing, with %d events.".formatted(entry.key(), entry.eventCount()));
        } else if (checksums.getCount() != entry.eventCount() || checksums.getSum() != entry.checksum()) {
            onProblem.accept("%s has %d events, which differ from the %d of its commit."
                    .formatted(entry.key(), checksums.getCount(), entry.eventCount()));
        } else if (indexChecksum == null && reindexes) {
            new ArchiveIndex(store).addFile(file, keys);
            onNotice.accept("Indexed " + entry.key() + ".");
        } else if (indexChecksum == null) {
            onProblem.accept(entry.key() + " is not in the index. Run 'archive verify --reindex'.");
        } else if (indexChecksum != keys.computeChecksum()) {
            onProblem.accept(entry.key() + " differs from its index. If an erasure was interrupted, repeat it.");
        }
    }
}

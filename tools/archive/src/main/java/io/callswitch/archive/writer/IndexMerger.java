package io.callswitch.archive.writer;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the pending runs few, for the days to which this process writes. A search is only slower without it. */
final class IndexMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexMerger.class);
    private static final int MIN_PENDING_COUNT = 32;

    private final ArchiveIndex index;

    /** Whether each day has new files since its last merge. */
    private final Map<TenantDay, Boolean> changesByDay = new ConcurrentHashMap<>();

    IndexMerger(ArchiveIndex index) {
        this.index = index;
    }

    void recordCommit(Commit commit) {
        commit.files().forEach(file -> changesByDay.put(TenantDay.parseKey(file.key()), true));
    }

    void mergeRuns() {
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        for (TenantDay day : List.copyOf(changesByDay.keySet())) {
            try {
                if (changesByDay.replace(day, true, false)) {
                    index.mergePendingRuns(day, MIN_PENDING_COUNT);
                } else if (day.date().isBefore(today)) {
                    index.mergePendingRuns(day, 1);
                    changesByDay.remove(day, false);
                }
            } catch (UncheckedIOException | ArchiveException exception) {
                LOGGER.warn("Cannot merge the index of {}: {}", day, exception.getMessage());
            }
        }
    }
}

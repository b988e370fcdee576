package io.callswitch.archive.writer;

import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.CommitLog;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a commit's files from its log entry to where queries read them. Any process may do so, any number of times. */
public final class Publisher {
    private Publisher() {}

    /** Returns the log's last commit once it is published, or null if there is none. */
    public static @Nullable Commit publishLastEntry(CommitLog log) {
        CommitLog.Entry entry = log.readLastEntry();
        if (entry == null) {
            return null;
        }
        publishEntry(log, entry, List.of());
        return entry.commit();
    }

    /** {@code keys} has an element for each file, or is empty. A file that exists is kept, because it may have been erased from since. */
    static void publishEntry(CommitLog log, CommitLog.Entry entry, List<IndexKeys> keys) {
        if (entry.isPublished()) {
            return;
        }
        ObjectStore store = log.store();
        List<EventFile> files = entry.commit().files().stream()
                .map(file -> EventFile.parseKey(file.key()))
                .toList();
        Concurrency.mapFiles(IntStream.range(0, files.size()).boxed().toList(), index -> {
                    EventFile file = files.get(index);
                    if (store.createObject(file.getKey(), entry.contents().get(index)) && !keys.isEmpty()) {
                        new ArchiveIndex(store).addFile(file, keys.get(index));
                    } else {
                        indexStoredFile(store, file);
                    }
                    return file;
                })
                .forEach(_ -> {});
        if (log.isPublished(entry.commit())) {
            // An erasure may have run while this process was paused, so the keys just written may include the erased
            // one.
            files.forEach(file -> indexStoredFile(store, file));
        } else {
            log.markPublished(entry.commit());
        }
    }

    private static void indexStoredFile(ObjectStore store, EventFile file) {
        StoredObject object = store.readObject(file.getKey());
        if (object != null) {
            new ArchiveIndex(store).addFile(file, IndexKeys.collectKeys(file, object.content()));
        }
    }
}

package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.runtime.Disk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The runs that cover the retained events. One worker owns it. It holds nothing that the events do not, so after damage
 * or a recovery of the feed it starts again at the retention floor.
 */
final class HistoryIndex {
    private static final long FORMAT_VERSION = 3;

    /** Holds the format version, the generation, the last stored offset, and the calls that are live at that offset. */
    private static final String CHECKPOINT_NAME = "checkpoint";

    private static final int CHECKPOINT_HEADER_SIZE = 3;

    /** Bounds the events that a restart indexes again. */
    private static final int MAX_EVENTS_PER_POSTING = 2;

    private final IndexFiles files;
    private final int runPostingCount;
    private final List<StoredRun> storedRuns = new ArrayList<>();
    private final LongArrayList postingBuffer = new LongArrayList();
    private EventIndexer indexer = new EventIndexer(new ActiveRun(1, 0, postingBuffer));
    private @Nullable Generation generation;
    private long floorOffset;

    /** A run is stored once it has {@code runPostingCount} postings. */
    HistoryIndex(Disk disk, int runPostingCount) {
        files = new IndexFiles(disk);
        this.runPostingCount = runPostingCount;
    }

    long getLastOffset() {
        return indexer.getRun().getLastOffset();
    }

    long getFloorOffset() {
        return floorOffset;
    }

    long estimateFileBytes() {
        return storedRuns.stream().mapToLong(StoredRun::estimateFileBytes).sum();
    }

    /** Returns the runs, oldest first. */
    List<IndexRun> listRuns() {
        List<IndexRun> runs = new ArrayList<>(storedRuns);
        runs.add(indexer.getRun());
        return runs;
    }

    IndexedLiveCalls getLiveCalls() {
        return indexer.getLiveCalls();
    }

    boolean hasDirectory() {
        return files.hasDirectory();
    }

    /** Adopts the feed's generation and retention floor. The first call reads the files. */
    void updateBounds(Generation feedGeneration, long feedFloorOffset) {
        Generation previousGeneration = generation;
        generation = feedGeneration;
        floorOffset = feedFloorOffset;
        boolean isCurrent = previousGeneration == null ? tryReadFiles() : previousGeneration.equals(feedGeneration);
        if (!isCurrent || getLastOffset() < floorOffset) {
            clear();
        }
        while (!storedRuns.isEmpty() && storedRuns.getFirst().getLastOffset() <= floorOffset) {
            files.deleteFiles(storedRuns.removeFirst().getFileNames());
        }
    }

    /** Adds the events of {@code batch} that continue the index. */
    void addEvents(EventBatch batch) {
        ActiveRun run = indexer.getRun();
        if (batch.getFirstOffset() > run.getLastOffset() + 1 || batch.getLastOffset() <= run.getLastOffset()) {
            return;
        }
        indexer.addEvents(batch.sliceAfter(run.getLastOffset()));
        if (Math.max(run.countPostings(), (run.getLastOffset() - run.firstOffset) / MAX_EVENTS_PER_POSTING)
                >= runPostingCount) {
            storedRuns.add(StoredRun.writeRun(files, run));
            postingBuffer.clear();
            postingBuffer.addAll(createCheckpointHeader(run.getLastOffset()));
            getLiveCalls().writeCalls(postingBuffer);
            files.replaceFile(CHECKPOINT_NAME, postingBuffer);
            startRun(run.getLastOffset() + 1);
        }
    }

    void clear() {
        List<String> names = files.listFiles();
        files.deleteFiles(names.stream().filter(CHECKPOINT_NAME::equals).toList());
        files.deleteFiles(names);
        storedRuns.clear();
        indexer = new EventIndexer(new ActiveRun(floorOffset + 1, 0, postingBuffer));
    }

    private void startRun(long firstOffset) {
        indexer.setRun(new ActiveRun(firstOffset, getLiveCalls().findMaxStartMicros(), postingBuffer));
    }

    private boolean tryReadFiles() {
        List<String> unusedNames = new ArrayList<>(files.listFiles());
        if (!unusedNames.remove(CHECKPOINT_NAME)) {
            return false;
        }
        LongList checkpoint = files.readFile(CHECKPOINT_NAME);
        long lastOffset = checkpoint.getLong(CHECKPOINT_HEADER_SIZE - 1);
        if (!checkpoint.subList(0, CHECKPOINT_HEADER_SIZE).equals(createCheckpointHeader(lastOffset))) {
            return false;
        }
        for (long offset = lastOffset; offset > floorOffset; offset = storedRuns.getFirst().firstOffset - 1) {
            storedRuns.addFirst(StoredRun.readRun(files, offset));
            unusedNames.removeAll(storedRuns.getFirst().getFileNames());
        }
        files.deleteFiles(unusedNames);
        getLiveCalls().readCalls(checkpoint.subList(CHECKPOINT_HEADER_SIZE, checkpoint.size()));
        startRun(lastOffset + 1);
        return true;
    }

    private LongList createCheckpointHeader(long lastOffset) {
        return LongList.of(FORMAT_VERSION, Objects.requireNonNull(generation).number(), lastOffset);
    }
}

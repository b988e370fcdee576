package io.callswitch.delivery;

import io.callswitch.protocol.Problem;
import io.callswitch.runtime.CycleEndTask;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Schedules the readers of stored events on one loop. They take turns within a small budget per cycle, so a live round
 * waits for at most that much work, however many readers there are. A reader whose consumer is slow is not here at all.
 */
final class CatchUp implements PageLoader.Listener {
    /** With more readers, their own reads keep the workers busy, and pages read ahead would evict each other. */
    private static final int MAX_READERS_FOR_READ_AHEAD = 4;

    private static final int READ_AHEAD_PAGES = 4;

    private final LoopContext context;
    private final PageLoader loader;
    private final CycleEndTask readTask;
    private final Queue<BacklogReader> readyReaders = new ArrayDeque<>();

    /** The readers whose next page is not loaded, longest wait first. */
    private final Queue<BacklogReader> waitingReaders = new ArrayDeque<>();

    private boolean prefersNearestReader;

    CatchUp(LoopContext context, LiveFanOut fanOut) {
        this.context = context;
        loader = new PageLoader(context, fanOut, this);
        readTask = new CycleEndTask(context.scheduler(), this::serveReaders);
    }

    int getReaderCount() {
        return readyReaders.size() + waitingReaders.size();
    }

    /** Adds a reader, and calls none of its methods before returning. */
    void addReader(BacklogReader reader) {
        readyReaders.add(reader);
        readTask.requestRun();
    }

    @Override
    public void onPageLoaded(EventPage page) {
        removeWaitingReaders(reader -> page.containsOffset(reader.getPosition() + 1))
                .forEach(this::addReader);
        requestMissingPages();
    }

    @Override
    public void onLoadFailed(long afterOffset, Problem problem) {
        removeWaitingReaders(reader -> reader.getPosition() == afterOffset)
                .forEach(reader -> reader.onReadFailed(problem));
        requestMissingPages();
    }

    private void serveReaders() {
        var budget = new ScanBudget(context.settings());
        while (!readyReaders.isEmpty() && !budget.isSpent()) {
            BacklogReader reader = readyReaders.remove();
            if (reader.continueReading()) {
                serveReader(reader, budget);
            }
        }
        if (!readyReaders.isEmpty()) {
            context.scheduler().execute(readTask::requestRun);
        }
    }

    private void serveReader(BacklogReader reader, ScanBudget budget) {
        EventPage page = loader.findLoadedPage(reader.getPosition() + 1);
        if (page == null) {
            waitingReaders.add(reader);
            requestPages(reader);
            return;
        }
        reader.readPage(page, budget);
        if (reader.getPosition() == page.getLastOffset() && getReaderCount() == 0) {
            loader.releasePage(page);
        }
        // Checked at once, because by the reader's next turn another live round may have passed it.
        if (reader.continueReading()) {
            readyReaders.add(reader);
            requestPages(reader);
        }
    }

    /**
     * Every other load goes to the reader that is nearest to live. With equal shares only, enough readers would all read
     * more slowly than the feed grows, and none would ever leave.
     */
    private void requestMissingPages() {
        prefersNearestReader = !prefersNearestReader;
        if (prefersNearestReader && !waitingReaders.isEmpty()) {
            requestPages(Collections.max(waitingReaders, Comparator.comparingLong(BacklogReader::getPosition)));
        }
        for (Iterator<BacklogReader> readers = waitingReaders.iterator(); readers.hasNext() && loader.hasCapacity(); ) {
            BacklogReader reader = readers.next();
            if (loader.findLoadedPage(reader.getPosition() + 1) == null) {
                requestPages(reader);
            } else {
                // A live round has supplied its events meanwhile.
                readers.remove();
                addReader(reader);
            }
        }
    }

    private void requestPages(BacklogReader reader) {
        int pageCount = getReaderCount() <= MAX_READERS_FOR_READ_AHEAD ? 1 + READ_AHEAD_PAGES : 1;
        loader.requestPages(reader.getPosition(), pageCount, reader.needsAllJson());
    }

    private List<BacklogReader> removeWaitingReaders(Predicate<BacklogReader> condition) {
        List<BacklogReader> readers = waitingReaders.stream().filter(condition).toList();
        waitingReaders.removeIf(condition);
        return readers;
    }
}

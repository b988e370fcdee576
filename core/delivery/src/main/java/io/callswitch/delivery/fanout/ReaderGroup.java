package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.stream.StreamReader;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Problem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Readers that pass the feed together, so that each page is read, matched and rendered once for all of them. A group that has
 * more to read collects a stream's events over several steps, so an event costs less the further its group is behind.
 *
 * <p>No event is lost or repeated, because of one invariant: a stream has been sent every event of its selection through the
 * higher of its own position and {@link Selection#getSentOffset}. It joins only a group whose {@code offset} is at most its
 * position, skips the events up to that position, and takes the higher of the two as its position when it leaves.
 */
final class ReaderGroup {
    /** Matching this much costs about as much as one write. Holding events for longer would save little, and keep their pages in memory. */
    private static final int MATCHED_BYTES_PER_WRITE = 16 << 10;

    private static final int MAX_STEPS_PER_WRITE = 32;

    /** A scanner passes most events by their signatures. */
    private static final int SCANNED_BYTES_PER_MICROSECOND = 30_000;

    private static final int MAX_STEP_FACTOR = 4;
    private static final int RECENT_STEP_COUNT = 6;
    /** By default, a feed is fast from 16 MB/s. A loop alone renders a slower one ten times as fast as it grows. */
    private static final int CACHED_TO_FAST_FEED_BYTES_RATIO = 20;

    private static final int MAX_SEARCHED_CALL_COUNT = 256;

    private static final int MICROS_PER_MOVED_STREAM = 2;

    private final LoopContext context;
    private final boolean live;
    private final String application;
    private final long timedAfterOffset;
    private final Map<RenderingKey, Selection> selections = new LinkedHashMap<>();
    private final SelectionIndex index;
    private final List<PageScanner> scanners = new ArrayList<>(0);

    /** The selections with pending events that may wait for more. */
    private final List<Selection> collectingSelections = new ArrayList<>();

    /** The selections whose pending events must be sent before the next step. */
    private final Queue<Selection> dueSelections = new ArrayDeque<>();

    /** The pages of the latest step, while unfiltered streams have yet to send their encodings. */
    private List<EventPage> encodedPages = List.of();

    /** The pages whose latency is recorded once no event is pending. */
    private List<EventBatch> untimedPages = new ArrayList<>();

    private long offset;
    private int streamCount;

    /** The size of the pages that were matched since no selection had a pending event. */
    private long collectedBytes;

    /** The size of this group's next read from the feed, or 0 before the first. */
    int readBytes;

    /** The pages through this offset were offered to the helper threads. */
    long preparedOffset;

    /** No event through this offset matters to any of the present readers. */
    private long unrelatedOffset;
    /** Counts the readers that have joined, each of which outdates a search for {@link #unrelatedOffset}. */
    private long joinCount;

    /**
     * Creates an empty group.
     *
     * @param live whether this is a loop's group at the end, into which all others merge
     * @param application the application in whose turns the group reads
     * @param timedAfterOffset the end of the feed when the group began to wait. The age of an earlier event is no delay of this gateway.
     */
    ReaderGroup(LoopContext context, long offset, boolean live, String application, long timedAfterOffset) {
        this.context = context;
        this.offset = offset;
        this.live = live;
        this.application = application;
        this.timedAfterOffset = timedAfterOffset;
        index = new SelectionIndex(context);
    }

    /** Returns the last offset that the group has matched. */
    long getOffset() {
        return offset;
    }

    String getApplication() {
        return application;
    }

    int getStreamCount() {
        return streamCount;
    }

    int countReaders() {
        return streamCount + scanners.size();
    }

    boolean isEmpty() {
        return countReaders() == 0;
    }

    /**
     * The helper threads share a large step better, since it ends only with their last part. A lagging group makes large steps if it
     * selects few events, or if the feed is so fast that it could not gain on it otherwise. {@code recentBytes} is the feed's last 200 ms.
     */
    long getStepBytes(long recentBytes) {
        long minStepBytes = context.settings().stepBytes();
        double factor =
                Math.max(1 / index.getSelectedFraction(), (double) recentBytes / RECENT_STEP_COUNT / minStepBytes);
        return (live ? 1 : (long) Math.min(MAX_STEP_FACTOR, factor)) * minStepBytes;
    }

    /** Returns the encoders for which helper threads should prepare the next pages. There are none unless the feed is fast, and the group needs all of it. */
    List<PageEncoder> listEncodersToPrepare(long recentBytes) {
        return recentBytes >= context.settings().pageCacheBytes() / CACHED_TO_FAST_FEED_BYTES_RATIO
                ? index.listWholePageEncoders()
                : List.of();
    }

    boolean hasPendingEvents() {
        return !collectingSelections.isEmpty() || !dueSelections.isEmpty();
    }

    /** Sets the offset of an empty group, or passes events that matter to no reader. */
    void skipTo(long newOffset) {
        sendAllEvents(WorkBudget.createUnlimited());
        offset = newOffset;
    }

    /** The position of {@code reader} must be at least the group's offset. */
    void addReader(StreamReader reader) {
        Selection selection = selections.computeIfAbsent(RenderingKey.of(reader), key -> {
            var created = new Selection(this, key, reader.getMatcher());
            index.addSelection(created);
            return created;
        });
        selection.readers.add(reader);
        recordJoin();
        streamCount++;
        reader.onJoined(selection, live);
    }

    void removeReader(Selection selection, StreamReader reader) {
        selection.readers.remove(selection.readers.lastIndexOf(reader));
        streamCount--;
        if (selection.readers.isEmpty()) {
            selections.remove(selection.key);
            index.removeSelection(selection);
        }
    }

    /** The position of {@code scanner} must be at least the group's offset. */
    void addScanner(PageScanner scanner) {
        scanners.add(scanner);
        recordJoin();
    }

    private void recordJoin() {
        joinCount++;
        unrelatedOffset = 0;
    }

    long getUnrelatedOffset() {
        return unrelatedOffset;
    }

    /** Returns the receiver of a search that starts at the present offset. It ignores the result if the group has changed by then. */
    LongConsumer prepareSearch() {
        long searchJoinCount = joinCount;
        long searchOffset = offset;
        return foundOffset -> {
            if (joinCount == searchJoinCount && offset == searchOffset) {
                unrelatedOffset = foundOffset;
            }
        };
    }

    /** Returns the calls that the readers follow, if they are few and no reader can match an event of another call. Otherwise the result is empty. */
    Set<String> collectFollowedCalls() {
        if (live || !scanners.isEmpty()) {
            return Set.of();
        }
        Set<String> callIds = new HashSet<>();
        for (Selection selection : selections.values()) {
            Filter filter = selection.matcher.getFilter();
            if (filter.getCallIdsCount() == 0
                    || filter.getInteractionIdsCount() > 0
                    || callIds.size() + filter.getCallIdsCount() > MAX_SEARCHED_CALL_COUNT) {
                return Set.of();
            }
            callIds.addAll(selection.matcher.getFollowedCallIds());
        }
        return callIds;
    }

    /** Returns the last offset that any reader can take now. */
    long findLimitOffset() {
        long limitOffset = scanners.isEmpty() ? offset : Long.MAX_VALUE;
        for (Selection selection : selections.values()) {
            for (int position = 0; position < selection.readers.size(); position++) {
                if (limitOffset == Long.MAX_VALUE) {
                    return limitOffset;
                }
                StreamReader reader = selection.readers.get(position);
                limitOffset = Math.max(limitOffset, reader.isWritable() ? reader.getLimitOffset() : 0);
            }
        }
        return limitOffset;
    }

    /** Makes one step through {@code pages}, which directly follow the offset. {@link #sendDueEvents} must have returned true. */
    void matchPages(List<EventPage> pages, WorkBudget budget) {
        if (collectingSelections.isEmpty()) {
            collectedBytes = 0;
            if (live) {
                index.forgetClosedCalls();
            }
        }
        long byteCount = SelectionIndex.countBytes(pages);
        budget.chargeBytes(byteCount * scanners.size(), SCANNED_BYTES_PER_MICROSECOND);
        scanners.removeIf(scanner -> !scanPages(scanner, pages));
        index.matchPages(pages, collectingSelections::add, budget);
        offset = pages.getLast().getLastOffset();
        encodedPages = index.areWorthEncoding(pages) ? pages : List.of();
        for (EventPage page : pages) {
            if (streamCount > 0 && page.getFirstOffset() > timedAfterOffset) {
                untimedPages.add(page.getBatch());
            }
        }
        collectedBytes += byteCount;
        DeliverySettings settings = context.settings();
        long maxCollectedBytes = Math.min(
                (long) MATCHED_BYTES_PER_WRITE * collectingSelections.size(),
                (long) MAX_STEPS_PER_WRITE * settings.stepBytes());
        markDue(collectedBytes >= maxCollectedBytes ? 0 : settings.pageBytes());
    }

    /** Returns whether all due events were sent within {@code budget}. */
    boolean sendDueEvents(WorkBudget budget) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        for (Selection selection = dueSelections.peek(); selection != null; selection = dueSelections.peek()) {
            if (budget.isSpent() || !sendSelection(selection, nowMicros, budget)) {
                return false;
            }
            dueSelections.remove();
        }
        encodedPages = List.of();
        if (collectingSelections.isEmpty()) {
            recordLatency();
        }
        return true;
    }

    /** Returns whether all pending events were sent within {@code budget}. */
    boolean sendAllEvents(WorkBudget budget) {
        markDue(0);
        return sendDueEvents(budget);
    }

    /** Moves readers to {@code target}, whose offset is at most this group's, until none is left or {@code budget} is spent. */
    void moveReaders(ReaderGroup target, WorkBudget budget) {
        recordLatency();
        scanners.forEach(target::addScanner);
        budget.chargeMicros(scanners.size());
        scanners.clear();
        long nowMicros = context.scheduler().getMonotonicMicros();
        while (!selections.isEmpty() && !budget.isSpent()) {
            Selection selection = selections.values().iterator().next();
            if (sendSelection(selection, nowMicros, budget)) {
                budget.chargeMicros((long) MICROS_PER_MOVED_STREAM * selection.readers.size());
                while (!selection.readers.isEmpty()) {
                    StreamReader reader = selection.readers.getLast();
                    reader.leaveGroup();
                    target.addReader(reader);
                }
            }
        }
    }

    /** Makes every stream leave, and then wait for its socket or its limit, or join a group again. */
    void releaseStreams() {
        listStreams().forEach(StreamReader::rejoinGroup);
    }

    /** Reports that the event after the offset cannot be read. The readers that are past it go to {@code scannerReceiver} or join a group again. */
    void failReaders(Problem problem, Consumer<PageScanner> scannerReceiver) {
        sendAllEvents(WorkBudget.createUnlimited());
        for (StreamReader reader : listStreams()) {
            if (reader.getPosition() > offset) {
                reader.rejoinGroup();
            } else {
                reader.onReadFailed(problem);
            }
        }
        List<PageScanner> dropped = List.copyOf(scanners);
        scanners.clear();
        for (PageScanner scanner : dropped) {
            if (scanner.getPosition() > offset) {
                scannerReceiver.accept(scanner);
            } else {
                scanner.onReadFailed(problem);
            }
        }
    }

    private void recordLatency() {
        if (!untimedPages.isEmpty()) {
            List<EventBatch> pages = untimedPages;
            untimedPages = new ArrayList<>();
            context.scheduler().runAfterFlush(() -> pages.forEach(context.metrics()::recordDelivery));
        }
    }

    private List<StreamReader> listStreams() {
        return selections.values().stream()
                .flatMap(selection -> selection.readers.stream())
                .toList();
    }

    private boolean sendSelection(Selection selection, long nowMicros, WorkBudget budget) {
        return selection.sendPendingEvents(
                encodedPages.isEmpty() || !selection.isUnfiltered() || !selection.hasAllEvents(encodedPages)
                        ? List.of()
                        : encodedPages,
                nowMicros,
                budget);
    }

    /** An unfiltered selection is due after every step, so that its events are those of {@link #encodedPages}. */
    private void markDue(long minPendingBytes) {
        if (minPendingBytes == 0) {
            dueSelections.addAll(collectingSelections);
            collectingSelections.clear();
        } else {
            collectingSelections.removeIf(
                    selection -> (selection.getPendingBytes() >= minPendingBytes || selection.isUnfiltered())
                            && dueSelections.add(selection));
        }
    }

    /** Returns whether {@code scanner} needs a later page. */
    private static boolean scanPages(PageScanner scanner, List<EventPage> pages) {
        boolean reading = scanner.continueReading();
        for (EventPage page : pages) {
            while (reading && page.containsOffset(scanner.getPosition() + 1)) {
                scanner.readPage(page);
                reading = scanner.continueReading();
            }
        }
        scanner.finishTurn();
        return reading;
    }
}

package io.callswitch.delivery.fanout;

import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.RecentPages;
import io.callswitch.delivery.partition.BarrierScanners;
import io.callswitch.delivery.stream.StreamReader;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.CycleEndTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the feed to the streams of one loop, in {@link ReaderGroup}s. The live group goes first in each cycle, and the
 * {@link LaggingGroups} then get a bounded allowance.
 *
 * <p>Each commit of the feed starts a fan-out of the live group, which ends at the offset that the feed had at its start. The
 * commits that arrive meanwhile share the next one. A loop that is short of time therefore keeps its live group, and makes
 * fewer and larger writes. {@link WritePacer} has the same effect before the loop is short of time.
 */
public final class FanOut {
    /** The limit on the time of the live group in one cycle, and on that of all others, in turns. */
    private static final int MAX_TURNS_PER_CYCLE = 10;

    /** Lagging groups may read at least this many times as fast as the feed grows, however long the cycles are. */
    private static final int MIN_CATCH_UP_RATIO = 3;

    /** While the live group is behind, it gets this many times as much time as all the others. */
    private static final int LIVE_PRIORITY_RATIO = 4;

    /** While this many streams are opening, more will follow, and a later scan serves them all. */
    private static final int STORM_STREAM_COUNT = 16;
    /** A storm's streams wait for each other only up to this part of the limit on starting streams, so that none is refused. */
    private static final int STARTING_TO_WAITING_STREAMS_RATIO = 16;

    private static final int BUSY_STREAM_COUNT = 24;
    private static final long BUSY_DELAY_MICROS = 20_000;
    private static final long BUSY_DURATION_MICROS = 100_000;

    private final LoopContext context;
    private final RecentPages recentPages;
    private final PageLoader loader;
    private final PageLoader.Lane liveLane = new PageLoader.Lane(/* readsAhead= */ true);
    private final ReaderGroup liveGroup;
    private final LaggingGroups laggingGroups;
    private final BarrierScanners scanners = new BarrierScanners();
    private final WritePacer pacer;
    private final CycleEndTask runTask;
    private final AtomicBoolean runSubmitted = new AtomicBoolean();

    /** Readers join between steps, because a step can make a stream ready. */
    private final Queue<Runnable> pendingJoins = new ArrayDeque<>();

    private int openingStreamCount;
    private boolean hasStreams;
    private boolean running;
    private boolean delayedRunScheduled;

    /** The offset at which the running fan-out ends. */
    private long fanOutEndOffset;

    private long fanOutStartMicros;
    private long previousTotalBytes;
    private long previousLiveOffset;

    /** Whether commits wake the loop. */
    private volatile boolean active;

    private volatile long sentOffset;
    private volatile int laggingStreamCount;
    private volatile long lagGrowth;
    private volatile long lastBusyMicros = Long.MIN_VALUE;

    public FanOut(LoopContext context, RecentPages recentPages) {
        this.context = context;
        this.recentPages = recentPages;
        loader = new PageLoader(context, recentPages, new PageLoader.Listener() {
            @Override
            public void onPagesLoaded() {
                requestRun();
            }

            @Override
            public void onReadFailed(long afterOffset, Problem problem) {
                failGroups(afterOffset, problem);
            }
        });
        liveGroup = new ReaderGroup(
                context,
                recentPages.getEndOffset(),
                /* live= */ true,
                /* application= */ "",
                /* timedAfterOffset= */ 0);
        laggingGroups = new LaggingGroups(context, liveGroup, loader);
        pacer = new WritePacer(context.limits());
        runTask = new CycleEndTask(context.scheduler(), this::runCycle);
    }

    /** Returns the last offset that the live group has matched. */
    public long getOffset() {
        return active ? liveGroup.getOffset() : recentPages.getEndOffset();
    }

    /** Returns the last offset that was sent to all live streams. Thread-safe. */
    public long getSentOffset() {
        return active ? sentOffset : recentPages.getEndOffset();
    }

    /** Returns for how long the running fan-out has lasted. The live streams are at least that far behind. */
    public long getDelayMicros() {
        return liveGroup.getOffset() < fanOutEndOffset && !liveGroup.isEmpty()
                ? context.scheduler().getMonotonicMicros() - fanOutStartMicros
                : 0;
    }

    /** Returns the number of streams that are behind, and wait only for this loop. Thread-safe. */
    public int getLaggingStreamCount() {
        return laggingStreamCount;
    }

    /** Returns the number of events by which the feed has outgrown all that the lagging groups have read, so that none can have gained on it. Thread-safe. */
    public long getLagGrowth() {
        return lagGrowth;
    }

    /** Returns whether a recent cycle ended with many lagging streams, or in a long fan-out. Thread-safe. */
    public boolean isBusy() {
        return wasBusyWithin(BUSY_DURATION_MICROS);
    }

    /** Returns whether a cycle of the last {@code durationMicros} ended as {@link #isBusy} describes. Thread-safe. */
    public boolean wasBusyWithin(long durationMicros) {
        return context.scheduler().getMonotonicMicros() - durationMicros < lastBusyMicros;
    }

    public BarrierScanners getScanners() {
        return scanners;
    }

    /** Changes the number of the loop's streams that have not started yet. */
    public void addOpeningStreams(int delta) {
        openingStreamCount += delta;
    }

    public void setHasStreams(boolean hasStreams) {
        this.hasStreams = hasStreams;
        requestRun();
    }

    /** Adds {@code reader} to a group later in this cycle, if it can read then. */
    public void addStream(StreamReader reader) {
        pendingJoins.add(() -> {
            if (reader.prepareToJoin(liveGroup.getOffset())) {
                selectGroup(reader.getPosition(), reader.getApplication()).addReader(reader);
            }
        });
        requestRun();
    }

    /** Adds {@code scanner}, and calls none of its methods before returning. */
    public void addScanner(PageScanner scanner) {
        pendingJoins.add(() -> {
            if (scanner.continueReading()) {
                selectGroup(scanner.getPosition(), scanner.getApplication()).addScanner(scanner);
            }
        });
        requestRun();
    }

    /** Reports that {@link RecentPages} has a new end. Thread-safe. */
    void onFeedAdvanced() {
        if (active) {
            submitRun();
        }
    }

    /** Reports that the feed has skipped offsets or replaced events. Thread-safe. */
    void onFeedRestarted() {
        context.scheduler().execute(loader::clearCache);
        onFeedAdvanced();
    }

    private void requestRun() {
        if (!active) {
            skipToEnd();
            active = true;
        }
        if (!running) {
            runTask.requestRun();
        }
    }

    /** The run is in the next cycle, so that the sockets are flushed before it. */
    private void submitRun() {
        if (!runSubmitted.getAndSet(true)) {
            context.scheduler().execute(() -> {
                runSubmitted.set(false);
                requestRun();
            });
        }
    }

    private void skipToEnd() {
        liveGroup.skipTo(recentPages.getEndOffset());
        fanOutEndOffset = liveGroup.getOffset();
        sentOffset = liveGroup.getOffset();
    }

    private ReaderGroup selectGroup(long position, String application) {
        return position >= liveGroup.getOffset() ? liveGroup : laggingGroups.obtainGroup(position, application);
    }

    private void runCycle() {
        running = true;
        addPendingReaders();
        var liveWork =
                new WorkBudget((long) MAX_TURNS_PER_CYCLE * context.settings().turnMicros());
        boolean advanced = advanceLiveGroup(liveWork);
        long allowanceMicros = takeAllowance(liveWork, advanced);
        boolean liveGroupReady = advanced && liveGroup.getOffset() < recentPages.getEndOffset();
        scanners.resumeReading();
        addPendingReaders();
        boolean laggingGroupsReady = !laggingGroups.isEmpty() && laggingGroups.serveGroups(allowanceMicros);
        measureLaggingGroups();
        active = hasStreams || !liveGroup.isEmpty() || !laggingGroups.isEmpty() || !pendingJoins.isEmpty();
        running = false;
        if (liveGroupReady || laggingGroupsReady || !pendingJoins.isEmpty()) {
            submitRun();
        }
    }

    private void measureLaggingGroups() {
        long newEventCount = laggingStreamCount == 0 ? 0 : liveGroup.getOffset() - previousLiveOffset;
        previousLiveOffset = liveGroup.getOffset();
        long growth = lagGrowth + laggingGroups.recordFeedGrowth(newEventCount);
        laggingStreamCount = laggingGroups.countStreams();
        lagGrowth = laggingStreamCount == 0 ? 0 : Math.max(0, growth);
        if (laggingStreamCount >= BUSY_STREAM_COUNT || getDelayMicros() >= BUSY_DELAY_MICROS) {
            lastBusyMicros = context.scheduler().getMonotonicMicros();
        }
    }

    private void addPendingReaders() {
        for (Runnable join = pendingJoins.poll(); join != null; join = pendingJoins.poll()) {
            join.run();
        }
    }

    /** Makes steps until the fan-out has ended or {@code budget} is spent, so that other work in a cycle cannot limit its rate. Returns whether it made any. */
    private boolean advanceLiveGroup(WorkBudget budget) {
        if (liveGroup.isEmpty() && scanners.isEmpty()) {
            skipToEnd();
            return false;
        }
        long endOffset = recentPages.getEndOffset();
        if (fanOutEndOffset <= liveGroup.getOffset() && liveGroup.getOffset() < endOffset) {
            startFanOut(endOffset);
        }
        long startOffset = liveGroup.getOffset();
        while (liveGroup.getOffset() < fanOutEndOffset && !budget.isSpent()) {
            List<EventPage> pages = loader.takePages(liveGroup, endOffset, liveLane);
            if (pages.isEmpty()) {
                break;
            }
            budget.chargeMicros(makeLiveStep(pages));
        }
        if (!liveGroup.hasPendingEvents()) {
            sentOffset = liveGroup.getOffset();
        }
        return liveGroup.getOffset() > startOffset;
    }

    /** Starts a fan-out through {@code endOffset}, or else schedules a cycle for the time at which the pacer allows one. */
    private void startFanOut(long endOffset) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        long delayMicros = pacer.getDelayMicros(nowMicros);
        if (delayMicros == 0) {
            fanOutEndOffset = endOffset;
            fanOutStartMicros = nowMicros;
        } else if (!delayedRunScheduled) {
            delayedRunScheduled = true;
            context.scheduler().schedule(delayMicros, () -> {
                delayedRunScheduled = false;
                requestRun();
            });
        }
    }

    /** Makes all writes that are due after {@code pages}, and returns the estimated time. */
    private long makeLiveStep(List<EventPage> pages) {
        WorkBudget work = WorkBudget.createUnlimited();
        scanners.scanLivePages(pages);
        liveGroup.matchPages(pages, work);
        if (liveGroup.getOffset() < fanOutEndOffset) {
            liveGroup.sendDueEvents(work);
        } else {
            liveGroup.sendAllEvents(work);
            context.metrics().fanOuts.increment();
        }
        pacer.recordWrites(work.getWriteCount(), fanOutStartMicros);
        return 1 + work.getUsedMicros();
    }

    /** Returns the time for the lagging groups  in this cycle. On a saturated loop, it is at least half of all. */
    private long takeAllowance(WorkBudget liveWork, boolean liveGroupAdvanced) {
        long newBytes = recentPages.getTotalBytes() - previousTotalBytes;
        previousTotalBytes += newBytes;
        long turnMicros = context.settings().turnMicros();
        if (liveGroupAdvanced && liveGroup.getOffset() < fanOutEndOffset) {
            return Math.ceilDiv(liveWork.getUsedMicros(), LIVE_PRIORITY_RATIO);
        }
        if (openingStreamCount >= STORM_STREAM_COUNT
                && laggingStreamCount < context.settings().maxStartingStreams() / STARTING_TO_WAITING_STREAMS_RATIO) {
            return Math.ceilDiv(turnMicros, LIVE_PRIORITY_RATIO);
        }
        long catchUpMicros = MIN_CATCH_UP_RATIO
                * (newBytes / WorkBudget.RENDERED_BYTES_PER_MICROSECOND
                        + newBytes / WorkBudget.MATCHED_BYTES_PER_MICROSECOND);
        return Math.clamp(liveWork.getUsedMicros() + catchUpMicros, turnMicros, MAX_TURNS_PER_CYCLE * turnMicros);
    }

    private void failGroups(long afterOffset, Problem problem) {
        laggingGroups.findGroupsAt(afterOffset).forEach(group -> group.failReaders(problem, this::addScanner));
        if (liveGroup.getOffset() == afterOffset) {
            liveGroup.failReaders(problem, this::addScanner);
            skipToEnd();
        }
        requestRun();
    }
}

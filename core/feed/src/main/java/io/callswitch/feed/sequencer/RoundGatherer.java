package io.callswitch.feed.sequencer;

import io.callswitch.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the feed's next entry is complete, so that the aligned rounds of all busy switch nodes share one entry. It only waits
 * for a node that has published in each of its last rounds, so a lightly loaded feed never waits. See {@code journal/decisions/feed-rounds.md}.
 */
final class RoundGatherer {
    /** A node with this many publications in consecutive rounds is busy. */
    private static final int BUSY_PUBLICATION_COUNT = 4;

    /** The arrivals of more nodes are farther apart, so the wait is a round times the node count, within these bounds, over the divisor. */
    private static final int WAIT_DIVISOR = 18;

    private static final int MIN_WAIT_NODE_COUNT = 3;
    private static final int MAX_WAIT_NODE_COUNT = 9;

    private final Scheduler scheduler;
    private final Runnable timeoutHandler;
    private final long minRoundMicros;

    /** The nodes that have published within {@link #getMaxIdleMicros}. No result depends on their order. */
    private final Map<String, Publisher> publishersByNodeId = new HashMap<>();

    /** The longest interval among the nodes, since each has its own setting. */
    private long roundMicros;

    private long lastEntryMicros;
    private boolean hasEvents;
    private long firstEventMicros;

    /** The busy nodes that the last entry lacked, and that have not published since. */
    private int latePublisherCount;

    private boolean lateRoundComplete;
    /** A distant node's publications arrive at another phase of the round, so a longer wait would not gather them. */
    private int nearPublisherCount;

    private Scheduler.@Nullable Timer timer;
    private long timerDeadlineMicros;

    /** {@code timeoutHandler} runs when {@link #pollEntryDue} must be asked again although no input has arrived. */
    RoundGatherer(Scheduler scheduler, long minRoundMicros, Runnable timeoutHandler) {
        this.scheduler = scheduler;
        this.minRoundMicros = minRoundMicros;
        this.roundMicros = minRoundMicros;
        this.timeoutHandler = () -> {
            timer = null;
            timeoutHandler.run();
        };
        lastEntryMicros = scheduler.getMonotonicMicros();
    }

    /** Records that the next entry has events from {@code nodeId}. */
    void onPublication(String nodeId, long nodeRoundMicros, boolean distant) {
        long nowMicros = scheduler.getMonotonicMicros();
        Publisher publisher = publishersByNodeId.computeIfAbsent(nodeId, _ -> new Publisher());
        publisher.roundMicros = nodeRoundMicros;
        publisher.distant = distant;
        roundMicros = Math.max(roundMicros, nodeRoundMicros);
        boolean consecutive = nowMicros - publisher.lastArrivalMicros < getMaxIdleMicros();
        publisher.consecutiveCount = consecutive ? publisher.consecutiveCount + 1 : 1;
        publisher.lastArrivalMicros = nowMicros;
        if (publisher.late) {
            publisher.late = false;
            lateRoundComplete = --latePublisherCount == 0 && nowMicros - lastEntryMicros < roundMicros / 2;
        }
        if (!hasEvents) {
            hasEvents = true;
            firstEventMicros = nowMicros;
        }
    }

    /** Returns whether the caller must close its entry, which is not empty, now. If not, the timeout handler will run. */
    boolean pollEntryDue() {
        long nowMicros = scheduler.getMonotonicMicros();
        long waitMicros =
                roundMicros * Math.clamp(nearPublisherCount, MIN_WAIT_NODE_COUNT, MAX_WAIT_NODE_COUNT) / WAIT_DIVISOR;
        // The second term bounds the rate of entries where rounds are not aligned. It is under a round, so that the
        // phase recovers.
        long deadlineMicros = hasEvents
                ? Math.max(firstEventMicros + waitMicros, lastEntryMicros + (roundMicros + waitMicros) / 2)
                : lastEntryMicros + getMaxIdleMicros();
        if (lateRoundComplete || nowMicros >= deadlineMicros || !isAnyPublisherAwaited(nowMicros)) {
            return true;
        }
        if (timer == null || timerDeadlineMicros != deadlineMicros) {
            cancelTimer();
            timerDeadlineMicros = deadlineMicros;
            timer = scheduler.schedule(deadlineMicros - nowMicros, timeoutHandler);
        }
        return false;
    }

    /** Starts to gather the next entry. */
    void onEntryClosed() {
        cancelTimer();
        lastEntryMicros = scheduler.getMonotonicMicros();
        latePublisherCount = 0;
        nearPublisherCount = 0;
        long longestRoundMicros = minRoundMicros;
        for (var publishers = publishersByNodeId.values().iterator(); publishers.hasNext(); ) {
            Publisher publisher = publishers.next();
            publisher.late = isAwaited(publisher, lastEntryMicros);
            latePublisherCount += publisher.late ? 1 : 0;
            if (lastEntryMicros - publisher.lastArrivalMicros >= getMaxIdleMicros()) {
                publishers.remove();
            } else {
                longestRoundMicros = Math.max(longestRoundMicros, publisher.roundMicros);
                nearPublisherCount += publisher.distant ? 0 : 1;
            }
        }
        roundMicros = longestRoundMicros;
        hasEvents = false;
        lateRoundComplete = false;
    }

    private boolean isAnyPublisherAwaited(long nowMicros) {
        for (Publisher publisher : publishersByNodeId.values()) {
            if (isAwaited(publisher, nowMicros)) {
                return true;
            }
        }
        return false;
    }

    /** Events wait for the busy nodes that are missing from their round. Other input waits for the next round. */
    private boolean isAwaited(Publisher publisher, long nowMicros) {
        long idleMicros = nowMicros - publisher.lastArrivalMicros;
        return publisher.consecutiveCount >= BUSY_PUBLICATION_COUNT
                && idleMicros < getMaxIdleMicros()
                && (!hasEvents || publisher.lastArrivalMicros < firstEventMicros - roundMicros / 2);
    }

    /** Allows for one round with no event. */
    private long getMaxIdleMicros() {
        return roundMicros * 5 / 2;
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private static final class Publisher {
        long roundMicros;
        long lastArrivalMicros;
        long consecutiveCount;
        boolean late;
        boolean distant;
    }
}

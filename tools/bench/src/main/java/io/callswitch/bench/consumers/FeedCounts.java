package io.callswitch.bench.consumers;

/**
 * What the delivered events show, since the start of the run.
 *
 * @param actionCount the events that are the result of an action
 * @param finishedMeasuredActionCount those whose action was scheduled during the measurement
 */
public record FeedCounts(
        int liveCallCount,
        long eventCount,
        long eventBytes,
        long actionCount,
        long crossNodeTransferCount,
        long finishedMeasuredActionCount,
        long finishedMeasuredTransferCount) {}

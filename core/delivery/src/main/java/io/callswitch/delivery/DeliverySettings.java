package io.callswitch.delivery;

import io.callswitch.feed.FeedSettings;

/**
 * The limits of delivery. Sizes count encoded events, which are about half as large as their JSON, except for {@code
 * catchUpJsonBytesPerCycle}. Fan-outs, recent events and reads grow with a high feed rate.
 *
 * @param maxStreams the limit on a gateway's streams
 * @param maxStartingStreams the limit on one application's streams on a gateway that are connecting or catching up
 * @param fanOutBytes the size of the live events that one fan-out sends
 * @param maxPendingBytes the live events that may wait for a fan-out; past it a loop's streams catch up from the feed
 * @param recentBytes the size of the latest events that stay rendered
 * @param pageBytes the size of one catch-up page
 * @param pagesPerRead the pages of one read ahead. A read crosses four threads and must finish before the next starts.
 * @param pageCacheBytes the size of a gateway's cached pages for filtered catch-up
 * @param catchUpEventsPerCycle the events that a loop's catch-up readers match in one cycle, together
 * @param catchUpJsonBytesPerCycle the JSON that they send in one cycle, together
 * @param pauseAckedOffsets the count of acknowledged offsets above a cursor at which new delivery pauses. It is below
 *     the feed's limit, so that the events already delivered can still be acknowledged.
 * @param maxPendingQueries the limit on one application's unanswered requests of each kind: snapshots, journals and subscription lists
 * @param maxResponseBytes the size of the results of each kind that a gateway holds for clients, of which one application gets half
 */
public record DeliverySettings(
        int maxStreams,
        int maxStartingStreams,
        int fanOutBytes,
        int maxPendingBytes,
        int recentBytes,
        int pageBytes,
        int pagesPerRead,
        int pageCacheBytes,
        int catchUpEventsPerCycle,
        int catchUpJsonBytesPerCycle,
        int pauseAckedOffsets,
        int maxPendingQueries,
        int maxResponseBytes) {
    /** Returns the size from which a live page is worth encoding on a worker, once for all loops. */
    public int getLargePageBytes() {
        return fanOutBytes / 12;
    }

    public static DeliverySettings createDefault() {
        return new DeliverySettings(
                /* maxStreams= */ 20_000,
                /* maxStartingStreams= */ 2048,
                /* fanOutBytes= */ 384 << 10,
                /* maxPendingBytes= */ 16 << 20,
                /* recentBytes= */ 1 << 20,
                /* pageBytes= */ 112 << 10,
                /* pagesPerRead= */ 10,
                /* pageCacheBytes= */ 32 << 20,
                /* catchUpEventsPerCycle= */ 4096,
                /* catchUpJsonBytesPerCycle= */ 256 << 10,
                /* pauseAckedOffsets= */ FeedSettings.createDefault().maxAckedOffsets() / 2,
                /* maxPendingQueries= */ 2048,
                /* maxResponseBytes= */ 256 << 20);
    }

    /** Returns limits that a few events and streams reach, for the simulation. */
    public static DeliverySettings createSmall() {
        return new DeliverySettings(
                /* maxStreams= */ 128,
                /* maxStartingStreams= */ 32,
                /* fanOutBytes= */ 1 << 10,
                /* maxPendingBytes= */ 8 << 10,
                /* recentBytes= */ 2 << 10,
                /* pageBytes= */ 1 << 10,
                /* pagesPerRead= */ 4,
                /* pageCacheBytes= */ 32 << 10,
                /* catchUpEventsPerCycle= */ 16,
                /* catchUpJsonBytesPerCycle= */ 2 << 10,
                /* pauseAckedOffsets= */ 16,
                /* maxPendingQueries= */ 4,
                /* maxResponseBytes= */ 64 << 10);
    }
}

package io.callswitch.delivery;

import io.callswitch.feed.FeedSettings;

/**
 * The limits of delivery. Sizes count encoded events, which are about half as large as their JSON.
 *
 * @param maxStreams the limit on a gateway's streams
 * @param maxStartingStreams the limit on one application's streams on a gateway that are connecting or catching up
 * @param pageBytes the size of the events that one thread matches, renders and encodes at once
 * @param stepBytes the size of the pages that a group matches before the loop can do anything else
 * @param recentBytes the limit on the latest events that stay in memory
 * @param pageCacheBytes the limit on the pages that a loop has read ahead of its groups
 * @param turnMicros the estimated CPU time of one lagging group's turn
 * @param pauseAckedOffsets the count of acknowledged offsets above a cursor at which new delivery pauses. It is below
 *     the feed's limit, so that the events already delivered can still be acknowledged.
 * @param maxPendingQueries the limit on one application's unanswered requests of each kind: snapshots, journals and subscription lists
 * @param maxResponseBytes the size of the results of each kind that a gateway holds for clients, of which one application gets half
 */
public record DeliverySettings(
        int maxStreams,
        int maxStartingStreams,
        int pageBytes,
        int stepBytes,
        int recentBytes,
        int pageCacheBytes,
        int turnMicros,
        int pauseAckedOffsets,
        int maxPendingQueries,
        int maxResponseBytes) {

    /** Returns how much a stream may send from an event on that its consumer delays. The consumer may have to acknowledge those events by call. */
    public long getBarrierWindowBytes() {
        return 256L * pauseAckedOffsets;
    }

    public static DeliverySettings createDefault() {
        return new DeliverySettings(
                /* maxStreams= */ 20_000,
                /* maxStartingStreams= */ 8192,
                /* pageBytes= */ 64 << 10,
                /* stepBytes= */ 512 << 10,
                /* recentBytes= */ Math.clamp(Runtime.getRuntime().maxMemory() / 16, 128 << 20, 512 << 20),
                /* pageCacheBytes= */ 64 << 20,
                /* turnMicros= */ 2000,
                /* pauseAckedOffsets= */ FeedSettings.createDefault().maxAckedOffsets() / 2,
                /* maxPendingQueries= */ 2048,
                /* maxResponseBytes= */ 256 << 20);
    }

    /** Returns limits that a few events and streams reach, for the simulation. */
    public static DeliverySettings createSmall() {
        return new DeliverySettings(
                /* maxStreams= */ 128,
                /* maxStartingStreams= */ 32,
                /* pageBytes= */ 1 << 9,
                /* stepBytes= */ 1 << 10,
                /* recentBytes= */ 16 << 10,
                /* pageCacheBytes= */ 32 << 10,
                /* turnMicros= */ 20,
                /* pauseAckedOffsets= */ 16,
                /* maxPendingQueries= */ 4,
                /* maxResponseBytes= */ 64 << 10);
    }
}

package io.callswitch.checker;

import java.util.Arrays;

/** Consecutive deliveries of one consumer, which stay in the caller's arrays. One thread fills it, records it and clears it. */
public final class EventBatch {
    private Delivery[] deliveries = new Delivery[0];
    private int size;

    /** Reused, because a run has millions of deliveries a second. */
    static final class Delivery {
        byte[] bytes = new byte[0];
        int start;
        int end;
        long offset;
        int contentHash;
    }

    /** Adds the JSON from {@code start} to {@code end}, exactly as received and without its framing. */
    public void addEvent(byte[] bytes, int start, int end) {
        if (size == deliveries.length) {
            Delivery[] previous = deliveries;
            deliveries = new Delivery[Math.max(1, 2 * size)];
            Arrays.setAll(deliveries, index -> index < previous.length ? previous[index] : new Delivery());
        }
        Delivery delivery = deliveries[size++];
        delivery.bytes = bytes;
        delivery.start = start;
        delivery.end = end;
        delivery.offset = PublicJson.parseOffset(bytes, start, end);
        delivery.contentHash = PublicJson.hashContent(bytes, start, end);
    }

    public void clear() {
        size = 0;
    }

    int size() {
        return size;
    }

    Delivery getDelivery(int index) {
        return deliveries[index];
    }

    static EventBatch createSingleton(byte[] bytes, int start, int end) {
        var batch = new EventBatch();
        batch.addEvent(bytes, start, end);
        return batch;
    }
}

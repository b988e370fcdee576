package io.callswitch.checker;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** A non-zero value for each recent id, keyed by a 64-bit hash. The older of two generations is dropped as a whole. */
final class FinishedIds {
    static final int ABSENT = 0;

    private final int generationSize;
    private Long2IntOpenHashMap current = new Long2IntOpenHashMap();
    private Long2IntOpenHashMap previous = new Long2IntOpenHashMap();

    FinishedIds(int generationSize) {
        this.generationSize = generationSize;
    }

    int getValue(String id) {
        long key = IdMap.hashId(id);
        int value = current.get(key);
        return value == ABSENT ? previous.get(key) : value;
    }

    void putValue(String id, int value) {
        if (current.size() >= generationSize) {
            Long2IntOpenHashMap recycled = previous;
            recycled.clear();
            previous = current;
            current = recycled;
        }
        current.put(IdMap.hashId(id), value);
    }
}

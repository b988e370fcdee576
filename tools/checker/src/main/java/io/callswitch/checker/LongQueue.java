package io.callswitch.checker;

/** A queue of {@code long} values with indexed access. Unlike fastutil's, it is not resized each time it fills and drains. */
final class LongQueue {
    private static final int INITIAL_CAPACITY = 8;
    private static final int MAX_EMPTY_CAPACITY = 1 << 14;

    private long[] values = new long[INITIAL_CAPACITY];
    private int firstIndex;
    private int size;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns the value at {@code index} from the head, which must be below {@link #size}. */
    long get(int index) {
        return values[(firstIndex + index) & (values.length - 1)];
    }

    void add(long value) {
        if (size == values.length) {
            long[] grown = new long[2 * size];
            for (int index = 0; index < size; index++) {
                grown[index] = get(index);
            }
            values = grown;
            firstIndex = 0;
        }
        values[(firstIndex + size++) & (values.length - 1)] = value;
    }

    long remove() {
        long value = get(0);
        if (--size == 0 && values.length > MAX_EMPTY_CAPACITY) {
            values = new long[INITIAL_CAPACITY];
        }
        firstIndex = (firstIndex + 1) & (values.length - 1);
        return value;
    }
}

package io.callswitch.bench.traffic;

import io.callswitch.launcher.LaunchException;

/**
 * The part of a workload that one of {@code count} generator processes runs.
 *
 * @param number from 1 to {@code count}
 */
public record Partition(int number, int count) {
    public static final Partition WHOLE = new Partition(1, 1);

    public Partition {
        if (number < 1 || number > count) {
            throw new LaunchException(
                    "The partition number must be from 1 to the partition count " + count + ", but is " + number + ".");
        }
    }

    /** Returns whether the item at {@code index} of a list belongs to this partition. */
    public boolean containsIndex(int index) {
        return index % count == number - 1;
    }
}

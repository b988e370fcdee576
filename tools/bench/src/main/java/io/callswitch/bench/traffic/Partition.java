package io.callswitch.bench.traffic;

import io.callswitch.checker.Divisions;
import io.callswitch.launcher.LaunchException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a workload that one of {@code count} generator processes runs.
 *
 * @param number from 1 to {@code count}
 * @param delaysClients whether the process is outside the sites of a running cluster, and so runs the clients of all of them behind delayed links
 */
public record Partition(int number, int count, boolean delaysClients) {
    public static final Partition WHOLE = new Partition(1, 1);

    private static final String INTERACTION_PREFIX = "bp";
    private static final char INTERACTION_SEPARATOR = '_';

    public Partition {
        if (number < 1 || number > count) {
            throw new LaunchException(
                    "The partition number must be from 1 to the partition count " + count + ", but is " + number + ".");
        }
    }

    public Partition(int number, int count) {
        this(number, count, /* delaysClients= */ false);
    }

    /** Returns whether this process has sessions and consumers in every site, and not in only one. */
    boolean spansSites() {
        return count == 1 || delaysClients;
    }

    /** Returns an interaction id that names this partition, and is about as long as one that the server assigns. */
    String formatInteractionId(int serial) {
        return INTERACTION_PREFIX
                + number
                + INTERACTION_SEPARATOR
                + Integer.toUnsignedString(serial, Character.MAX_RADIX);
    }

    /** Returns the division of the checker's rules among the partitions, or null if there is only one. */
    public @Nullable Divisions createDivisions() {
        if (count == 1) {
            return null;
        }
        Map<String, Integer> numbersByPrefix = IntStream.rangeClosed(1, count)
                .boxed()
                .collect(Collectors.toMap(other -> INTERACTION_PREFIX + other + INTERACTION_SEPARATOR, other -> other));
        return new Divisions(
                number,
                id -> numbersByPrefix.getOrDefault(
                        id.substring(0, id.indexOf(INTERACTION_SEPARATOR) + 1), Divisions.NONE));
    }

    /** Returns whether the item at {@code index} of a list belongs to this partition. */
    public boolean containsIndex(int index) {
        return index % count == number - 1;
    }
}

package io.callswitch.trunkclient;

import java.util.Arrays;

/** When a leg applied its latest directives, for a signal that its adapter reports some time after it began. */
final class DirectiveHistory {
    private static final int MAX_DIRECTIVE_COUNT = 32;

    /** Pairs of a monotonic time and a version, oldest first. */
    private long[] entries = new long[8];

    private int length;

    void addDirective(long version, long monotonicMicros) {
        if (length == 2 * MAX_DIRECTIVE_COUNT) {
            length -= 2;
            System.arraycopy(entries, 2, entries, 0, length);
        } else if (length == entries.length) {
            entries = Arrays.copyOf(entries, 2 * length);
        }
        entries[length++] = monotonicMicros;
        entries[length++] = version;
    }

    /** Returns the version at {@code monotonicMicros}. Before the oldest retained directive that is 0, which errs toward masking. */
    long findVersion(long monotonicMicros) {
        for (int index = length - 2; index >= 0; index -= 2) {
            if (entries[index] <= monotonicMicros) {
                return entries[index + 1];
            }
        }
        return 0;
    }
}

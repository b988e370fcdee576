package io.callswitch.history;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sort key of a call, and the cursor of a page. Pages list the highest position first.
 *
 * @param timeMicros the time of the call's first indexed event, or {@link #OFFSET_ORDER}
 * @param startOffset the offset of that event, or a negative id if the index has never had an event of the call
 */
public record CallPosition(long timeMicros, long startOffset) implements Comparable<CallPosition> {
    /** The time of every position in a search that sorts by offset alone, whose cursors release 0.2.0 shares. */
    static final long OFFSET_ORDER = -1;

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})_(-?[0-9]+)|0*[1-9][0-9]*");

    /** Returns nothing unless {@code cursor} has the form of {@link #formatCursor}. */
    public static Optional<CallPosition> parseCursor(String cursor) {
        Matcher matcher = CURSOR.matcher(cursor);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    matcher.group(1) == null
                            ? new CallPosition(OFFSET_ORDER, Long.parseLong(cursor))
                            : new CallPosition(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))));
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }

    public String formatCursor() {
        return hasTime() ? timeMicros + "_" + startOffset : Long.toString(startOffset);
    }

    boolean hasTime() {
        return timeMicros != OFFSET_ORDER;
    }

    @Override
    public int compareTo(CallPosition other) {
        return timeMicros == other.timeMicros
                ? Long.compare(startOffset, other.startOffset)
                : Long.compare(timeMicros, other.timeMicros);
    }
}

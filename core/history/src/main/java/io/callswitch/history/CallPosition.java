package io.callswitch.history;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sort key of a call, and the cursor of a page. Pages list the highest position first.
 *
 * @param timeMicros the time of the call's first indexed event
 * @param startOffset the offset of that event, or a negative id if the index has never had an event of the call
 */
public record CallPosition(long timeMicros, long startOffset) implements Comparable<CallPosition> {

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})_(-?[0-9]+)");

    /** Returns nothing unless {@code cursor} has the form of {@link #formatCursor}. */
    public static Optional<CallPosition> parseCursor(String cursor) {
        Matcher matcher = CURSOR.matcher(cursor);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            return Optional.of(new CallPosition(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))));
        } catch (NumberFormatException _) {
            return Optional.empty();
        }
    }

    public String formatCursor() {
        return timeMicros + "_" + startOffset;
    }

    @Override
    public int compareTo(CallPosition other) {
        return timeMicros == other.timeMicros
                ? Long.compare(startOffset, other.startOffset)
                : Long.compare(timeMicros, other.timeMicros);
    }
}

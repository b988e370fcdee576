package io.callswitch.delivery.fanout;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.ScanBudget;
import io.callswitch.protocol.Problem;
import org.jspecify.annotations.Nullable;

/** A reader of stored events, which {@link CatchUp} schedules. */
public interface BacklogReader {
    String getApplication();

    /** Returns the last offset that the reader has passed. */
    long getPosition();

    /** Returns the encoder of a reader that will send every event, so that a worker can encode pages ahead of it. */
    @Nullable
    PageEncoder findPageEncoder();

    /** Returns the matcher of a stream that needs only some of the events. */
    default @Nullable EventMatcher findFilteringMatcher() {
        return null;
    }

    /** Returns true if the reader needs another page. Otherwise the reader has moved to its next state, and {@link CatchUp} drops it. */
    boolean continueReading();

    /** Reads from {@code page}, which holds the event after the position, until {@code budget} is spent. */
    void readPage(EventPage page, ScanBudget budget);

    /** Follows the last {@link #readPage} of a turn, before the loop runs anything else. */
    default void finishTurn() {}

    /** Reports that the events after the position cannot be read. {@link CatchUp} has dropped the reader. */
    void onReadFailed(Problem problem);
}

package io.callswitch.delivery.fanout;

import io.callswitch.delivery.page.EventPage;
import io.callswitch.protocol.Problem;

/** A reader that has no consumer, and searches the pages of its {@link ReaderGroup} itself. */
public interface PageScanner {
    String getApplication();

    /** Returns the last offset that the scanner has passed. */
    long getPosition();

    /** Returns true if the scanner needs another page. Otherwise it has moved to its next state, and its group drops it. */
    boolean continueReading();

    /** Passes at least one event of {@code page}, which holds the event after the position, unless that ends the search. */
    void readPage(EventPage page);

    /** Follows the last {@link #readPage} of a step, before the loop runs anything else. */
    default void finishTurn() {}

    /** Reports that the events after the position cannot be read. The group has dropped the scanner. */
    void onReadFailed(Problem problem);
}

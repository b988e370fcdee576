package io.callswitch.delivery;

import io.callswitch.protocol.Problem;
import java.util.List;

/** A reader of stored events, which {@link CatchUp} schedules. */
interface BacklogReader {
    /** Returns the last offset that the reader has passed. */
    long getPosition();

    /** Returns whether the reader will send every event, so that a worker should render them ahead of it. */
    boolean needsAllJson();

    /** Returns true to read on. Otherwise the reader has moved to its next state, and {@link CatchUp} drops it. */
    boolean continueReading();

    /** Reads a non-empty prefix of {@code events}, which start after the position, until {@code budget} is spent. */
    void readEvents(List<FeedEvent> events, Budget budget);

    /** Reports that the events after the position cannot be read. {@link CatchUp} has dropped the reader. */
    void onReadFailed(Problem problem);

    /** The work that a loop's readers may still do in this cycle. */
    final class Budget {
        private int eventCount;
        private int jsonByteCount;

        Budget(DeliverySettings settings) {
            eventCount = settings.catchUpEventsPerCycle();
            jsonByteCount = settings.catchUpJsonBytesPerCycle();
        }

        boolean isSpent() {
            return eventCount <= 0 || jsonByteCount <= 0;
        }

        void chargeScan() {
            eventCount--;
        }

        void chargeSend(FeedEvent event) {
            jsonByteCount -= event.getJson().length;
        }
    }
}

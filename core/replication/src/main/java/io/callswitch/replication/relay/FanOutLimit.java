package io.callswitch.replication.relay;

import io.callswitch.replication.ReplicationSettings;
import java.util.ArrayDeque;
import java.util.Collections;

/** The number of copies of a log that one member's link carries at the log's recent rate. */
final class FanOutLimit {
    private static final int WINDOW_TICKS = 5;

    /** The limit follows the highest rate of this many windows, so that routes seldom change. */
    private static final int WINDOW_COUNT = 10;

    /** With two copies, the depth of the tree is logarithmic, and half of the learners relay nothing and may be slow. */
    private static final int MIN_COPY_COUNT = 2;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final long maxBytesPerWindow;
    private final ArrayDeque<Long> recentWindowBytes = new ArrayDeque<>();
    private long windowBytes;
    private int windowTicks;

    FanOutLimit(ReplicationSettings settings, boolean previouslyRelayed) {
        maxBytesPerWindow = settings.flow().maxFanOutBytesPerSecond()
                * WINDOW_TICKS
                * settings.timing().tickMicros()
                / MICROS_PER_SECOND;
        // Until the rate is measured, the previous leader's need for relays is the only sign of it.
        recentWindowBytes.add(previouslyRelayed ? maxBytesPerWindow : 0);
    }

    void addProposedBytes(int byteCount) {
        windowBytes += byteCount;
    }

    void onTick() {
        if (++windowTicks == WINDOW_TICKS) {
            recentWindowBytes.add(windowBytes);
            if (recentWindowBytes.size() > WINDOW_COUNT) {
                recentWindowBytes.remove();
            }
            windowBytes = 0;
            windowTicks = 0;
        }
    }

    int getVoterCopyCount() {
        long copyCount = maxBytesPerWindow / Math.max(1, Collections.max(recentWindowBytes));
        return Integer.highestOneBit(Math.clamp(copyCount, MIN_COPY_COUNT, Integer.MAX_VALUE));
    }

    /** A learner leaves half of its link to consumers. */
    int getLearnerCopyCount() {
        return Math.max(MIN_COPY_COUNT, getVoterCopyCount() / 2);
    }
}

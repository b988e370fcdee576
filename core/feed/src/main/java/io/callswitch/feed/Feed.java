package io.callswitch.feed;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The local replica of the feed, as a gateway uses it. Every method is called on the core thread. Each callback runs
 * exactly once, on that thread, possibly before the method returns; its value may be passed to any thread.
 *
 * <p>Any operation may fail with {@code UNAVAILABLE} or {@code OVERLOADED}.
 */
public interface Feed {
    void addListener(FeedListener listener);

    /** Returns whether this replica follows a leader and holds every retained event after {@link #getBackfillEndOffset}. An election keeps it true. */
    boolean isAvailable();

    /**
     * While {@code overloaded}, a replica that is available stays so for longer without a leader, since its consumers have no better
     * gateway. It is then only behind, like any slow replica: reads of the latest state and all writes still need a commit.
     */
    default void setGatewaysOverloaded(boolean overloaded) {}

    /** Returns the last offset that this replica has applied. */
    long getEndOffset();

    /** Returns the offset before the first retained event. An {@code after_offset} below it has expired. */
    long getFloorOffset();

    /** Returns the offset through which a new replica is still copying events, or 0. A read that needs one of them fails with {@code UNAVAILABLE}. */
    default long getBackfillEndOffset() {
        return 0;
    }

    /**
     * Returns the current value of an offset from before a recovery of the feed, or of 0 for the beginning. Any other
     * offset is returned unchanged, and so is one from which a consumer cannot resume without a loss or a repeat; that
     * one is below the floor.
     */
    default long translateOffset(long offset) {
        return offset;
    }

    /** Returns whether {@code offset} is of another cluster, or is from before a recovery and has no {@link #translateOffset translation}. */
    default boolean isOffsetLost(long offset) {
        return false;
    }

    /** Reads the feed's end offset linearizably. This replica has applied that offset when the callback runs. */
    void readEndOffset(Consumer<Result<Long>> callback);

    /**
     * Reads about {@code maxBytes} of events after {@code afterOffset}, from memory or on a worker. The batch is empty
     * only if {@code afterOffset >= getEndOffset()}. Fails with {@code CURSOR_EXPIRED} below the floor.
     */
    void readEvents(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback);

    /** Like {@link #readEvents}, for a long scan: several threads share the work, and the consecutive batches are not copied into one. */
    default void readBatches(long afterOffset, int maxBytes, Consumer<Result<List<EventBatch>>> callback) {
        readEvents(afterOffset, maxBytes, result -> callback.accept(result.map(List::of)));
    }

    /** Finds an offset, from {@code afterOffset} on, through which no later event is of, creates, closes or corrects one of the calls. */
    void findUnrelatedOffset(Set<String> callIds, long afterOffset, Consumer<Result<Long>> callback);

    /** Reads a call's events after {@code afterSequence}. Fails with {@code CALL_NOT_FOUND} if none is retained. */
    void readJournal(String callId, long afterSequence, int maxEvents, Consumer<Result<JournalPage>> callback);

    /**
     * Finds the calls that {@code filter} follows at {@code afterOffset}, which is at most the end offset, even through
     * joins that have expired. The reader then adds the targets of each later join or split that has a followed source.
     * The result may also name descendants that ended earlier or begin later.
     */
    void readDescendants(Filter filter, long afterOffset, Consumer<Result<Descendants>> callback);

    /** Reads the live calls that may match {@code filter} at one offset, which is at least the end offset at this call. */
    void readLiveCalls(Filter filter, Consumer<Result<LiveCallsSnapshot>> callback);

    Subscriptions getSubscriptions();
}

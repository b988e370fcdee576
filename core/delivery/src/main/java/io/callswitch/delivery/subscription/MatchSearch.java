package io.callswitch.delivery.subscription;

import io.callswitch.delivery.fanout.PageScanner;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.protocol.Problem;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds how far the feed has no unacknowledged event that matches a filter. */
public final class MatchSearch implements PageScanner {
    private final String application;
    private final EventMatcher matcher;
    private final Partition partition;
    private final AckedOffsets acked;
    private final BooleanSupplier isCancelled;
    private final LongConsumer onSuccess;
    private final Consumer<Problem> onFailure;
    private long position;
    private long limitOffset;

    /**
     * Searches after the cursor of {@code acked}. {@code onSuccess} receives the offset before the first such event, or
     * {@code limitOffset} if there is none up to it. Once {@code isCancelled} is true, the search ends with no result.
     */
    public MatchSearch(
            String application,
            EventMatcher matcher,
            Partition partition,
            AckedOffsets acked,
            long limitOffset,
            BooleanSupplier isCancelled,
            LongConsumer onSuccess,
            Consumer<Problem> onFailure) {
        this.application = application;
        this.matcher = matcher;
        this.partition = partition;
        this.acked = acked;
        this.position = acked.cursor();
        this.limitOffset = limitOffset;
        this.isCancelled = isCancelled;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    @Override
    public String getApplication() {
        return application;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public boolean continueReading() {
        if (isCancelled.getAsBoolean()) {
            return false;
        }
        if (position < limitOffset) {
            return true;
        }
        onSuccess.accept(position);
        return false;
    }

    @Override
    public void readPage(EventPage page) {
        position = page.scanEvents(position, limitOffset, matcher, partition, event -> {
            if (acked.containsOffset(event.getOffset())) {
                return true;
            }
            limitOffset = event.getOffset() - 1;
            return false;
        });
    }

    @Override
    public void onReadFailed(Problem problem) {
        onFailure.accept(problem);
    }
}

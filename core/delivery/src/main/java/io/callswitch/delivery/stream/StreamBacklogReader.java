package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.FeedClient;
import io.callswitch.delivery.fanout.BacklogReader;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.delivery.page.ScanBudget;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends stored events to one {@link EventStream} that is behind, and handles their expiry. */
final class StreamBacklogReader implements BacklogReader {
    private final DeliveryLoop loop;
    private final EventStream stream;
    private final StreamRequest request;

    /** The events of this turn, which share one write because a recent page has few. */
    private List<FeedEvent> matches = new ArrayList<>();

    StreamBacklogReader(DeliveryLoop loop, EventStream stream, StreamRequest request) {
        this.loop = loop;
        this.stream = stream;
        this.request = request;
    }

    @Override
    public String getApplication() {
        return request.source().application();
    }

    @Override
    public long getPosition() {
        return stream.getPosition();
    }

    @Override
    public @Nullable PageEncoder findPageEncoder() {
        return stream.sendsAllEvents() ? stream.getSink().getEncoder() : null;
    }

    @Override
    public @Nullable EventMatcher findFilteringMatcher() {
        return stream.getMatcher().matchesAll() ? null : stream.getMatcher();
    }

    @Override
    public boolean continueReading() {
        return stream.continueCatchUp();
    }

    @Override
    public void readPage(EventPage page, ScanBudget budget) {
        if (page instanceof RenderedPage rendered && stream.needsWholePage(page)) {
            finishTurn();
            stream.sendPages(
                    rendered.getEvents(), List.of(rendered), loop.getScheduler().getMonotonicMicros());
            budget.chargeSend(rendered.getJsonByteCount());
            stream.setPosition(page.getLastOffset());
        } else {
            stream.scanPage(page, budget, matches);
        }
    }

    @Override
    public void finishTurn() {
        if (!matches.isEmpty()) {
            stream.sendEvents(matches, loop.getScheduler().getMonotonicMicros());
            matches = new ArrayList<>();
        }
    }

    @Override
    public void onReadFailed(Problem problem) {
        long cursor = stream.getAckedCursor();
        if (problem.code() == ErrorCode.CURSOR_EXPIRED && getPosition() < cursor) {
            // Retention followed a cursor that passed this stream. A lineage filter needs a new stream to skip events.
            stream.setPosition(cursor);
            stream.closeWithProblem(
                    new Problem(ErrorCode.UNAVAILABLE, "Reconnect to continue after the cursor " + cursor + "."));
        } else {
            recoverFromExpiry(problem, stream::closeWithProblem);
        }
    }

    /** Until its first event, a stream that starts at the oldest event follows the retention floor. Any other problem goes to {@code onFailure}. */
    void recoverFromExpiry(Problem problem, Consumer<Problem> onFailure) {
        if (problem.code() != ErrorCode.CURSOR_EXPIRED || !request.startsAtEarliest() || stream.hasSentEvent()) {
            onFailure.accept(problem);
            return;
        }
        FeedClient feedClient = loop.getContext().feedClient();
        feedClient.<Long>callFeed(
                (feed, callback) -> callback.accept(Result.of(feed.getFloorOffset())),
                floorOffset -> {
                    if (floorOffset <= getPosition()) {
                        onFailure.accept(problem);
                        return;
                    }
                    stream.setPosition(floorOffset);
                    var source = (StreamRequest.Ephemeral) request.source();
                    feedClient.createMatcher(
                            source.application(),
                            source.filter(),
                            floorOffset,
                            stream::restartAtPosition,
                            next -> recoverFromExpiry(next, onFailure));
                },
                onFailure);
    }
}

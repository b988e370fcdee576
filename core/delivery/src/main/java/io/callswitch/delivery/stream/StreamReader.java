package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.FeedClient;
import io.callswitch.delivery.fanout.Selection;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.partition.PartitionGate;
import io.callswitch.delivery.subscription.AckedOffsets;
import io.callswitch.delivery.subscription.UnmatchedRanges;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The position of one {@link EventStream} in the feed, and its limits. It holds no events: a stream that was blocked reads them again. */
public final class StreamReader {
    private final DeliveryLoop loop;
    private final DeliveryMetrics metrics;
    private final EventStream stream;
    private final StreamRequest request;
    private final StreamSink sink;
    private final UnmatchedRanges unmatchedRanges = new UnmatchedRanges(this::getScannedOffset);
    private EventMatcher matcher = new EventMatcher(Filter.getDefaultInstance());
    private AckedOffsets acked = AckedOffsets.NONE;

    /** Null while the stream is in no group. */
    private @Nullable Selection selection;

    /** Every offset up to here is sent, acknowledged or filtered out. So is the sent offset of {@link #selection}. */
    private long position;

    private volatile long lastSentOffset;

    /** The last offset to which the stream's filter and partition apply. The stream neither sends nor reports a later one. */
    private volatile long endOffset = Long.MAX_VALUE;

    StreamReader(DeliveryLoop loop, EventStream stream, StreamRequest request, StreamSink sink) {
        this.loop = loop;
        this.metrics = loop.getContext().metrics();
        this.stream = stream;
        this.request = request;
        this.sink = sink;
    }

    public String getApplication() {
        return request.source().application();
    }

    public EventMatcher getMatcher() {
        return matcher;
    }

    public Partition getPartition() {
        return stream.getPartition();
    }

    public PageEncoder getEncoder() {
        return sink.getEncoder();
    }

    public boolean isWritable() {
        return sink.isWritable();
    }

    public long getPosition() {
        return position;
    }

    /** Returns the last offset that the stream may send now. */
    public long getLimitOffset() {
        return Math.min(endOffset, Math.min(getAckLimit(), stream.getBarrierLimit()));
    }

    /** Returns whether the stream should join a group. Otherwise it has closed, or now waits for its consumer or another partition. */
    public boolean prepareToJoin(long liveOffset) {
        if (stream.isClosed()) {
            return false;
        }
        if (position >= liveOffset && !isAtAckLimit()) {
            return true;
        }
        if (position >= getAckLimit()) {
            metrics.ackPauses.increment();
            stream.setState(StreamState.BLOCKED);
        } else if (!sink.isWritable()) {
            metrics.blocks.increment();
            stream.blockOnSocket();
        } else if (position >= getLimitOffset()) {
            stream.setState(StreamState.AT_BARRIER);
        } else {
            return true;
        }
        return false;
    }

    public void onJoined(Selection joined, boolean live) {
        if (live) {
            stream.setState(StreamState.LIVE);
        }
        selection = joined;
    }

    /** Idempotent. */
    public void leaveGroup() {
        if (selection != null) {
            position = getScannedOffset();
            selection.removeReader(this);
            selection = null;
        }
    }

    /** Makes the stream read from its own position once it can. */
    public void rejoinGroup() {
        stream.setState(StreamState.CATCHING_UP);
        loop.getFanOut().addStream(this);
    }

    /**
     * Sends those of {@code events} that are due, or leaves the group after those that the sink and the limits allow.
     *
     * @param events the next events of the selection, which end after the position
     * @param pages the pages that hold exactly {@code events}, or none
     */
    public void offerEvents(List<FeedEvent> events, List<EventPage> pages, long nowMicros) {
        if (!sink.isWritable()) {
            rejoinGroup();
            return;
        }
        long limitOffset = getLimitOffset();
        long lastOffset = events.getLast().getOffset();
        if (lastOffset <= limitOffset && events.getFirst().getOffset() > Math.max(position, acked.getHighestOffset())) {
            sendEvents(events, pages, nowMicros);
        } else {
            sendEvents(selectUnsentEvents(events, limitOffset), List.of(), nowMicros);
        }
        position = Math.max(position, Math.min(lastOffset, limitOffset));
        if (lastOffset > limitOffset) {
            rejoinGroup();
        }
    }

    /** Reports that the events after the offset of the stream's group cannot be read. */
    public void onReadFailed(Problem problem) {
        stream.setState(StreamState.CATCHING_UP);
        if (problem.code() == ErrorCode.CURSOR_EXPIRED && position < acked.cursor()) {
            // Retention followed a cursor that passed this stream. A lineage filter needs a new stream to skip events.
            position = acked.cursor();
            stream.closeWithProblem(
                    new Problem(ErrorCode.UNAVAILABLE, "Reconnect to continue after the cursor " + position + "."));
        } else {
            recoverFromExpiry(problem, stream::closeWithProblem);
        }
    }

    /** Until its first event, a stream that starts at the oldest event follows the retention floor. Any other problem goes to {@code onFailure}. */
    void recoverFromExpiry(Problem problem, Consumer<Problem> onFailure) {
        if (problem.code() != ErrorCode.CURSOR_EXPIRED || !request.startsAtEarliest() || lastSentOffset != 0) {
            onFailure.accept(problem);
            return;
        }
        FeedClient feedClient = loop.getContext().feedClient();
        feedClient.<Long>callFeed(
                (feed, callback) -> callback.accept(Result.of(feed.getFloorOffset())),
                floorOffset -> {
                    if (floorOffset <= position) {
                        onFailure.accept(problem);
                        return;
                    }
                    position = floorOffset;
                    var source = (StreamRequest.Ephemeral) request.source();
                    feedClient.createMatcher(
                            source.application(),
                            source.filter(),
                            floorOffset,
                            created -> stream.restartAfter(created, floorOffset),
                            next -> recoverFromExpiry(next, onFailure));
                },
                onFailure);
    }

    /** The stream must be in no group. */
    void startAfter(EventMatcher newMatcher, long afterOffset) {
        matcher = newMatcher;
        position = afterOffset;
        unmatchedRanges.recordPossibleMatch(afterOffset);
        rejoinGroup();
    }

    long getScannedOffset() {
        return selection == null ? position : Math.max(position, Math.min(selection.getSentOffset(), endOffset));
    }

    /** The core thread must call this before it passes on any event after {@code offset}. */
    void limitTo(long offset) {
        long previous = endOffset;
        endOffset = Math.min(previous, offset);
    }

    boolean isAtEnd() {
        return getScannedOffset() >= endOffset;
    }

    /** Returns 0 before the first event. Thread-safe. */
    long getLastSentOffset() {
        return lastSentOffset;
    }

    UnmatchedRanges getUnmatchedRanges() {
        return unmatchedRanges;
    }

    boolean sendsAllEvents() {
        return loop.getContext().matchesEveryOffset(matcher.getFilter(), getPartition());
    }

    void setAckedOffsets(AckedOffsets acked) {
        this.acked = acked;
        if (acked.getHighestOffset() > getScannedOffset()) {
            unmatchedRanges.recordPossibleMatch(acked.getHighestOffset());
        }
    }

    boolean isAtAckLimit() {
        return acked.aboveCursor().size() >= loop.getContext().settings().pauseAckedOffsets();
    }

    /** At the limit, the offsets below the highest acknowledged one are still sent: the cursor cannot move otherwise. */
    private long getAckLimit() {
        return isAtAckLimit() ? acked.getHighestOffset() : Long.MAX_VALUE;
    }

    private List<FeedEvent> selectUnsentEvents(List<FeedEvent> events, long limitOffset) {
        List<FeedEvent> unsent = new ArrayList<>();
        for (int index = 0; index < events.size() && events.get(index).getOffset() <= limitOffset; index++) {
            long offset = events.get(index).getOffset();
            if (offset > position) {
                unmatchedRanges.recordPossibleMatch(offset);
                if (!acked.containsOffset(offset)) {
                    unsent.add(events.get(index));
                }
            }
        }
        return unsent;
    }

    private void sendEvents(List<FeedEvent> events, List<EventPage> pages, long nowMicros) {
        if (events.isEmpty()) {
            return;
        }
        PartitionGate gate = stream.getGate();
        if (gate != null) {
            gate.recordEvents(events, nowMicros);
        }
        if (pages.isEmpty()) {
            sink.sendEvents(events);
        } else {
            PageEncoder encoder = sink.getEncoder();
            sink.sendEncodedEvents(
                    events, pages.stream().map(page -> page.encodeOnce(encoder)).toList());
        }
        lastSentOffset = events.getLast().getOffset();
        unmatchedRanges.recordPossibleMatch(lastSentOffset);
        metrics.deliveredEvents.add(events.size());
        metrics.writes.increment();
        stream.onEventsSent(events.size(), nowMicros);
    }
}

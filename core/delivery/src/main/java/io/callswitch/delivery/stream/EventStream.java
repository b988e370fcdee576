package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.balance.StreamCost;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.delivery.page.ScanBudget;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.partition.PartitionGate;
import io.callswitch.delivery.subscription.AckedOffsets;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.delivery.subscription.SubscriptionFollower;
import io.callswitch.delivery.subscription.UnmatchedRanges;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's position in the feed. It holds no events: a stream that is behind reads them again.
 */
public final class EventStream {

    private static final long SOCKET_CHECK_DELAY_MICROS = 250_000;

    private final DeliveryLoop loop;
    private final DeliveryMetrics metrics;
    private final StreamRequest request;
    private final StreamSink sink;
    private final StreamCost cost = new StreamCost();
    private final UnmatchedRanges unmatchedRanges = new UnmatchedRanges(this::getScannedOffset);
    private final StreamBacklogReader backlogReader;
    private final SubscriptionFollower follower;
    private final HeartbeatTimer heartbeatTimer;

    private volatile StreamState state = StreamState.OPENING;
    private volatile boolean socketBlocked;
    private volatile long startOffset = Long.MAX_VALUE;
    private volatile long lastSentOffset;
    private volatile @Nullable PartitionGate gate;
    private Partition partition = Partition.ALL;
    private boolean closedByConsumer = true;
    private EventMatcher matcher = new EventMatcher(Filter.getDefaultInstance());
    private AckedOffsets acked = AckedOffsets.NONE;

    /** Every offset up to here is sent, acknowledged or filtered out. While LIVE, so is the fan-out's offset. */
    private long position;

    private long consumerEpoch;

    private boolean hasSentEvent;
    private boolean socketCheckScheduled;
    private @Nullable Runnable releaseFilter;

    public EventStream(DeliveryLoop loop, StreamRequest request, StreamSink sink) {
        this.loop = loop;
        this.metrics = loop.getContext().metrics();
        this.request = request;
        this.sink = sink;
        heartbeatTimer = new HeartbeatTimer(loop.getScheduler(), request.heartbeatMicros(), this::sendHeartbeat);
        backlogReader = new StreamBacklogReader(loop, this, request);
        follower = new SubscriptionFollower(loop, this, sink);
    }

    /** Resumes a stream whose sink has become writable. */
    public void onWritable() {
        socketBlocked = false;
        if (state == StreamState.BLOCKED) {
            startCatchUp();
        }
    }

    /** Releases the stream after its consumer has disconnected. Idempotent. */
    public void close() {
        if (state != StreamState.CLOSED) {
            setState(StreamState.CLOSED);
            heartbeatTimer.cancel();
            loop.getContext().unmatchedRanges().scheduleRemoval(consumerEpoch);
            if (releaseFilter != null) {
                releaseFilter.run();
            }
            if (gate != null) {
                loop.getFanOut().getScanners().removeGate(gate);
            }
            loop.removeStream(this, request);
        }
    }

    public Scheduler getScheduler() {
        return loop.getScheduler();
    }

    public EventMatcher getMatcher() {
        return matcher;
    }

    public Partition getPartition() {
        return partition;
    }

    /** Returns null unless the stream is a partition of a causal subscription. */
    public @Nullable PartitionGate getGate() {
        return gate;
    }

    /** Thread-safe. */
    public boolean isClosed() {
        return state == StreamState.CLOSED;
    }

    /** Returns false if the gateway ended the stream and expects the consumer to reconnect. */
    public boolean isClosedByConsumer() {
        return closedByConsumer;
    }

    public StreamSink getSink() {
        return sink;
    }

    public UnmatchedRanges getUnmatchedRanges() {
        return unmatchedRanges;
    }

    public StreamCost getCost() {
        return cost;
    }

    StreamBacklogReader getBacklogReader() {
        return backlogReader;
    }

    long getPosition() {
        return position;
    }

    void setPosition(long position) {
        this.position = position;
    }

    long getAckedCursor() {
        return acked.cursor();
    }

    boolean hasSentEvent() {
        return hasSentEvent;
    }

    /** Returns the offset after which the stream started, or {@code Long.MAX_VALUE} before its start. Thread-safe. */
    public long getStartOffset() {
        return startOffset;
    }

    /** Returns 0 before the first event. Thread-safe. */
    public long getLastSentOffset() {
        return lastSentOffset;
    }

    /** Returns whether the stream is live, or is behind and waits only for this gateway. */
    public boolean isSending() {
        return state == StreamState.LIVE || state == StreamState.CATCHING_UP;
    }

    boolean isStandby() {
        return state == StreamState.STANDBY;
    }

    /** Returns whether the stream is between its {@code ready} message and its end. */
    public boolean isStarted() {
        return state != StreamState.OPENING && !isStandby() && !isClosed();
    }

    /** Thread-safe. */
    public ConnectionStatus getStatus() {
        var status = ConnectionStatus.newBuilder().setSocketBlocked(socketBlocked);
        if (gate != null && state == StreamState.AT_BARRIER) {
            gate.findAwaitedPartition().ifPresent(status::setAwaitedPartition);
        }
        return status.build();
    }

    /** Passes the view of all partitions of the stream's subscription to its loop. Thread-safe. */
    void submitUpdate(Subscription subscription) {
        getScheduler().execute(() -> follower.applyUpdate(subscription));
    }

    /** Charges {@code filter} to the application, once. Refuses the stream and returns false if that has used its share. */
    boolean reserveFilter(Filter filter) {
        String application = request.source().application();
        if (releaseFilter == null && !isClosed()) {
            releaseFilter = loop.getContext().limits().reserveFilter(application, filter);
        }
        if (releaseFilter == null) {
            closeWithProblem(new Problem(
                    ErrorCode.OVERLOADED,
                    "Application \"%s\" is at this gateway's limit of memory for the filters of streams."
                            .formatted(application)));
        }
        return !isClosed();
    }

    void startStandby() {
        if (state == StreamState.OPENING) {
            setState(StreamState.STANDBY);
            sink.sendStandby();
            heartbeatTimer.restart();
        }
    }

    /** Must precede {@link #start} and the first {@link #submitUpdate}. */
    void assignPartition(Subscription connected) {
        partition = Partition.of(connected);
        gate = connected.partitioning().hasBarriers() ? new PartitionGate(this, sink, connected) : null;
    }

    public void onLimitChanged() {
        if (state == StreamState.AT_BARRIER && position < getBarrierLimit()) {
            startCatchUp();
        }
    }

    void start(EventMatcher matcher, long consumerEpoch, long afterOffset) {
        if (isClosed()) {
            return;
        }
        this.matcher = matcher;
        this.consumerEpoch = consumerEpoch;
        position = afterOffset;
        startOffset = afterOffset;
        unmatchedRanges.recordPossibleMatch(afterOffset);
        if (consumerEpoch != 0 && !sendsAllEvents()) {
            loop.getContext().unmatchedRanges().addRanges(consumerEpoch, getScheduler(), unmatchedRanges);
        }
        sink.sendReady(consumerEpoch, afterOffset);
        heartbeatTimer.restart();
        startCatchUp();
    }

    public void closeWithProblem(Problem problem) {
        if (isClosed()) {
            return;
        }
        if (problem.code() == ErrorCode.CURSOR_EXPIRED) {
            metrics.expiredCursors.increment();
        }
        closedByConsumer = problem.code().getOutcome() != ErrorCode.Outcome.REFUSED;
        if (state == StreamState.OPENING) {
            sink.refuseStream(problem);
        } else if (isStandby()) {
            sink.closeWithProblem(problem);
        } else {
            // The consumer resumes from here, so the next gateway need not scan what this one filtered out.
            sink.sendHeartbeat(getScannedOffset());
            sink.closeWithProblem(problem);
        }
        close();
    }

    void restartAtPosition(EventMatcher newMatcher) {
        if (state == StreamState.OPENING) {
            start(newMatcher, 0, position);
        } else {
            matcher = newMatcher;
            loop.getCatchUp().addReader(backlogReader);
        }
    }

    void closeAsSuperseded(FeedListener.Cause cause) {
        if (state == StreamState.OPENING || isStandby()) {
            closeWithProblem(new Problem(
                    ErrorCode.CONSUMER_SUPERSEDED, "A higher consumer_epoch has replaced this connection."));
        } else if (!isClosed()) {
            metrics.supersededStreams.increment();
            sink.closeAsSuperseded(cause);
            close();
        }
    }

    public void setAckedOffsets(AckedOffsets acked) {
        boolean wasAtAckLimit = isAtAckLimit();
        this.acked = acked;
        if (acked.getHighestOffset() > getScannedOffset()) {
            unmatchedRanges.recordPossibleMatch(acked.getHighestOffset());
        }
        if (acked.expired() && isAtAckLimit()) {
            // An acknowledgment of a call cannot find an expired event, so the pause would never end.
            closeWithProblem(new Problem(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has removed unacknowledged events after the cursor " + acked.cursor() + "."));
        } else if ((state == StreamState.BLOCKED && wasAtAckLimit) || (state == StreamState.LIVE && isAtAckLimit())) {
            startCatchUp();
        }
    }

    /**
     * Sends the matching events of a live fan-out. Returns false, having sent nothing, if the sink is full or one of them must wait at a barrier.
     *
     * @param sharedPages all pages of the fan-out if an unfiltered stream should send their encodings, and otherwise none
     */
    public boolean trySendLiveEvents(List<FeedEvent> events, List<RenderedPage> sharedPages, long nowMicros) {
        if (!sink.isWritable() || events.getLast().getOffset() > getBarrierLimit()) {
            return false;
        }
        if (events.getFirst().getOffset() <= Math.max(position, acked.getHighestOffset())) {
            sendEvents(events.stream().filter(this::isUnsent).toList(), nowMicros);
        } else if (sharedPages.isEmpty() || !sendsAllEvents()) {
            sendEvents(events, nowMicros);
        } else {
            sendPages(events, sharedPages, nowMicros);
            loop.getFanOut().recordEncoder(sink.getEncoder());
        }
        position = Math.max(position, events.getLast().getOffset());
        return true;
    }

    /** Makes the stream read from its own position. It must not be CATCHING_UP already. */
    public void startCatchUp() {
        setState(StreamState.CATCHING_UP);
        loop.getCatchUp().addReader(backlogReader);
    }

    private void setState(StreamState next) {
        switch (state) {
            case OPENING, CATCHING_UP -> addStartingStreams(-1);
            case STANDBY, AT_BARRIER -> {}
            case BLOCKED -> {
                metrics.blockedStreams.decrement();
                socketBlocked = false;
            }
            case LIVE -> {
                position = getScannedOffset();
                loop.getFanOut().removeStream(this);
            }
            case CLOSED -> throw new IllegalStateException("A closed stream cannot become " + next);
        }
        if (gate != null) {
            loop.getFanOut().addDelayedStreams(Boolean.compare(next.isDelayed(), state.isDelayed()));
            gate.scheduleAckRequest();
        }
        state = next;
        if (next == StreamState.LIVE) {
            loop.getFanOut().addStream(this);
        } else if (next == StreamState.BLOCKED) {
            metrics.blockedStreams.increment();
        } else if (next == StreamState.CATCHING_UP) {
            addStartingStreams(1);
        }
    }

    private void addStartingStreams(int delta) {
        loop.getContext().limits().addStartingStreams(request.source().application(), delta);
    }

    public long getScannedOffset() {
        return state == StreamState.LIVE ? Math.max(position, loop.getFanOut().getOffset()) : position;
    }

    boolean sendsAllEvents() {
        return matcher.matchesAll() && partition.hasAllShards();
    }

    private long getBarrierLimit() {
        return gate == null ? Long.MAX_VALUE : gate.getLimitOffset();
    }

    private boolean isUnsent(FeedEvent event) {
        return event.getOffset() > position && !acked.containsOffset(event.getOffset());
    }

    private boolean isAtAckLimit() {
        return acked.aboveCursor().size() >= loop.getContext().settings().pauseAckedOffsets();
    }

    /** At the limit, the offsets below the highest acknowledged one are still sent: the cursor cannot move otherwise. */
    private long getAckLimit() {
        return isAtAckLimit() ? acked.getHighestOffset() : Long.MAX_VALUE;
    }

    void sendEvents(List<FeedEvent> events, long nowMicros) {
        if (!events.isEmpty()) {
            sink.sendEvents(events);
            recordSend(events, nowMicros);
        }
    }

    void sendPages(List<FeedEvent> events, List<RenderedPage> pages, long nowMicros) {
        PageEncoder encoder = sink.getEncoder();
        sink.sendEncodedEvents(
                events, pages.stream().map(page -> page.encodeOnce(encoder)).toList());
        recordSend(events, nowMicros);
    }

    private void recordSend(List<FeedEvent> events, long nowMicros) {
        int eventCount = events.size();
        lastSentOffset = events.getLast().getOffset();
        unmatchedRanges.recordPossibleMatch(lastSentOffset);
        if (gate != null) {
            gate.scheduleAckRequest();
        }
        hasSentEvent = true;
        cost.recordEvents(eventCount);
        heartbeatTimer.recordSend(nowMicros);
        metrics.deliveredEvents.add(eventCount);
        metrics.writes.increment();
        scheduleSocketCheck();
    }

    /** A write can fill the socket of a subscription's stream, which becomes BLOCKED only at its next event. */
    private void scheduleSocketCheck() {
        if (consumerEpoch != 0 && !socketCheckScheduled) {
            socketCheckScheduled = true;
            getScheduler().schedule(SOCKET_CHECK_DELAY_MICROS, () -> {
                socketCheckScheduled = false;
                socketBlocked = !isClosed() && !sink.isWritable();
            });
        }
    }

    private void sendHeartbeat() {
        if (sink.isWritable() && isStandby()) {
            sink.sendStandby();
        } else if (sink.isWritable()) {
            unmatchedRanges.recordAnnouncement();
            sink.sendHeartbeat(getScannedOffset());
        }
        advanceCursorIfPaused();
    }

    /** A gateway may have failed between saving an acknowledgment and moving the cursor, and the consumer has no more to send. */
    private void advanceCursorIfPaused() {
        if (isAtAckLimit() && !sendsAllEvents() && request.source() instanceof StreamRequest.Durable durable) {
            loop.acknowledge(durable.key(), new Acknowledgment.CursorCheck(consumerEpoch), _ -> {});
        }
    }

    /** Leaves CATCHING_UP if the stream needs no further page or cannot send one. Returns whether it still catches up. */
    boolean continueCatchUp() {
        if (isClosed()) {
            return false;
        }
        if (position >= loop.getFanOut().getOffset() && !isAtAckLimit()) {
            setState(StreamState.LIVE);
        } else if (position >= getAckLimit()) {
            metrics.ackPauses.increment();
            setState(StreamState.BLOCKED);
        } else if (!sink.isWritable()) {
            metrics.blocks.increment();
            setState(StreamState.BLOCKED);
            socketBlocked = true;
        } else if (position >= getBarrierLimit()) {
            setState(StreamState.AT_BARRIER);
        }
        return state == StreamState.CATCHING_UP;
    }

    /** Moves the position through {@code page} as far as {@code budget} and the limits allow, and adds the unsent events to {@code matches}. */
    void scanPage(EventPage page, ScanBudget budget, List<FeedEvent> matches) {
        position = page.scanEvents(
                position, Math.min(getAckLimit(), getBarrierLimit()), matcher, partition, budget, event -> {
                    unmatchedRanges.recordPossibleMatch(event.getOffset());
                    if (isUnsent(event)) {
                        matches.add(event);
                        budget.chargeSend(event.getJson().length);
                    }
                    return true;
                });
    }

    boolean needsWholePage(EventPage page) {
        return sendsAllEvents() && page.getFirstOffset() > Math.max(position, acked.getHighestOffset());
    }
}

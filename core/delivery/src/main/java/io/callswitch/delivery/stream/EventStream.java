package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.balance.StreamCost;
import io.callswitch.delivery.filter.EventMatcher;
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
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One consumer's stream, from its request to its end. Its {@link StreamReader} sends the events. */
public final class EventStream {

    private static final long SOCKET_CHECK_DELAY_MICROS = 250_000;

    private final DeliveryLoop loop;
    private final DeliveryMetrics metrics;
    private final StreamRequest request;
    private final StreamSink sink;
    private final StreamCost cost = new StreamCost();
    private final StreamReader reader;
    private final SubscriptionFollower follower;
    private final HeartbeatTimer heartbeatTimer;

    private volatile StreamState state = StreamState.OPENING;
    private volatile boolean socketBlocked;
    private volatile long startOffset = Long.MAX_VALUE;

    private volatile @Nullable PartitionGate gate;
    private Partition partition = Partition.ALL;
    private boolean closedByConsumer = true;
    private long consumerEpoch;
    private boolean socketCheckScheduled;
    private boolean reportsUnmatchedEvents;
    private boolean wasLive;
    private boolean behindSocket;
    private @Nullable Runnable releaseFilter;

    public EventStream(DeliveryLoop loop, StreamRequest request, StreamSink sink) {
        this.loop = loop;
        this.metrics = loop.getContext().metrics();
        this.request = request;
        this.sink = sink;
        heartbeatTimer = new HeartbeatTimer(loop.getScheduler(), request.heartbeatMicros(), this::sendHeartbeat);
        reader = new StreamReader(loop, this, request, sink);
        follower = new SubscriptionFollower(loop, this, sink);
    }

    /** Resumes a stream whose sink has become writable. */
    public void onWritable() {
        socketBlocked = false;
        if (gate != null) {
            gate.scheduleMessages();
        }
        if (state == StreamState.BLOCKED) {
            reader.rejoinGroup();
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
        return reader.getUnmatchedRanges();
    }

    public StreamCost getCost() {
        return cost;
    }

    StreamReader getReader() {
        return reader;
    }

    /** Returns the offset after which the stream started, or {@code Long.MAX_VALUE} before its start. Thread-safe. */
    public long getStartOffset() {
        return startOffset;
    }

    /** Returns 0 before the first event. Thread-safe. */
    public long getLastSentOffset() {
        return reader.getLastSentOffset();
    }

    /** Returns whether the stream is live, or is behind and waits only for this gateway. */
    public boolean isSending() {
        return state == StreamState.LIVE || state == StreamState.CATCHING_UP;
    }

    /** Returns whether the stream is connecting or catching up. */
    public boolean isStarting() {
        return state == StreamState.OPENING || state == StreamState.CATCHING_UP;
    }

    /** Returns whether the stream was live, and has been behind since it found its socket full. */
    public boolean isBehindSocket() {
        return behindSocket && !isClosed();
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

    /** Passes the view of all partitions of the stream's subscription to its loop. Call it on the core thread. */
    void submitUpdate(Subscription subscription) {
        reader.limitTo(subscription.getEndOffset());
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

    /**
     * Must precede {@link #start} and the first {@link #submitUpdate}. Until format 4 is active, the consumer may reach a gateway of 0.3.0,
     * which would never free a delayed call, and would refuse an acknowledgment that repeats a heartbeat's count.
     */
    void assignPartition(Subscription connected, boolean clientBarriers, boolean hasFormat4) {
        OptionalLong windowBytes = clientBarriers
                ? OptionalLong.of(hasFormat4 ? loop.getContext().settings().getBarrierWindowBytes() : 0)
                : OptionalLong.empty();
        reportsUnmatchedEvents = hasFormat4;
        partition = Partition.of(connected);
        gate = connected.partitioning().hasBarriers() ? new PartitionGate(this, sink, connected, windowBytes) : null;
    }

    public void onLimitChanged() {
        if (state == StreamState.AT_BARRIER && reader.getPosition() < reader.getLimitOffset()) {
            reader.rejoinGroup();
        }
    }

    void start(EventMatcher matcher, long consumerEpoch, long afterOffset) {
        if (isClosed()) {
            return;
        }

        this.consumerEpoch = consumerEpoch;

        startOffset = afterOffset;
        reader.startAfter(matcher, afterOffset);
        if (consumerEpoch != 0 && !reader.sendsAllEvents()) {
            loop.getContext().unmatchedRanges().addRanges(consumerEpoch, getScheduler(), getUnmatchedRanges());
        }
        sink.sendReady(consumerEpoch, afterOffset);
        if (gate == null && request.source() instanceof StreamRequest.Durable durable && durable.clientBarriers()) {
            // The consumer may have a list from before a change of the partitioning.
            sink.sendBarriers(List.of(), afterOffset);
        }
        heartbeatTimer.restart();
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
            sendScannedOffset();
            sink.closeWithProblem(problem);
        }
        close();
    }

    void restartAfter(EventMatcher matcher, long afterOffset) {
        if (state == StreamState.OPENING) {
            start(matcher, 0, afterOffset);
        } else if (!isClosed()) {
            reader.startAfter(matcher, afterOffset);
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
        boolean wasAtAckLimit = reader.isAtAckLimit();
        reader.setAckedOffsets(acked);
        if (acked.expired() && reader.isAtAckLimit()) {
            // An acknowledgment of a call cannot find an expired event, so the pause would never end.
            closeWithProblem(new Problem(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has removed unacknowledged events after the cursor " + acked.cursor() + "."));
        } else if ((state == StreamState.BLOCKED && wasAtAckLimit)
                || (state == StreamState.LIVE && reader.isAtAckLimit())) {
            reader.rejoinGroup();
        }
    }

    void blockOnSocket() {
        setState(StreamState.BLOCKED);
        socketBlocked = true;
        behindSocket = wasLive;
    }

    /** Every change of the state takes the stream out of its group. */
    void setState(StreamState next) {
        reader.leaveGroup();
        switch (state) {
            case OPENING -> {
                addStartingStreams(-1);
                loop.getFanOut().addOpeningStreams(-1);
            }
            case CATCHING_UP -> addStartingStreams(-1);
            case STANDBY, AT_BARRIER -> {}
            case BLOCKED -> {
                metrics.blockedStreams.decrement();
                socketBlocked = false;
            }
            case LIVE -> metrics.liveStreams.decrement();
            case CLOSED -> throw new IllegalStateException("A closed stream cannot become " + next);
        }
        if (gate != null) {

            gate.scheduleMessages();
        }
        state = next;
        if (next == StreamState.LIVE) {
            metrics.liveStreams.increment();
            wasLive = true;
            behindSocket = false;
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
        return reader.getScannedOffset();
    }

    long getBarrierLimit() {
        return gate == null ? Long.MAX_VALUE : gate.getLimitOffset();
    }

    void onEventsSent(int eventCount, long nowMicros) {
        if (gate != null) {
            gate.scheduleMessages();
        }

        cost.recordEvents(eventCount);
        heartbeatTimer.recordSend(nowMicros);

        scheduleSocketCheck();
    }

    /** A write can fill the socket of a subscription's stream, which becomes BLOCKED only at an event that finds the sink's buffer full too. */
    private void scheduleSocketCheck() {
        if (consumerEpoch != 0 && !socketCheckScheduled) {
            socketCheckScheduled = true;
            getScheduler().schedule(SOCKET_CHECK_DELAY_MICROS, () -> {
                socketCheckScheduled = false;
                socketBlocked = !isClosed() && (!sink.isWritable() || sink.hasUnsentEvents());
                if (socketBlocked) {
                    scheduleSocketCheck();
                }
            });
        }
    }

    private void sendScannedOffset() {
        long offset = getScannedOffset();
        getUnmatchedRanges().recordAnnouncement();
        sink.sendHeartbeat(offset, reportsUnmatchedEvents ? getUnmatchedRanges().countUnmatchedEvents(offset) : 0);
    }

    private void sendHeartbeat() {
        if (sink.isWritable() && isStandby()) {
            sink.sendStandby();
        } else if (sink.isWritable()) {
            sendScannedOffset();
        }
        advanceCursorIfPaused();
    }

    /**
     * A gateway may have failed between saving an acknowledgment and moving the cursor, and the consumer has no more to send. A consumer that acknowledges
     * only events would also never reach the offset of a pending change.
     */
    private void advanceCursorIfPaused() {
        if ((reader.isAtAckLimit() || reader.isAtEnd())
                && !reader.sendsAllEvents()
                && request.source() instanceof StreamRequest.Durable durable) {
            loop.acknowledge(durable.key(), new Acknowledgment.CursorCheck(consumerEpoch), _ -> {});
        }
    }
}

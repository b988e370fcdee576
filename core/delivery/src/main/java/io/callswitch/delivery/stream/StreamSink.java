package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.Problem;
import java.util.List;

/**
 * The transport of one stream, called on the scheduler of its {@link DeliveryLoop}. The first message is {@link
 * #sendReady}, {@link #sendStandby} or {@link #refuseStream}. No method may call back into the loop or the stream before it returns.
 */
public interface StreamSink {
    /** Returns whether the consumer is still connected. The core thread calls this too. */
    boolean isConnected();

    /** Returns false while the transport's buffer is full. It later calls {@link EventStream#onWritable}. */
    boolean isWritable();

    /** Returns whether events wait behind a full socket. The sink stays writable until they fill its buffer, and nothing reports their end. */
    default boolean hasUnsentEvents() {
        return !isWritable();
    }

    /** Ends a stream that never started. */
    void refuseStream(Problem problem);

    /** Reports that the connection waits for its partition. It repeats in place of heartbeats until {@link #sendReady}. */
    default void sendStandby() {}

    /** Asks the consumer to acknowledge the events up to {@code throughOffset} as soon as it has processed them, and {@code callIds} by call. */
    default void sendAckRequest(long throughOffset, List<String> callIds) {}

    /** Replaces the calls whose events the consumer must not start. It frees no call whose first waiting event is after {@code completeOffset}. */
    default void sendBarriers(List<String> callIds, long completeOffset) {}

    /** Asks a balanced consumer to finish its running work, acknowledge it and disconnect. */
    default void sendReleaseRequest() {}

    /** Starts the stream. {@code consumerEpoch} is 0 without a subscription. */
    void sendReady(long consumerEpoch, long afterOffset);

    /**
     * Sends events in offset order. The list never changes. Streams with the same events get the same instance, one
     * after the other and in one cycle, so that a transport can frame it once.
     */
    void sendEvents(List<FeedEvent> events);

    /** Returns the conversion that may run on a worker, once for all streams. */
    default PageEncoder getEncoder() {
        return PageEncoder.NONE;
    }

    /** Sends events that {@link #getEncoder} has converted to {@code pages}, as {@link #sendEvents} does. */
    default void sendEncodedEvents(List<FeedEvent> events, List<byte[]> pages) {
        sendEvents(events);
    }

    /** Reports that every matching event up to {@code scannedOffset} was sent or acknowledged. */
    void sendHeartbeat(long scannedOffset);

    /** Also reports that the last {@code unmatchedEventCount} events through {@code scannedOffset} do not match. */
    default void sendHeartbeat(long scannedOffset, long unmatchedEventCount) {
        sendHeartbeat(scannedOffset);
    }

    /** Returns whether the consumer may reach another gateway if this one, at {@code gatewayUrl}, closes its stream. The core thread calls it. */
    default boolean isMovable(String gatewayUrl) {
        return true;
    }

    /** Returns whether the consumer may know another gateway, even if it prefers to stay. The core thread calls it. */
    default boolean hasAlternative(String gatewayUrl) {
        return true;
    }

    /** Returns whether the consumer used this gateway's own {@code gatewayUrl}, and so can follow a suggestion. The core thread calls it. */
    default boolean isDirect(String gatewayUrl) {
        return true;
    }

    /** Makes {@link #closeWithProblem} name the gateway to which the consumer should connect. */
    default void suggestGateway(String url) {}

    /** Disconnects a consumer that has yet to read the end of its stream, and discards the unread output. */
    default void resetConnection() {}

    /** Ends the stream because it lost its subscription. The consumer must not reconnect. */
    void closeAsSuperseded(FeedListener.Cause cause);

    /** Ends the stream. If the problem is temporary, the consumer should reconnect. */
    void closeWithProblem(Problem problem);
}

package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Records a stream's messages, and checks their order as they arrive. */
final class RecordingSink implements StreamSink {
    private static final PageEncoder ENCODER =
            events -> joinArrays(events.stream().map(FeedEvent::getJson).toList());

    final List<byte[]> encodedPages = new ArrayList<>();
    final List<Long> offsets = new ArrayList<>();
    final List<List<FeedEvent>> writes = new ArrayList<>();
    final List<Heartbeat> heartbeats = new ArrayList<>();
    final List<Long> ackRequests = new ArrayList<>();
    final List<String> awaitedCallIds = new ArrayList<>();
    final List<BarrierList> barrierLists = new ArrayList<>();
    PageEncoder encoder = ENCODER;
    long unmatchedEventCount;
    int standbyCount;
    boolean releaseRequested;
    boolean ready;
    long consumerEpoch;
    long afterOffset;

    /** The offset that a client would resume after. */
    long position;

    long bufferedBytes;
    boolean direct = true;
    String suggestedUrl;
    Problem refusal;
    Problem closingProblem;
    FeedListener.Cause supersededCause;

    private final Scheduler scheduler;
    private EventStream stream;
    private long bufferCapacity;
    private boolean connected = true;

    /** A {@code barriers} message that followed {@code eventCount} events. */
    record BarrierList(List<String> callIds, long completeOffset, int eventCount) {}

    /** A heartbeat that followed {@code eventCount} events. */
    record Heartbeat(long scannedOffset, int eventCount) {}

    RecordingSink(DeliveryLoop loop, StreamRequest request, long bufferCapacity) {
        this.scheduler = loop.getScheduler();
        this.bufferCapacity = bufferCapacity;
        scheduler.execute(() -> stream = loop.openStream(request, this));
    }

    /** Empties the buffer, which then accepts {@code capacity} bytes and is not read again. */
    void drainBuffer(long capacity) {
        scheduler.execute(() -> {
            boolean wasWritable = isWritable();
            bufferedBytes = 0;
            bufferCapacity = capacity;
            if (!wasWritable && isWritable()) {
                stream.onWritable();
            }
        });
    }

    void disconnect() {
        connected = false;
        scheduler.execute(() -> stream.close());
    }

    boolean hasEnded() {
        return refusal != null || closingProblem != null || supersededCause != null;
    }

    @Override
    public boolean isConnected() {
        return connected;
    }

    @Override
    public boolean isWritable() {
        return bufferedBytes < bufferCapacity;
    }

    @Override
    public void refuseStream(Problem problem) {
        assertThat(ready || hasEnded()).as("a message preceded the refusal").isFalse();
        refusal = problem;
    }

    @Override
    public void sendReady(long consumerEpoch, long afterOffset) {
        assertThat(ready || hasEnded()).as("a message preceded ready").isFalse();
        ready = true;
        this.consumerEpoch = consumerEpoch;
        this.afterOffset = afterOffset;
        position = afterOffset;
    }

    @Override
    public void sendEvents(List<FeedEvent> events) {
        assertOpen();
        writes.add(events);
        for (FeedEvent event : events) {
            assertThat(event.getOffset()).isGreaterThan(position);
            position = event.getOffset();
            offsets.add(position);
            bufferedBytes += event.getJson().length;
        }
    }

    @Override
    public PageEncoder getEncoder() {
        return encoder;
    }

    @Override
    public void sendEncodedEvents(List<FeedEvent> events, List<byte[]> pages) {
        assertThat(joinArrays(pages)).isEqualTo(ENCODER.encodeEvents(events));
        encodedPages.addAll(pages);
        sendEvents(events);
    }

    private static byte[] joinArrays(List<byte[]> arrays) {
        var joined = new ByteArrayOutputStream();
        arrays.forEach(joined::writeBytes);
        return joined.toByteArray();
    }

    @Override
    public void sendHeartbeat(long scannedOffset) {
        assertOpen();
        assertThat(scannedOffset).isGreaterThanOrEqualTo(position);
        position = scannedOffset;
        heartbeats.add(new Heartbeat(scannedOffset, offsets.size()));
    }

    @Override
    public void sendHeartbeat(long scannedOffset, long count) {
        unmatchedEventCount = count;
        sendHeartbeat(scannedOffset);
    }

    @Override
    public boolean isDirect(String gatewayUrl) {
        return direct;
    }

    @Override
    public void suggestGateway(String url) {
        suggestedUrl = url;
    }

    @Override
    public void sendStandby() {
        assertThat(ready || hasEnded()).as("standby followed the start").isFalse();
        standbyCount++;
    }

    @Override
    public void sendAckRequest(long throughOffset, List<String> callIds) {
        assertOpen();
        awaitedCallIds.addAll(callIds);
        position = Math.max(position, throughOffset);
        ackRequests.add(throughOffset);
    }

    @Override
    public void sendBarriers(List<String> callIds, long completeOffset) {
        assertOpen();
        barrierLists.add(new BarrierList(callIds, completeOffset, offsets.size()));
    }

    @Override
    public void sendReleaseRequest() {
        assertOpen();
        releaseRequested = true;
    }

    @Override
    public void closeAsSuperseded(FeedListener.Cause cause) {
        assertOpen();
        supersededCause = cause;
    }

    @Override
    public void closeWithProblem(Problem problem) {
        assertThat((ready || standbyCount > 0) && !hasEnded())
                .as("the connection is open")
                .isTrue();
        closingProblem = problem;
    }

    private void assertOpen() {
        assertThat(ready && !hasEnded()).as("the stream is open").isTrue();
    }
}

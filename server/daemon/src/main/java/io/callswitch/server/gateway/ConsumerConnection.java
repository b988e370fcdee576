package io.callswitch.server.gateway;

import io.callswitch.calls.json.RequestJson;
import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.ProblemJson;
import io.callswitch.server.http.StreamConnection;
import io.callswitch.server.http.StreamListener;
import io.callswitch.transport.DirectOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Connects one {@link EventStream} to its socket. */
final class ConsumerConnection implements StreamSink, StreamListener {
    /** An {@code EventSource} cannot be told to stop reconnecting, only to wait. */
    private static final Duration SUPERSEDED_RETRY = Duration.ofDays(7);

    private static final int MAX_PENDING_ACKNOWLEDGMENTS = 4096;
    private static final int MAX_BUFFERED_REPLIES = 256;

    /** A detail can quote its input. This bounds the size of {@link #MAX_BUFFERED_REPLIES} replies. */
    private static final int MAX_DETAIL_LENGTH = 300;

    private static final long MIN_RETRY_MILLIS = 50;
    private static final long MAX_RETRY_MILLIS = 500;

    private final Exchange exchange;
    private final StreamRequest request;
    private final StreamFormat format;

    private final DeliveryLoop loop;
    private final EventWriter eventWriter;
    private final DirectOutput eventOutput;
    private final Consumer<Result<Subscription>> acknowledgmentCallback = this::finishAcknowledgment;
    private @Nullable EventStream stream;
    private @Nullable StreamConnection connection;
    private @Nullable String suggestedGatewayUrl;
    private long lastFlushNumber;
    private int pendingAcknowledgmentCount;

    /** The writes of events that the socket has yet to accept. */
    private int deferredWriteCount;

    /** The replies that were written since the socket's buffer became full. */
    private int bufferedReplyCount;

    /** The outcome of the latest {@code unsentReplyCount} acknowledgments, which one save has merged. */
    private @Nullable Result<Subscription> unsentResult;

    private int unsentReplyCount;

    ConsumerConnection(
            Exchange exchange,
            StreamRequest request,
            StreamFormat format,
            DeliveryLoop loop,
            EventWriter eventWriter,
            UnreadEvents unreadEvents) {
        this.exchange = exchange;
        this.request = request;
        this.format = format;

        this.loop = loop;
        this.eventWriter = eventWriter;
        eventOutput = exchange.createDirectOutput();
        eventOutput.setDeferralListener(byteCount -> {
            Runnable releaseWrite = unreadEvents.addWrite(
                    request.source().application(),
                    byteCount,
                    () -> loop.getScheduler().execute(this::resetConnection));
            deferredWriteCount++;
            return () -> {
                deferredWriteCount--;
                releaseWrite.run();
            };
        });
    }

    void open() {
        stream = loop.openStream(request, this);
    }

    @Override
    public boolean isConnected() {
        return exchange.isOpen();
    }

    /** Ignores the one write that may be pending, so that the writes of a cycle's readers can run in parallel. */
    @Override
    public boolean isWritable() {
        return getConnection().isWritable();
    }

    @Override
    public boolean hasUnsentEvents() {
        return deferredWriteCount > 0;
    }

    @Override
    public void refuseStream(Problem problem) {
        exchange.respondProblem(problem);
    }

    @Override
    public void sendStandby() {
        acceptConnection();
        sendControl("standby", "", _ -> {});
    }

    @Override
    public void sendReady(long consumerEpoch, long afterOffset) {
        acceptConnection();
        // The id lets an EventSource that disconnects before its first event resume with no gap.
        sendControl("ready", formatRetryField(createRetryMillis()) + formatIdField(afterOffset), generator -> {
            generator.writeNumberProperty("consumer_epoch", consumerEpoch);
            generator.writeNumberProperty("after_offset", afterOffset);
            if (isDirect(loop.getGatewayUrl())) {
                generator.writeStringProperty("gateway_url", loop.getGatewayUrl());
            }
        });
    }

    @Override
    public void sendAckRequest(long throughOffset, List<String> callIds) {
        sendControl("ack_request", "", generator -> {
            generator.writeNumberProperty("through_offset", throughOffset);
            if (!callIds.isEmpty()) {
                writeCallIds(generator, callIds);
            }
        });
    }

    @Override
    public void sendBarriers(List<String> callIds, long completeOffset) {
        sendControl("barriers", "", generator -> {
            writeCallIds(generator, callIds);
            generator.writeNumberProperty("complete_offset", completeOffset);
        });
    }

    private static void writeCallIds(JsonGenerator generator, List<String> callIds) {
        generator.writeArrayPropertyStart("call_ids");
        callIds.forEach(generator::writeString);
        generator.writeEndArray();
    }

    @Override
    public void sendReleaseRequest() {
        sendControl("release_request", "", _ -> {});
    }

    private void acceptConnection() {
        if (connection != null) {
            return;
        }
        connection = format.webSocket()
                ? exchange.acceptWebSocket(this)
                : exchange.startEventStream(format.compressed() ? HttpHeaderValues.ZSTD : null, this);
        connection.deferReads(
                handler -> loop.getReadThrottle().submitRead(request.source().application(), handler));
    }

    @Override
    public void onCredentialExpired(Problem problem) {
        Objects.requireNonNull(stream).close();
        closeWithProblem(problem);
    }

    @Override
    public void sendEvents(List<FeedEvent> events) {
        sendEncodedEvents(events, List.of());
    }

    @Override
    public PageEncoder getEncoder() {
        return format.getPageEncoder();
    }

    @Override
    public void sendEncodedEvents(List<FeedEvent> events, List<byte[]> pages) {
        eventWriter.flushIfPending(lastFlushNumber);
        lastFlushNumber = eventWriter.addWrite(eventOutput, format, events, pages);
    }

    @Override
    public void sendHeartbeat(long scannedOffset) {
        sendHeartbeat(scannedOffset, 0);
    }

    @Override
    public void sendHeartbeat(long scannedOffset, long unmatchedEventCount) {
        sendControl("heartbeat", formatIdField(scannedOffset), generator -> {
            generator.writeNumberProperty("scanned_offset", scannedOffset);
            if (unmatchedEventCount > 0) {
                generator.writeNumberProperty("unmatched_event_count", unmatchedEventCount);
            }
        });
    }

    @Override
    public void closeAsSuperseded(FeedListener.Cause cause) {
        sendReplies();
        sendControl(
                "superseded",
                formatRetryField(SUPERSEDED_RETRY.toMillis()),
                generator -> generator.writeStringProperty("reason", Json.formatEnum(cause)));
        getFlushedConnection().close();
    }

    @Override
    public void closeWithProblem(Problem problem) {
        sendReplies();
        long retryMillis = createRetryMillis();
        sendControl("closing", formatRetryField(retryMillis), generator -> {
            ProblemJson.writeClosingProperties(generator, problem, retryMillis);
            if (suggestedGatewayUrl != null) {
                generator.writeStringProperty("gateway_url", suggestedGatewayUrl);
            }
        });
        getFlushedConnection().close();
    }

    @Override
    public boolean isMovable(String gatewayUrl) {
        String movable = exchange.getQueryParameter("movable");
        return movable == null ? !isDirect(gatewayUrl) : movable.equals("true");
    }

    @Override
    public boolean hasAlternative(String gatewayUrl) {
        return exchange.getQueryParameter("movable") != null || !isDirect(gatewayUrl);
    }

    /** A client that addresses this gateway by another name probably uses a load balancer. */
    @Override
    public boolean isDirect(String gatewayUrl) {
        return gatewayUrl.endsWith('/' + exchange.getHeader("Host"));
    }

    @Override
    public void suggestGateway(String url) {
        suggestedGatewayUrl = url;
    }

    @Override
    public void resetConnection() {
        if (connection != null) {
            connection.reset();
        }
    }

    @Override
    public void onTextMessage(byte[] message) {
        pendingAcknowledgmentCount++;
        try {
            if (!(request.source() instanceof StreamRequest.Durable durable)) {
                throw Inputs.createInvalidRequest("/v1/events has no cursor to acknowledge. Use a subscription.");
            }
            JsonNode body = RequestJson.parseObject(message);
            SubscriptionKey key = SubscriptionJson.parsePartitionKey(durable.key(), body);
            if (exchange.getPrincipal().isTicket() && !key.equals(durable.key())) {
                throw new ProblemException(
                        ErrorCode.FORBIDDEN, "A ticket can acknowledge only the partition of its stream.");
            }
            loop.acknowledge(key, SubscriptionJson.parseAcknowledgment(body), acknowledgmentCallback);
            updateReading();
        } catch (ProblemException exception) {
            finishAcknowledgment(new Result.Failure<>(exception.getProblem()));
        }
    }

    @Override
    public void onWritable() {
        bufferedReplyCount = 0;
        updateReading();
        Objects.requireNonNull(stream).onWritable();
    }

    @Override
    public void onClosed() {
        Objects.requireNonNull(stream).close();
    }

    private void finishAcknowledgment(Result<Subscription> result) {
        @SuppressWarnings("ReferenceEquality") // Comparing the values would read every offset above the cursor.
        boolean sameSave = result == unsentResult;
        if (!sameSave) {
            sendReplies();
            unsentResult = result;
            loop.getScheduler().runAtCycleEnd(this::sendReplies);
        }
        unsentReplyCount++;
    }

    /** Every acknowledgment gets a reply. Those of one save are rendered once and share a write. */
    private void sendReplies() {
        if (unsentResult == null) {
            return;
        }
        ByteBuf reply = frameReply(unsentResult);
        ByteBuf replies = getFlushedConnection().getAllocator().ioBuffer(unsentReplyCount * reply.readableBytes());
        for (int count = 0; count < unsentReplyCount; count++) {
            replies.writeBytes(reply, reply.readerIndex(), reply.readableBytes());
        }
        reply.release();
        getFlushedConnection().write(replies);
        pendingAcknowledgmentCount -= unsentReplyCount;
        bufferedReplyCount = isWritable() ? 0 : bufferedReplyCount + unsentReplyCount;
        unsentResult = null;
        unsentReplyCount = 0;
        updateReading();
    }

    private ByteBuf frameReply(Result<Subscription> result) {
        ByteBufAllocator allocator = getFlushedConnection().getAllocator();
        return switch (result) {
            case Result.Success<Subscription>(Subscription subscription) ->
                format.frameControl(
                        allocator,
                        "acked",
                        "",
                        generator -> generator.writeNumberProperty("acked_offset", subscription.ackedOffset()));
            case Result.Failure<Subscription>(Problem problem) ->
                format.frameControl(allocator, "error", "", generator -> {
                    generator.writeNumberProperty("status", problem.code().getStatus());
                    generator.writeStringProperty("code", Json.formatEnum(problem.code()));
                    generator.writeStringProperty("detail", Inputs.abbreviateText(problem.detail(), MAX_DETAIL_LENGTH));
                });
        };
    }

    /** Bounds both the running acknowledgments and the replies to a client that does not read. */
    private void updateReading() {
        getFlushedConnection()
                .setReading(pendingAcknowledgmentCount < MAX_PENDING_ACKNOWLEDGMENTS
                        && bufferedReplyCount < MAX_BUFFERED_REPLIES);
    }

    private void sendControl(String type, String eventStreamFields, Consumer<JsonGenerator> propertyWriter) {
        getFlushedConnection()
                .write(format.frameControl(
                        getFlushedConnection().getAllocator(), type, eventStreamFields, propertyWriter));
    }

    /** The jitter spreads the consumers of a failed gateway over time. */
    private long createRetryMillis() {
        return loop.getScheduler().getRandom().nextLong(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    }

    private static String formatIdField(long offset) {
        return "id: " + offset + "\n";
    }

    private static String formatRetryField(long retryMillis) {
        return "retry: " + retryMillis + "\n";
    }

    /** Writes the pending events first, so that messages stay in order. */
    private StreamConnection getFlushedConnection() {
        eventWriter.flushIfPending(lastFlushNumber);
        return getConnection();
    }

    private StreamConnection getConnection() {
        return Objects.requireNonNull(connection, "The stream has not started");
    }
}

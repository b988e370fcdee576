package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.auth.ApplicationQuotas;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.TokenAuthenticator;
import io.callswitch.transport.ConnectionLimiter;
import io.callswitch.transport.DirectOutput;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection until it becomes a stream. It runs one request at a time, so responses stay in order. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MIN_RETRY_MILLIS = 250;
    private static final int MAX_RETRY_MILLIS = 1000;
    /** Smaller responses are bounded by the limit on connections. */
    private static final int MIN_BUDGETED_RESPONSE_BYTES = 4096;

    /** More than fit in one read, after which reading stops. */
    private static final int MAX_PIPELINED_REQUESTS = 8192;

    private final Channel channel;
    private final EventLoopScheduler scheduler;
    private final RequestDispatcher dispatcher;
    private final RequestTimeouts timeouts;
    private final RequestDecoder decoder;
    private final InetAddress clientHost;
    private final FlushTask flushTask;
    private final TokenAuthenticator.HeaderCache tokens;

    /** The running request, then pipelined ones. Reading stops while any waits, which bounds the queue. */
    private final Queue<Request> requests = new ArrayDeque<>(2);

    private @Nullable String application;
    private Runnable releaseQuota = () -> {};

    /** Whether the connection closes after its next response, to free its descriptor. */
    private boolean overQuota;

    /** Whether the incomplete request waits for a 100 response before it sends its body. */
    private boolean continueExpected;

    /** The last response, which follows those of {@link #requests}. No later request may run. */
    private @Nullable FullHttpResponse finalRefusal;

    /** The application whose budget has the unread responses. A public route can set it without taking a connection of its quota. */
    private @Nullable String budgetedApplication;

    HttpConnection(
            Channel channel,
            EventLoopScheduler scheduler,
            RequestDispatcher dispatcher,
            RequestTimeouts timeouts,
            RequestDecoder decoder) {
        this.channel = channel;
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.timeouts = timeouts;
        this.decoder = decoder;
        this.clientHost = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.flushTask = new FlushTask(scheduler, channel::flush);
        this.tokens = dispatcher.access().tokens().new HeaderCache();
        channel.closeFuture().addListener(_ -> releaseQuota.run());
    }

    EventLoopScheduler getScheduler() {
        return scheduler;
    }

    DirectOutput createDirectOutput() {
        return new DirectOutput(channel);
    }

    String getClientAddress() {
        return NetUtil.toSocketAddressString((InetSocketAddress) channel.remoteAddress());
    }

    boolean isOpen() {
        return channel.isActive();
    }

    TokenAuthenticator.HeaderCache getTokens() {
        return tokens;
    }

    void paceReads() {
        scheduler.paceReads(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
        if (finalRefusal != null) {
            return;
        }
        if (requests.size() >= MAX_PIPELINED_REQUESTS) {
            channel.close();
            return;
        }
        continueExpected = false;
        timeouts.onRequestReceived();
        try {
            requests.add(Request.decode(message));
        } catch (ProblemException exception) {
            refuseAndClose(exception.getProblem());
            return;
        }
        if (requests.size() == 1) {
            dispatchNextRequest();
        } else {
            channel.config().setAutoRead(false);
        }
    }

    /** Earlier handlers report an oversized or slow request as a {@link Problem} event. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Problem problem) {
            refuseAndClose(problem);
        } else if (event.equals(HttpResponseStatus.CONTINUE)) {
            continueExpected = true;
            sendContinueIfExpected();
        }
    }

    private void sendContinueIfExpected() {
        if (continueExpected && requests.isEmpty() && finalRefusal == null) {
            continueExpected = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterError(context, cause);
    }

    static void closeAfterError(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof CodecException)) {
            LOGGER.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }

    /** Counts this connection against the application of its latest request. */
    void assignToApplication(Principal principal) {
        chargeResponsesTo(principal);
        if (!principal.application().equals(application)) {
            Runnable release;
            try {
                release = dispatcher.access().quotas().acquireConnection(principal);
            } catch (ProblemException refusal) {
                overQuota = true;
                throw refusal;
            }
            releaseQuota.run();
            releaseQuota = release;
            application = principal.application();
            ConnectionLimiter.markAuthenticated(channel);
        }
    }

    void chargeResponsesTo(Principal principal) {
        budgetedApplication = principal.application();
    }

    void sendProblem(Request request, Problem problem) {
        if (Responses.isTemporary(problem)
                && dispatcher.router().isStreamRequest(request)
                && request.headers().containsValue(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM, true)) {
            int retryMillis = ThreadLocalRandom.current().nextInt(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
            sendResponse(request, Responses.createEventStreamRefusal(problem, retryMillis));
            return;
        }
        FullHttpResponse response = Responses.createProblemResponse(problem);
        if (problem.code() == ErrorCode.METHOD_NOT_ALLOWED) {
            response.headers().set(HttpHeaderNames.ALLOW, dispatcher.router().getAllowedMethods(request.segments()));
        } else if (WebSocketUpgrade.isRequested(request)) {
            response.headers().set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WebSocketUpgrade.VERSION);
        }
        sendResponse(request, response);
    }

    /** A large response to a read becomes a refusal while the application has too many unread ones. */
    void sendResponse(Request request, FullHttpResponse response) {
        int byteCount = response.content().readableBytes();
        Runnable releaseBudget = () -> {};
        if (byteCount >= MIN_BUDGETED_RESPONSE_BYTES
                && (application == null || request.method().equals(HttpMethod.GET))) {
            try {
                ApplicationQuotas quotas = dispatcher.access().quotas();
                releaseBudget = budgetedApplication == null
                        ? quotas.acquireAnonymousResponse(clientHost, byteCount)
                        : quotas.acquireResponse(budgetedApplication, byteCount);
            } catch (ProblemException refusal) {
                response.release();
                sendProblem(request, refusal.getProblem());
                return;
            }
        }
        writeResponse(request, response, releaseBudget);
    }

    private void writeResponse(Request request, FullHttpResponse response, Runnable onFinished) {
        boolean keepAlive = request.keepAlive() && !overQuota;
        response.headers()
                .set(HttpHeaderNames.CONNECTION, keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
        adaptToRequest(response, request.method(), request.headers());
        // The next request starts only once this response is written, so a client that does not read buffers one.
        channel.write(response).addListener(written -> {
            onFinished.run();
            if (written.isSuccess() && keepAlive) {
                finishRequest();
            } else {
                channel.close();
            }
        });
        // A round's events leave before its responses, each of which is a system call.
        scheduler.executeInline(flushTask::requestFlush);
    }

    private void adaptToRequest(FullHttpResponse response, HttpMethod method, HttpHeaders requestHeaders) {
        dispatcher.cors().addOriginHeaders(requestHeaders, response.headers());
        if (method.equals(HttpMethod.HEAD)) {
            response.content().clear();
        }
    }

    /** Starts a response of {@code contentType} with no length, or a WebSocket if it is null. */
    StreamConnection startStream(
            Request request,
            Principal principal,
            @Nullable CharSequence contentType,
            @Nullable CharSequence contentEncoding,
            StreamListener listener) {
        var stream = new StreamConnection(channel, scheduler, contentType == null, listener);
        if (isOpen()) {
            ChannelPipeline pipeline = channel.pipeline();
            pipeline.remove(this).remove(timeouts).remove(RequestAggregator.class);
            if (contentType == null) {
                WebSocketUpgrade.acceptUpgrade(channel, request);
            } else {
                writeStreamHeaders(request, contentType, contentEncoding);
                pipeline.remove(decoder).remove(HttpResponseEncoder.class);
            }
            pipeline.addLast(new StreamInputHandler(stream, listener, scheduler));
            stream.setReading(true);
        }
        var watch = new CredentialWatch(dispatcher.access().tokens(), principal, scheduler, stream, listener);
        watch.start();
        channel.closeFuture().addListener(_ -> {
            watch.stop();
            stream.notifyClosed();
        });
        return stream;
    }

    private void writeStreamHeaders(Request request, CharSequence contentType, @Nullable CharSequence contentEncoding) {
        var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set("x-accel-buffering", "no");
        dispatcher.cors().addOriginHeaders(request.headers(), response.headers());
        if (HttpHeaderValues.APPLICATION_JSON.contentEquals(contentType) && request.acceptsChunks()) {
            response.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        if (contentEncoding != null) {
            response.headers().set(HttpHeaderNames.CONTENT_ENCODING, contentEncoding);
        }
        channel.writeAndFlush(response);
    }

    private void finishRequest() {
        requests.remove();
        timeouts.onResponseSent(decoder.hasIncompleteRequest());
        if (requests.isEmpty()) {
            channel.config().setAutoRead(true);
            sendContinueIfExpected();
            sendFinalRefusal();
        } else {
            scheduler.execute(this::dispatchNextRequest);
        }
    }

    private void dispatchNextRequest() {
        try {
            if (isOpen()) {
                dispatcher.dispatchRequest(this, requests.element());
            }
        } catch (RuntimeException exception) {
            channel.pipeline().fireExceptionCaught(exception);
        }
    }

    private void refuseAndClose(Problem problem) {
        if (finalRefusal != null) {
            return;
        }
        FullHttpResponse response = Responses.createProblemResponse(problem);
        response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        HttpRequest request = decoder.getLatestRequest();
        if (request != null) {
            adaptToRequest(response, request.method(), request.headers());
        }
        finalRefusal = response;
        if (requests.isEmpty()) {
            sendFinalRefusal();
        } else {
            channel.config().setAutoRead(false);
        }
    }

    private void sendFinalRefusal() {
        if (finalRefusal != null) {
            channel.writeAndFlush(finalRefusal).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            timeouts.discardInputAndClose();
        }
    }
}

package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Refuses a request that arrives too slowly, and closes a connection that stays idle. */
final class RequestTimeouts extends ChannelDuplexHandler {
    private static final long IDLE_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(5);
    private static final long LINGER_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
    private static final int CHECKS_PER_TIMEOUT = 5;

    private final Scheduler scheduler;
    private final long requestTimeoutMicros;
    private State state = State.IDLE;
    private long deadlineMicros;
    private int runningRequestCount;

    RequestTimeouts(Scheduler scheduler, Duration requestTimeout) {
        this.scheduler = scheduler;
        this.requestTimeoutMicros = TimeUnit.MICROSECONDS.convert(requestTimeout);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        enterState(State.IDLE, requestTimeoutMicros);
        checkDeadline(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (state == State.DISCARDING) {
            ReferenceCountUtil.release(bytes);
            return;
        }
        if (state == State.IDLE) {
            enterState(State.RECEIVING, requestTimeoutMicros);
        }
        context.fireChannelRead(bytes);
    }

    void onRequestReceived() {
        runningRequestCount++;
        enterState(State.RUNNING, IDLE_TIMEOUT_MICROS);
    }

    /** The timeout of a pipelined request starts after the last earlier response, because reading may stop until then. */
    void onResponseSent(boolean hasIncompleteRequest) {
        if (--runningRequestCount > 0) {
            enterState(State.RUNNING, IDLE_TIMEOUT_MICROS);
        } else if (hasIncompleteRequest) {
            enterState(State.RECEIVING, requestTimeoutMicros);
        } else {
            enterState(State.IDLE, IDLE_TIMEOUT_MICROS);
        }
    }

    /** Closes after a delay, because closing with unread input resets the connection and can lose the response. */
    void discardInputAndClose() {
        enterState(State.DISCARDING, LINGER_MICROS);
    }

    private void enterState(State next, long timeoutMicros) {
        if (state != State.DISCARDING) {
            state = next;
            deadlineMicros = scheduler.getMonotonicMicros() + timeoutMicros;
        }
    }

    private void checkDeadline(ChannelHandlerContext context) {
        if (context.isRemoved()) {
            return;
        }
        if (scheduler.getMonotonicMicros() >= deadlineMicros) {
            if (state == State.RECEIVING) {
                context.fireUserEventTriggered(new Problem(
                        ErrorCode.REQUEST_TIMEOUT,
                        "The request was incomplete after " + requestTimeoutMicros / 1000 + " ms."));
            } else {
                context.close();
            }
        }
        scheduler.schedule(requestTimeoutMicros / CHECKS_PER_TIMEOUT, () -> checkDeadline(context));
    }

    private enum State {
        IDLE,
        RECEIVING,
        RUNNING,
        DISCARDING
    }
}

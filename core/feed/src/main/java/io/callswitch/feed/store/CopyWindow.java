package io.callswitch.feed.store;

import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines the requests of one transfer, so that the source's reads, the network and the local writes overlap. Replies
 * are taken in order, and a timeout repeats every unanswered request.
 *
 * <p>A link that takes long for one chunk looks inactive, and the change to a relay then drops that chunk. So a transfer that fails after two
 * timeouts in a row makes the chunks of the next one smaller, and only a finished transfer makes them larger.
 */
final class CopyWindow {
    private static final int MAX_WINDOW_SIZE = 8;
    private static final long MIN_REPLY_TIMEOUT_MICROS = 1_000_000;
    private static final long MAX_REPLY_TIMEOUT_MICROS = 60_000_000;
    private static final int TIMEOUT_TO_REPLY_RATIO = 3;
    private static final int MAX_EXPIRED_REQUESTS = 64;

    /** A slower reply shrinks the window, because heartbeats wait behind the chunks on the same connection. */
    private static final long TARGET_REPLY_MICROS = 200_000;

    /** Another source has different files, so a change of source discards a partly copied segment. */
    private static final int MAX_ATTEMPTS_AFTER_FIRST_REPLY = 5;

    private final Scheduler scheduler;
    private final Predicate<String> isReachable;
    private final BiConsumer<String, FeedMessage> sendMessage;
    private final Runnable failureHandler;
    private final ArrayDeque<SentRequest> unansweredRequests = new ArrayDeque<>();

    /** The latest requests that timed out. A reply to one of them shows that the link is slow, not that it lost a message. */
    private final ArrayDeque<SentRequest> expiredRequests = new ArrayDeque<>();

    private long replyTimeoutMicros = MIN_REPLY_TIMEOUT_MICROS;
    private String sourceId = "";
    private IntFunction<CopyRequest.Builder> requestFactory = _ -> CopyRequest.newBuilder();
    private Scheduler.Timer replyTimeout = () -> {};
    private int nextRequestIndex;
    private long lastRequestIndex = -1;
    private int remainingAttemptCount;
    private int reservedSlotCount;
    private int windowSize = 1;
    private int chunkBlockCount = CopySource.BLOCKS_PER_CHUNK;
    private int nextChunkBlockCount = CopySource.BLOCKS_PER_CHUNK;

    /** Whether no request has had its reply since the last timeout. */
    private boolean timedOut;

    CopyWindow(
            Scheduler scheduler,
            Predicate<String> isReachable,
            BiConsumer<String, FeedMessage> sendMessage,
            Runnable failureHandler) {
        this.scheduler = scheduler;
        this.isReachable = isReachable;
        this.sendMessage = sendMessage;
        this.failureHandler = failureHandler;
    }

    /** Sends the request with index 0. */
    void startTransfer(String nextSourceId, CopyRequest.Builder firstRequest) {
        cancelRequests();
        sourceId = nextSourceId;
        remainingAttemptCount = 1;
        chunkBlockCount = nextChunkBlockCount;
        sendRequest(firstRequest);
    }

    /** Adds the requests with the indexes 1 to {@code requestCount}. */
    void planRequests(long requestCount, IntFunction<CopyRequest.Builder> factory) {
        nextRequestIndex = 1;
        lastRequestIndex = requestCount;
        requestFactory = factory;
    }

    /** Returns the oldest unanswered request if it has {@code requestId}, or else null. */
    @Nullable
    CopyRequest takeRequest(long requestId) {
        SentRequest oldest = unansweredRequests.peek();
        if (oldest == null || oldest.request().getRequestId() != requestId) {
            handleLateReply(requestId);
            return null;
        }
        unansweredRequests.remove();
        timedOut = false;
        replyTimeoutMicros = computeTimeoutMicros(oldest);
        boolean slow = scheduler.getMonotonicMicros() - oldest.sentAtMicros() > TARGET_REPLY_MICROS;
        windowSize = Math.clamp(slow ? windowSize - 1L : windowSize + 1L, 1, MAX_WINDOW_SIZE);
        remainingAttemptCount = MAX_ATTEMPTS_AFTER_FIRST_REPLY;
        restartTimeout();
        return oldest.request();
    }

    /** Counts a reply against the window until the caller has written it and runs the result. */
    Runnable reserveSlot() {
        reservedSlotCount++;
        fillWindow();
        return () -> {
            reservedSlotCount--;
            fillWindow();
        };
    }

    /** Returns whether no further reply is expected. */
    boolean isFinished() {
        return unansweredRequests.isEmpty() && nextRequestIndex > lastRequestIndex;
    }

    /** Called once a whole checkpoint or segment has arrived. */
    void onTransferFinished() {
        nextChunkBlockCount = Math.min(2 * chunkBlockCount, CopySource.BLOCKS_PER_CHUNK);
    }

    void cancelRequests() {
        lastRequestIndex = -1;
        unansweredRequests.clear();
        replyTimeout.cancel();
    }

    /** The current request waits behind the late replies, so each of them restarts its timeout. */
    private void handleLateReply(long requestId) {
        for (SentRequest expired : expiredRequests) {
            if (expired.request().getRequestId() == requestId) {
                replyTimeoutMicros = computeTimeoutMicros(expired);
                restartTimeout();
            }
        }
    }

    private long computeTimeoutMicros(SentRequest answered) {
        return Math.clamp(
                TIMEOUT_TO_REPLY_RATIO * (scheduler.getMonotonicMicros() - answered.sentAtMicros()),
                MIN_REPLY_TIMEOUT_MICROS,
                MAX_REPLY_TIMEOUT_MICROS);
    }

    private void fillWindow() {
        while (nextRequestIndex <= lastRequestIndex && unansweredRequests.size() + reservedSlotCount < windowSize) {
            sendRequest(requestFactory.apply(nextRequestIndex++));
        }
    }

    private void sendRequest(CopyRequest.Builder builder) {
        CopyRequest request = builder.setChunkBlockCount(chunkBlockCount)
                .setRequestId(scheduler.getRandom().nextLong())
                .build();
        unansweredRequests.add(new SentRequest(request, scheduler.getMonotonicMicros()));
        if (unansweredRequests.size() == 1) {
            restartTimeout();
        }
        sendMessage.accept(
                sourceId, FeedMessage.newBuilder().setCopyRequest(request).build());
    }

    private void restartTimeout() {
        replyTimeout.cancel();
        if (!unansweredRequests.isEmpty()) {
            replyTimeout = scheduler.schedule(replyTimeoutMicros, this::handleTimeout);
        }
    }

    private void handleTimeout() {
        windowSize = 1;
        if (timedOut) {
            nextChunkBlockCount = Math.max(1, chunkBlockCount / 4);
        }
        timedOut = true;
        expiredRequests.addAll(unansweredRequests);
        while (expiredRequests.size() > MAX_EXPIRED_REQUESTS) {
            expiredRequests.remove();
        }
        if (--remainingAttemptCount > 0 && isReachable.test(sourceId)) {
            nextRequestIndex -= unansweredRequests.size();
            unansweredRequests.clear();
            fillWindow();
        } else {
            failureHandler.run();
        }
    }

    private record SentRequest(CopyRequest request, long sentAtMicros) {}
}

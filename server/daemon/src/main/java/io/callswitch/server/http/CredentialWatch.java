package io.callswitch.server.http;

import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.TokenAuthenticator;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;

/** Ends a stream when its token is revoked, or its token or ticket expires. Use it only on the connection's scheduler. */
final class CredentialWatch {
    /** Timers are monotonic, so this bounds how long a step of the cluster's clock stays unnoticed. */
    private static final long MAX_CHECK_INTERVAL_MICROS = 60_000_000;

    private final TokenAuthenticator tokens;
    private final Principal principal;
    private final Scheduler scheduler;
    private final StreamConnection stream;
    private final StreamListener listener;
    private final Runnable revocationListener;
    private Scheduler.Timer expiryTimer = () -> {};

    CredentialWatch(
            TokenAuthenticator tokens,
            Principal principal,
            Scheduler scheduler,
            StreamConnection stream,
            StreamListener listener) {
        this.tokens = tokens;
        this.principal = principal;
        this.scheduler = scheduler;
        this.stream = stream;
        this.listener = listener;
        revocationListener = () -> scheduler.execute(() -> abortStream("The token was revoked."));
    }

    void start() {
        tokens.addRevocationListener(principal.tokenId(), revocationListener);
        if (principal.expiry() != null) {
            scheduleExpiryCheck();
        }
    }

    void stop() {
        tokens.removeRevocationListener(revocationListener);
        expiryTimer.cancel();
    }

    private void scheduleExpiryCheck() {
        long delayMicros = Math.clamp(tokens.computeRemainingMicros(principal), 0, MAX_CHECK_INTERVAL_MICROS);
        expiryTimer = scheduler.schedule(delayMicros, this::checkExpiry);
    }

    private void checkExpiry() {
        if (tokens.computeRemainingMicros(principal) > 0) {
            scheduleExpiryCheck();
        } else if (!stream.isClosing()) {
            Problem problem = principal.describeExpiry();
            listener.onCredentialExpired(problem);
            abortStream(problem.detail());
        }
    }

    private void abortStream(String reason) {
        stream.abortWithStatus(new WebSocketCloseStatus(WebSocketCloseStatus.POLICY_VIOLATION.code(), reason));
    }
}

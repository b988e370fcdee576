package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.auth.Principal;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Logs who requested an administrative action, and its result. The request has its own record, since a crash may prevent the second. */
public final class AuditLog {
    public static final String LOGGER_NAME = "io.callswitch.audit";

    private static final Logger LOGGER = LoggerFactory.getLogger(LOGGER_NAME);
    private static final int MAX_BODY_BYTES = 2048;

    private AuditLog() {}

    static void logRequest(Request request, Principal principal, String clientAddress) {
        if (!LogQueue.hasAuditCapacity()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE, "This node cannot log the request, because its standard error is blocked.");
        }
        String body =
                new String(request.body(), 0, Math.min(request.body().length, MAX_BODY_BYTES), StandardCharsets.UTF_8);
        describeAction(request, principal, clientAddress)
                .addKeyValue("body", body)
                .log("Administrative request");
    }

    static void logResponse(Request request, Principal principal, String clientAddress, int status) {
        describeAction(request, principal, clientAddress)
                .addKeyValue("status", status)
                .log("Administrative response");
    }

    private static LoggingEventBuilder describeAction(Request request, Principal principal, String clientAddress) {
        var path = new QueryStringEncoder(request.rawPath());
        request.query().forEach((name, values) -> values.forEach(value -> path.addParam(name, value)));
        return LOGGER.atInfo()
                .addKeyValue("application", principal.application())
                .addKeyValue("token_id", principal.tokenId())
                .addKeyValue("client_address", clientAddress)
                .addKeyValue("method", request.method())
                .addKeyValue("path", path);
    }
}

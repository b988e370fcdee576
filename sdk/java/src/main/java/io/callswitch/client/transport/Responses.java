package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.callswitch.client.model.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.proxy.ProxyConnectException;
import java.security.cert.CertificateException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BinaryNode;
import tools.jackson.databind.node.StringNode;

/** Converts responses and connection failures to results. */
public final class Responses {
    private Responses() {}

    /** Returns a JSON body as a tree, a binary body as a binary node, and any other body as a string node. */
    public static JsonNode parseBody(HttpResponse response, ByteBuf body) {
        String contentType = response.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
        if (contentType.equals("application/octet-stream")) {
            return BinaryNode.valueOf(ByteBufUtil.getBytes(body));
        }
        return contentType.contains("json")
                ? Json.MAPPER.readTree(ByteBufUtil.getBytes(body))
                : StringNode.valueOf(body.toString(UTF_8));
    }

    /** Describes a failed connection. {@link CertificateFailures} decides whether to retry after an untrusted certificate. */
    public static CallswitchException createConnectionError(
            Endpoint endpoint, boolean requestSent, @Nullable Throwable cause) {
        String reason = cause == null ? " closed" : " failed";
        for (Throwable nested = cause; nested != null; nested = nested.getCause()) {
            // The last cause may be the only one that names the problem, such as the limit of file descriptors.
            String message = Objects.requireNonNullElse(nested.getMessage(), "");
            reason += reason.contains(message) ? "" : ": " + message;
            if (nested instanceof CertificateException) {
                return CallswitchException.createLocal(
                        CertificateFailures.CODE,
                        Outcome.REJECTED,
                        "The certificate of " + endpoint + " is not trusted: " + nested.getMessage(),
                        cause);
            }
        }
        String detail = "The connection to " + endpoint + reason;
        return CallswitchException.createLocal(
                "connection_failed",
                requestSent && !(cause instanceof ProxyConnectException) ? Outcome.UNKNOWN : Outcome.REFUSED,
                detail,
                cause);
    }
}

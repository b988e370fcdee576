package io.callswitch.server.http;

import io.callswitch.calls.json.RequestJson;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.Principal;
import io.callswitch.transport.DirectOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One request and its response. {@link #startEventStream} and {@link #acceptWebSocket} must be called on {@link
 * #getScheduler}; every other method may be called from any thread.
 */
public final class Exchange {
    private final HttpConnection connection;
    private final Request request;
    private final Router.Route route;
    private final @Nullable Principal principal;
    private boolean audited;

    Exchange(HttpConnection connection, Request request, Router.Route route, @Nullable Principal principal) {
        this.connection = connection;
        this.request = request;
        this.route = route;
        this.principal = principal;
    }

    /** Returns the scheduler that serves this connection. */
    public Scheduler getScheduler() {
        return connection.getScheduler();
    }

    public Principal getPrincipal() {
        return Objects.requireNonNull(principal, "A public route has no principal");
    }

    /** Makes a public route's unread response count against {@code reader}, not its address. Call it on the scheduler. */
    public void chargeResponseTo(Principal reader) {
        connection.chargeResponsesTo(reader);
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(route.findParameter(name, request.segments()), name);
    }

    public Map<String, List<String>> getQueryParameters() {
        return request.query();
    }

    /** Returns the last value of a query parameter. */
    public @Nullable String getQueryParameter(String name) {
        List<String> values = request.query().get(name);
        return values == null ? null : values.getLast();
    }

    public @Nullable String getHeader(String name) {
        return request.headers().get(name);
    }

    /** Parses the body as a JSON object, whatever its {@code Content-Type}. An empty body is an empty object. */
    public JsonNode readJsonObject() {
        return RequestJson.parseObject(getJsonBody());
    }

    /** Returns the bytes that {@link #readJsonObject} parses. */
    public byte[] getJsonBody() {
        return request.body().length == 0 ? new byte[] {'{', '}'} : request.body();
    }

    /** Returns whether the request names the tenant as which it acts. */
    public boolean namesTenant() {
        return !request.listNamedTenants().isEmpty();
    }

    public String getClientAddress() {
        return connection.getClientAddress();
    }

    /** Returns whether the client is still connected. */
    public boolean isOpen() {
        return connection.isOpen();
    }

    /** From now on, a busy thread reads the connection only in its rounds. Call it on the scheduler. */
    public void paceReads() {
        connection.paceReads();
    }

    public boolean isWebSocketUpgrade() {
        return WebSocketUpgrade.isRequested(request);
    }

    /** Responds with status 200 and a JSON body, or with a problem document. */
    public void respond(Result<byte[]> result) {
        switch (result) {
            case Result.Success<byte[]>(byte[] json) -> respondJson(200, json);
            case Result.Failure<byte[]>(Problem problem) -> respondProblem(problem);
        }
    }

    public void respondJson(int status, byte[] json) {
        respondContent(status, HttpHeaderValues.APPLICATION_JSON, json);
    }

    public void respondContent(int status, CharSequence contentType, byte[] body) {
        respondContent(status, contentType, body, Map.of());
    }

    public void respondContent(int status, CharSequence contentType, byte[] body, Map<String, String> headers) {
        FullHttpResponse response = Responses.createResponse(status, contentType, body);
        headers.forEach(response.headers()::set);
        auditResponse(status);
        connection.sendResponse(request, response);
    }

    public void respondProblem(Problem problem) {
        auditResponse(problem.code().getStatus());
        connection.sendProblem(request, problem);
    }

    /** Writes this request, and later its status, to the {@link AuditLog}. Call it before the action starts. */
    public void startAudit() {
        AuditLog.logRequest(request, getPrincipal(), connection.getClientAddress());
        audited = true;
    }

    private void auditResponse(int status) {
        if (audited) {
            AuditLog.logResponse(request, getPrincipal(), connection.getClientAddress(), status);
        }
    }

    /** Sends the headers of a server-sent event stream. Its body is not chunked and ends when the socket closes. */
    public StreamConnection startEventStream(@Nullable CharSequence contentEncoding, StreamListener listener) {
        return connection.startStream(
                request, getPrincipal(), HttpHeaderValues.TEXT_EVENT_STREAM, contentEncoding, listener);
    }

    /** Sends the headers of a JSON response whose body consists of {@link #frameJsonPart} results. Call it on the scheduler. */
    public StreamConnection startJsonStream(StreamListener listener) {
        return connection.startStream(
                request, getPrincipal(), HttpHeaderValues.APPLICATION_JSON, /* contentEncoding= */ null, listener);
    }

    /** Frames the nonempty {@code part} as a chunk, so that a client detects a truncated body. HTTP/1.0 has no chunks. */
    public ByteBuf frameJsonPart(ByteBufAllocator allocator, byte[] part, boolean last) {
        if (!request.acceptsChunks()) {
            return allocator.ioBuffer(part.length).writeBytes(part);
        }
        byte[] prefix = (Integer.toHexString(part.length) + "\r\n").getBytes(StandardCharsets.US_ASCII);
        byte[] suffix = (last ? "\r\n0\r\n\r\n" : "\r\n").getBytes(StandardCharsets.US_ASCII);
        return allocator
                .ioBuffer(prefix.length + part.length + suffix.length)
                .writeBytes(prefix)
                .writeBytes(part)
                .writeBytes(suffix);
    }

    /** Completes the WebSocket handshake. {@link #isWebSocketUpgrade} must be true. */
    public StreamConnection acceptWebSocket(StreamListener listener) {
        return connection.startStream(
                request, getPrincipal(), /* contentType= */ null, /* contentEncoding= */ null, listener);
    }

    /** Returns a second output for a started stream. Use it only in a cycle in which that stream was writable. */
    public DirectOutput createDirectOutput() {
        return connection.createDirectOutput();
    }
}

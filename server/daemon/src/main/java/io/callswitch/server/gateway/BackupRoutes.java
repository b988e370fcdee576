package io.callswitch.server.gateway;

import io.callswitch.backup.BackupSource;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.Consumer;

/** Serves what {@code callswitch backup} copies. */
public record BackupRoutes(BackupSource source) {
    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/backup/state", Scope.ADMIN, this::readState);
        router.addRoute(HttpMethod.GET, "/v1/backup/events", Scope.ADMIN, this::readEvents);
    }

    private void readState(Exchange exchange) {
        exchange.startAudit();
        source.readState(createResponder(exchange));
    }

    private void readEvents(Exchange exchange) {
        exchange.startAudit();
        source.readEvents(
                Inputs.parseQueryInteger(exchange, "after_offset", 0, Long.MAX_VALUE)
                        .orElse(0),
                createResponder(exchange));
    }

    private static Consumer<Result<byte[]>> createResponder(Exchange exchange) {
        return Responders.createResponder(
                exchange, body -> exchange.respondContent(200, HttpHeaderValues.APPLICATION_OCTET_STREAM, body));
    }
}

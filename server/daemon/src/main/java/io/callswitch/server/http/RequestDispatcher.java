package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.auth.AccessControl;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.TenantSelector;
import io.callswitch.server.auth.Tickets;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;

/** Routes a request, authenticates it, charges its application's quotas and runs its handler. */
record RequestDispatcher(Router router, AccessControl access, CorsPolicy cors) {
    void dispatchRequest(HttpConnection connection, Request request) {
        if (cors.isPreflight(request)) {
            connection.sendResponse(request, CorsPolicy.createPreflightResponse());
            return;
        }
        Exchange exchange = null;
        try {
            Router.Route route = router.findRoute(request.method(), request.segments());
            Principal principal = route.needsAuthentication() ? authenticateRequest(connection, request) : null;
            if (principal != null) {
                connection.assignToApplication(principal);
                access.quotas().acquireRequest(principal);
            }
            if (WebSocketUpgrade.isRequested(request)) {
                WebSocketUpgrade.validateHeaders(request.headers());
            }
            exchange = new Exchange(connection, request, route, principal);
            route.handler().handleRequest(exchange);
        } catch (ProblemException exception) {
            if (exchange == null) {
                connection.sendProblem(request, exception.getProblem());
            } else {
                exchange.respondProblem(exception.getProblem());
            }
        }
    }

    private Principal authenticateRequest(HttpConnection connection, Request request) {
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        String ticket = Tickets.findInHeader(authorization);
        if (ticket == null) {
            Principal bearer = connection.getTokens().authenticateHeader(authorization);
            if (bearer != null) {
                return access.tenants().selectTenant(bearer, request.listNamedTenants());
            }
            List<String> tickets = request.query().get(Tickets.QUERY_PARAMETER);
            if (tickets == null) {
                throw new ProblemException(ErrorCode.UNAUTHORIZED, "Send the header \"Authorization: Bearer TOKEN\".");
            }
            ticket = tickets.getLast();
        }
        if (WebSocketUpgrade.isRequested(request)) {
            cors.requireAllowedOrigin(request);
        }
        Principal holder = access.tickets()
                .authenticateTicket(ticket, request.method().name(), request.rawPath(), request.query());
        return access.tenants()
                .selectTenant(holder, request.query().getOrDefault(TenantSelector.QUERY_PARAMETER, List.of()));
    }
}

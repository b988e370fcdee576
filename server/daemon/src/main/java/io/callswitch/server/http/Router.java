package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Scope;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps a method and a path to a handler. Add every route before the server starts. */
public final class Router {
    private final List<Route> routes = new ArrayList<>();
    private final List<Route> streamRoutes = new ArrayList<>();

    /** Adds a route that needs {@code scope}. A segment {@code {name}} of {@code template} is a path parameter. An administrator's changes are audited. */
    public void addRoute(HttpMethod method, String template, Scope scope, RouteHandler handler) {
        addAuthenticatedRoute(method, template, exchange -> {
            exchange.getPrincipal().requireScope(scope);
            if (scope == Scope.ADMIN && !method.equals(HttpMethod.GET)) {
                exchange.startAudit();
            }
            handler.handleRequest(exchange);
        });
    }

    /** Adds a route that an {@code EventSource} may open, with the {@code events} scope. */
    public void addStreamRoute(String template, RouteHandler handler) {
        addRoute(HttpMethod.GET, template, Scope.EVENTS, handler);
        streamRoutes.add(routes.getLast());
    }

    boolean isStreamRequest(Request request) {
        return streamRoutes.stream()
                .anyMatch(route -> route.acceptsMethod(request.method()) && route.matchesPath(request.segments()));
    }

    /** Adds a route that needs a valid credential, and whose handler checks the scopes. */
    public void addAuthenticatedRoute(HttpMethod method, String template, RouteHandler handler) {
        routes.add(new Route(method, splitPath(template), true, handler));
    }

    public void addPublicRoute(HttpMethod method, String template, RouteHandler handler) {
        routes.add(new Route(method, splitPath(template), false, handler));
    }

    /** Returns the route of a request, or throws a {@link ProblemException}. */
    Route findRoute(HttpMethod method, List<String> segments) {
        for (Route route : routes) {
            if (route.acceptsMethod(method) && route.matchesPath(segments)) {
                return route;
            }
        }
        String path = String.join("/", segments);
        String allowedMethods = getAllowedMethods(segments);
        throw allowedMethods.isEmpty()
                ? new ProblemException(
                        ErrorCode.NOT_FOUND,
                        "This node has no resource " + path + ". Only gateways serve events and subscriptions.")
                : new ProblemException(
                        ErrorCode.METHOD_NOT_ALLOWED, path + " accepts " + allowedMethods + ", not " + method + ".");
    }

    String getAllowedMethods(List<String> segments) {
        return routes.stream()
                .filter(route -> route.matchesPath(segments))
                .map(route -> route.method().name())
                .collect(Collectors.joining(", "));
    }

    static List<String> splitPath(String path) {
        return List.of(path.split("/", -1));
    }

    record Route(HttpMethod method, List<String> template, boolean needsAuthentication, RouteHandler handler) {
        /** HEAD is limited to public routes, because an authenticated GET can take over a subscription. */
        boolean acceptsMethod(HttpMethod requested) {
            return method.equals(requested)
                    || (!needsAuthentication && method.equals(HttpMethod.GET) && requested.equals(HttpMethod.HEAD));
        }

        boolean matchesPath(List<String> segments) {
            if (segments.size() != template.size()) {
                return false;
            }
            for (int index = 0; index < segments.size(); index++) {
                String expected = template.get(index);
                String actual = segments.get(index);
                if (expected.startsWith("{") ? actual.isEmpty() : !expected.equals(actual)) {
                    return false;
                }
            }
            return true;
        }

        @Nullable
        String findParameter(String name, List<String> segments) {
            int index = template.indexOf("{" + name + "}");
            return index < 0 ? null : segments.get(index);
        }
    }
}

package io.callswitch.server.http;

/** Handles the requests of one route. */
public interface RouteHandler {
    /**
     * Runs on the connection's scheduler. It must respond exactly once, now or later, or throw a {@link
     * io.callswitch.protocol.ProblemException}.
     */
    void handleRequest(Exchange exchange);
}

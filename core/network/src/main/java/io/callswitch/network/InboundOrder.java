package io.callswitch.network;

import io.callswitch.network.proto.Route;

/**
 * Keeps one peer's messages in order across its route changes. Each path is ordered, so it suffices to drop what arrives over
 * an earlier route than the latest one that has delivered, such as the content of a cut connection when that resumes.
 */
final class InboundOrder {
    private Route latestRoute = Route.getDefaultInstance();
    private boolean acceptsDirectMessages = true;

    /** Returns whether a payload that was sent over {@code route} may be delivered. */
    boolean admitRoute(Route route) {
        if (route.getIncarnation() == latestRoute.getIncarnation() && route.getVersion() < latestRoute.getVersion()) {
            return false;
        }
        latestRoute = route;
        acceptsDirectMessages = !route.getRelayed();
        return true;
    }

    /** A new connection holds no message of an earlier route, and may belong to a new process. */
    void onConnected() {
        acceptsDirectMessages = true;
    }

    /** Direct messages name no route. The routing message that precedes them on the connection does. */
    boolean acceptsDirectMessages() {
        return acceptsDirectMessages;
    }
}

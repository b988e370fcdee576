package io.callswitch.client.consumer;

import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.MessageConnection;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.ServerSentEventConnection;
import io.callswitch.client.transport.WebSocketConnection;
import io.netty.handler.codec.http.QueryStringEncoder;

/** Creates the requests of one stream's successive connections. */
record StreamRequests(Requests requests, EndpointGroup gateways, ConsumerOptions options, Assignment assignment) {
    /**
     * Returns a connection that has yet to connect.
     *
     * @param afterOffset {@link EventConsumer#UNKNOWN_OFFSET} for the cursor if {@code resumesAtCursor}, and else for the configured start
     * @param consumerEpoch that of the previous connection, or 0
     */
    MessageConnection createConnection(
            Endpoint gateway,
            long afterOffset,
            boolean resumesAtCursor,
            long consumerEpoch,
            MessageConnection.Listener listener) {
        String path = formatPath(gateway, afterOffset, resumesAtCursor, consumerEpoch);
        MessageConnection connection = options.transport() == StreamTransport.SSE || !gateway.supportsWebSocket()
                ? new ServerSentEventConnection(requests.getConnector(), gateway, path, listener)
                : new WebSocketConnection(requests.getConnector(), gateway, path, listener);
        if (consumerEpoch > 0) {
            connection.setRequestHeader("Callswitch-Resume-Epoch", Long.toString(consumerEpoch));
        } else if (options.canSharePartitions() && !assignment.shared()) {
            connection.setRequestHeader("Callswitch-Sharing", "auto");
        }
        if (options.parallelism() > 1 && assignment.partition() != Assignment.NO_PARTITION) {
            connection.setRequestHeader("Callswitch-Barriers", "client");
        }
        return connection;
    }

    private String formatPath(Endpoint gateway, long afterOffset, boolean resumesAtCursor, long consumerEpoch) {
        String name = options.subscriptionName();
        String path = name == null ? "/v1/events" : Paths.formatResource("subscriptions", name) + "/events";
        QueryStringEncoder query = Paths.createQuery(path, options.filter());
        if (afterOffset != EventConsumer.UNKNOWN_OFFSET) {
            query.addParam("after_offset", Long.toString(afterOffset));
        } else if (options.afterTime() != null && !resumesAtCursor) {
            query.addParam("after_time", options.afterTime().toString());
        } else if (options.startsAtEarliest()) {
            query.addParam("start", "earliest");
        }
        if (name != null) {
            assignment.addQueryParameters(query, consumerEpoch > 0);
        }
        if (gateways.hasSingleUrl()) {
            query.addParam("heartbeat_ms", Long.toString(ReconnectPolicy.SINGLE_URL_HEARTBEAT_MILLIS));
        }
        // With one URL, only the gateway can tell whether that is a load balancer's.
        if (!options.movable() || !gateways.hasSingleUrl()) {
            query.addParam("movable", Boolean.toString(options.movable() && !gateways.isOnlyLocalNode(gateway)));
        }
        if (options.usesCompression()) {
            query.addParam("compression", "zstd");
        }
        return query.toString();
    }
}

package io.callswitch.client;

/** The protocol of commands and signals. */
public enum CommandTransport {
    /** One HTTP request for each, over pooled connections. */
    HTTP,
    /** Pipelined over one WebSocket for each node, which costs less at high rates. */
    WEBSOCKET
}

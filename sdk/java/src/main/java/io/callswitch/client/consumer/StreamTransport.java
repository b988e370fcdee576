package io.callswitch.client.consumer;

/** The protocol of an event stream. */
public enum StreamTransport {
    WEBSOCKET,
    SSE
}

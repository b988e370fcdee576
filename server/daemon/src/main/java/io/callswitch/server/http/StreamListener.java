package io.callswitch.server.http;

import io.callswitch.protocol.Problem;

/**
 * Receives a stream's input on the connection's scheduler. No method is called from inside a call to the {@link
 * Exchange} or the {@link StreamConnection}.
 */
public interface StreamListener {
    /** Handles one complete WebSocket text message, in UTF-8. */
    default void onTextMessage(byte[] message) {}

    /** Runs when {@link StreamConnection#isWritable} has become true again. */
    default void onWritable() {}

    /** May write a last message, because the stream's token or ticket has expired. The stream then closes. */
    default void onCredentialExpired(Problem problem) {}

    /** Runs exactly once, whichever side ended the stream. The socket may still be open. */
    default void onClosed() {}
}

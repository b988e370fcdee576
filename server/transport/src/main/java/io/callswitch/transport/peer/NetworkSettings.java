package io.callswitch.transport.peer;

import io.callswitch.runtime.Release;

/**
 * The limits of peer connections.
 *
 * @param pingIntervalMicros a connection that sent nothing for this long sends a ping
 * @param maxIdleIntervals a connection that received nothing for this many ping intervals is closed
 * @param bulkBufferBytes a peer is writable while fewer bytes than this wait for its socket
 * @param maxBufferBytes messages are dropped while this many bytes wait for the peer's socket
 * @param release what this process announces in its handshakes
 */
public record NetworkSettings(
        long pingIntervalMicros,
        int maxIdleIntervals,
        int bulkBufferBytes,
        int maxBufferBytes,
        int maxMessageBytes,
        Release release) {
    public static NetworkSettings createDefault() {
        return new NetworkSettings(1_000_000, 5, 1 << 20, 16 << 20, 64 << 20, Release.CURRENT);
    }
}

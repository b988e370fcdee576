package io.callswitch.shard;

import io.callswitch.protocol.proto.CallState;

/**
 * The result of reading a call.
 *
 * @param offline true if no owner answered. {@code call} is then the local replica's state, which may be out of date,
 *     or has only the call id, and {@code owner} is empty
 * @param lastEventIndex the feed has taken every event of {@code call} once a read's {@code publishedIndex} reaches this
 */
public record CallView(
        CallState call, long epoch, String owner, boolean offline, long lastEventIndex, long publishedIndex) {}

package io.callswitch.delivery;

import java.util.List;

/** Converts events to the bytes that a transport sends. Thread-safe; equal encoders return equal bytes. */
public interface PageEncoder {
    byte[] encodeEvents(List<FeedEvent> events);
}

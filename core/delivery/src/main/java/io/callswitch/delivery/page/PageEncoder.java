package io.callswitch.delivery.page;

import java.util.List;

/** Converts events to the bytes that a transport sends. Thread-safe; equal encoders return equal bytes. */
public interface PageEncoder {
    /** The encoder of a sink that uses no encoded pages. */
    PageEncoder NONE = _ -> new byte[0];

    byte[] encodeEvents(List<FeedEvent> events);
}

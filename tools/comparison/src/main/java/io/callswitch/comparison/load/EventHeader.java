package io.callswitch.comparison.load;

import java.nio.ByteBuffer;

/**
 * The first bytes of an event, from which a consumer checks and times it with no JSON parser.
 *
 * @param id counts a run's events from 0
 * @param key represents the call: events with equal keys must stay in order
 */
public record EventHeader(int id, int key, long scheduledMicros) {
    static EventHeader readFrom(byte[] event) {
        ByteBuffer buffer = ByteBuffer.wrap(event);
        return new EventHeader(buffer.getInt(), buffer.getInt(), buffer.getLong());
    }

    void writeTo(byte[] event) {
        ByteBuffer.wrap(event).putInt(id).putInt(key).putLong(scheduledMicros);
    }
}

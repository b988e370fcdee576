package io.callswitch.client.consumer;

/** Reads the offsets that an application stores together with its effects. */
@FunctionalInterface
public interface OffsetLoader {
    /** Returns the offset after which {@code partition} starts: the stored one, or else {@code cursor}. It may block. */
    long loadOffset(int partition, long cursor) throws Exception;
}

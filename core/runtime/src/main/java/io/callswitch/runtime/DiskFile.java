package io.callswitch.runtime;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Until {@link #sync}, any subset of the written pages may survive a crash. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /** Reads from {@code position} until {@code target} is full or the file ends, and returns the byte count. */
    int read(long position, ByteBuffer target);

    /** Writes all remaining bytes of {@code source} at {@code position}. */
    void write(long position, ByteBuffer source);

    void truncate(long size);

    /** Makes the content and size durable. */
    void sync();

    @Override
    void close();
}

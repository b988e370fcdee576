package io.callswitch.runtime;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Until {@link #sync}, any subset of the written pages may survive a crash. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /**
     * Reads from {@code position} until {@code target} is full or the file ends, and returns the byte count.
     *
     * @throws UnreadableDataException if the range has a bad sector
     */
    int read(long position, ByteBuffer target);

    /** Like {@link #read}, but an unreadable page reads as zeros. The caller must verify a checksum. */
    default void readOrZeroFill(long position, ByteBuffer target) {
        int startIndex = target.position();
        try {
            read(position, target);
        } catch (UnreadableDataException _) {
            int pageBytes = 4096;
            long endPosition =
                    Math.min(getSize(), position + target.position(startIndex).remaining());
            for (long pagePosition = position; pagePosition < endPosition; ) {
                int byteCount = (int) Math.min(pageBytes - pagePosition % pageBytes, endPosition - pagePosition);
                ByteBuffer page = ByteBuffer.allocate(byteCount);
                try {
                    read(pagePosition, page);
                    target.put(page.array());
                } catch (UnreadableDataException _) {
                    target.put(new byte[byteCount]);
                }
                pagePosition += byteCount;
            }
        }
    }

    /** Writes all remaining bytes of {@code source} at {@code position}. */
    void write(long position, ByteBuffer source);

    void truncate(long size);

    /** Makes the content and size durable. */
    void sync();

    @Override
    void close();
}

package io.callswitch.runtime;

import java.nio.ByteBuffer;

/** A file that is created if it is missing, and written from its start. Its former content after the written bytes is undefined. */
public interface SequentialFile extends AutoCloseable {
    /** Writes all remaining bytes of {@code source} after the previous ones, and makes them durable. */
    void writeAndSync(ByteBuffer source);

    @Override
    void close();

    /** Returns one that writes to {@code file}, and closes it. */
    static SequentialFile wrapFile(DiskFile file) {
        return new SequentialFile() {
            private long size;

            @Override
            public void writeAndSync(ByteBuffer source) {
                long position = size;
                size += source.remaining();
                file.write(position, source);
                file.sync();
            }

            @Override
            public void close() {
                file.close();
            }
        };
    }
}

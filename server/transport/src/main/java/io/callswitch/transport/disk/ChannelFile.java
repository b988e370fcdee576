package io.callswitch.transport.disk;

import static io.callswitch.transport.disk.FileOperations.callUnchecked;
import static io.callswitch.transport.disk.FileOperations.runUnchecked;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.UnreadableDataException;
import io.callswitch.transport.IoCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link DiskFile} on a {@link FileChannel}. */
record ChannelFile(Path path, FileChannel channel) implements DiskFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChannelFile.class);
    private static final int MAX_READ_ATTEMPTS = 3;

    static ChannelFile open(Path path) {
        return new ChannelFile(path, callUnchecked("open", path, () -> FileChannel.open(path, CREATE, READ, WRITE)));
    }

    @Override
    public long getSize() {
        return callUnchecked("read the size of", path, channel::size);
    }

    @Override
    public int read(long position, ByteBuffer target) {
        return callUnchecked("read", path, () -> {
            int totalBytes = 0;
            while (target.hasRemaining()) {
                int byteCount = readWithRetries(position + totalBytes, target);
                if (byteCount < 0) {
                    break;
                }
                totalBytes += byteCount;
            }
            return totalBytes;
        });
    }

    private int readWithRetries(long position, ByteBuffer target) throws ClosedChannelException {
        for (int attempt = 1; ; attempt++) {
            try {
                return channel.read(target, position);
            } catch (ClosedChannelException exception) {
                throw exception;
            } catch (IOException exception) {
                if (attempt == MAX_READ_ATTEMPTS) {
                    String message =
                            "Cannot read %s at position %d (%s)".formatted(path, position, exception.getMessage());
                    LOGGER.warn(message);
                    throw new UnreadableDataException(message, exception);
                }
            }
        }
    }

    @Override
    public void write(long position, ByteBuffer source) {
        runUnchecked("write", path, () -> {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        });
    }

    @Override
    public void truncate(long size) {
        runUnchecked("truncate", path, () -> channel.truncate(size));
    }

    /** Calls {@code fdatasync}, which also saves the size. */
    @Override
    public void sync() {
        runUnchecked("sync", path, () -> channel.force(false));
        IoCounters.FILE_SYNCS.increment();
    }

    @Override
    public void close() {
        runUnchecked("close", path, channel::close);
    }
}

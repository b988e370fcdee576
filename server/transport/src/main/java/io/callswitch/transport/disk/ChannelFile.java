package io.callswitch.transport.disk;

import static io.callswitch.transport.disk.FileOperations.callUnchecked;
import static io.callswitch.transport.disk.FileOperations.runUnchecked;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.callswitch.runtime.DiskFile;
import io.callswitch.transport.IoCounters;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;

/** A {@link DiskFile} on a {@link FileChannel}. A {@code synchronous} one has {@code O_DSYNC}. */
record ChannelFile(Path path, FileChannel channel, boolean synchronous) implements DiskFile {
    static ChannelFile open(Path path, boolean synchronous) {
        var options = synchronous ? Set.of(CREATE, READ, WRITE, DSYNC) : Set.of(CREATE, READ, WRITE);
        return new ChannelFile(path, callUnchecked("open", path, () -> FileChannel.open(path, options)), synchronous);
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
                int byteCount = channel.read(target, position + totalBytes);
                if (byteCount < 0) {
                    break;
                }
                totalBytes += byteCount;
            }
            return totalBytes;
        });
    }

    @Override
    public void write(long position, ByteBuffer source) {
        runUnchecked("write", path, () -> {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += channel.write(source, nextPosition);
            }
        });
        if (synchronous) {
            IoCounters.FILE_SYNCS.increment();
        }
    }

    @Override
    public void truncate(long size) {
        runUnchecked("truncate", path, () -> channel.truncate(size));
    }

    /** Calls {@code fdatasync}, which also saves the size. With {@code O_DSYNC}, each write has done the same. */
    @Override
    public void sync() {
        if (!synchronous) {
            runUnchecked("sync", path, () -> channel.force(false));
            IoCounters.FILE_SYNCS.increment();
        }
    }

    @Override
    public void close() {
        runUnchecked("close", path, channel::close);
    }
}

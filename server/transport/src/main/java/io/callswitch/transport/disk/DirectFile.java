package io.callswitch.transport.disk;

import static io.callswitch.transport.disk.FileOperations.runUnchecked;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.callswitch.runtime.SequentialFile;
import io.callswitch.transport.IoCounters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes whole blocks with {@code O_DIRECT}, which saves the page cache's work. Each write repeats the last partial block. */
final class DirectFile implements SequentialFile {
    static final int BLOCK_BYTES = 4096;

    private static final int BUFFER_BYTES = 512 * 1024;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    private static final Queue<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

    private final Path path;
    private final FileChannel channel;

    /** Between writes, it holds the file's last partial block. */
    private final ByteBuffer blocks;

    private long blockPosition;

    /** Fails if the file system does not support {@code O_DIRECT}. */
    DirectFile(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE, WRITE, DSYNC, getDirectOption());
        ByteBuffer free = FREE_BUFFERS.poll();
        this.blocks = free != null
                ? free
                : ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    @Override
    public void writeAndSync(ByteBuffer source) {
        while (source.hasRemaining()) {
            int byteCount = Math.min(source.remaining(), blocks.remaining());
            int end = blocks.position() + byteCount;
            int partialBytes = end % BLOCK_BYTES;
            int paddingBytes = Math.floorMod(-end, BLOCK_BYTES);
            blocks.put(blocks.position(), source, source.position(), byteCount).put(end, ZEROS, 0, paddingBytes);
            source.position(source.position() + byteCount);
            blocks.position(0).limit(end + paddingBytes);
            while (blocks.hasRemaining()) {
                runUnchecked("write", path, () -> channel.write(blocks, blockPosition + blocks.position()));
            }
            IoCounters.FILE_SYNCS.increment();
            blocks.clear().put(0, blocks, end - partialBytes, partialBytes).position(partialBytes);
            blockPosition += end - partialBytes;
        }
    }

    @Override
    public void close() {
        if (channel.isOpen()) {
            FREE_BUFFERS.add(blocks.clear());
            runUnchecked("close", path, channel::close);
        }
    }

    /** Uses reflection, because javac warns of every reference to that class, with no way to suppress it. */
    private static OpenOption getDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new UnsupportedOperationException(exception);
        }
    }
}

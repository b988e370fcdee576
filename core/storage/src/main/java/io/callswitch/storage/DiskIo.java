package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.UnreadableDataException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Blocking reads and writes of large buffers, and their checksums. */
final class DiskIo {
    /** Bounds the direct buffer that the JDK retains per thread to copy a heap buffer. */
    static final int CHUNK_BYTES = 256 * 1024;

    private DiskIo() {}

    /** Writes {@code buffers} to a new file and syncs it, but not its directory. */
    static void writeFile(Disk disk, String path, List<ByteBuffer> buffers) {
        try (DiskFile file = disk.openFile(path)) {
            long position = 0;
            for (ByteBuffer buffer : buffers) {
                for (int offset = buffer.position(); offset < buffer.limit(); offset += CHUNK_BYTES) {
                    int length = Math.min(CHUNK_BYTES, buffer.limit() - offset);
                    file.write(position, buffer.slice(offset, length));
                    position += length;
                }
            }
            file.sync();
        }
    }

    /** Fills {@code target} from 0 to its limit, and throws a {@link CorruptionException} if the file ends first. */
    static ByteBuffer readFully(DiskFile file, long position, ByteBuffer target) {
        for (int offset = 0; offset < target.limit(); offset += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, target.limit() - offset);
            if (readChunk(file, position + offset, target.slice(offset, length)) != length) {
                throw new CorruptionException("file of size %d has no %d bytes at position %d"
                        .formatted(file.getSize(), target.limit(), position));
            }
        }
        return target;
    }

    /** Zeros in place of a bad sector could pass for a torn tail, so it always counts as corruption. */
    private static int readChunk(DiskFile file, long position, ByteBuffer target) {
        try {
            return file.read(position, target);
        } catch (UnreadableDataException cause) {
            throw new CorruptionException(String.valueOf(cause.getMessage()), cause);
        }
    }

    static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(buffer.array(), buffer.arrayOffset() + offset, length);
        return (int) checksum.getValue();
    }
}

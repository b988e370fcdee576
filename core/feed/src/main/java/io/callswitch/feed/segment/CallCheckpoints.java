package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of live calls. Each is named by the first offset whose event it does not include. The oldest segment has
 * one, unless it begins at offset 1, and every later one can be computed again from that one and the events.
 */
final class CallCheckpoints {
    private static final String PATH = "events/calls";
    private static final String SUFFIX = ".calls";
    private static final String COMPUTED_PATH = PATH + "/computed.tmp";
    private static final String COPIED_PATH = PATH + "/copied.tmp";

    private final Disk disk;
    private final TreeMap<Long, Long> sizesByOffset = new TreeMap<>();
    private long totalBytes;

    CallCheckpoints(Disk disk) {
        this.disk = disk;
    }

    /** Writes the file that {@link #installComputed} takes. This may run beside any method of an instance. */
    static void writeComputed(Disk disk, long offset, EncodedCalls calls) {
        writeFile(disk, COMPUTED_PATH, offset, calls);
    }

    /** Lists the files. The caller syncs the parent directory. */
    void open() {
        disk.createDirectory(PATH);
        disk.syncDirectory(PATH);
        for (String name : disk.listDirectory(PATH)) {
            if (name.endsWith(SUFFIX)) {
                registerFile(Long.parseLong(name.substring(0, name.length() - SUFFIX.length())));
            }
        }
    }

    /** Returns the highest checkpoint that is at most {@code offset}. The empty one at offset 1 always exists. */
    long findFloor(long offset) {
        Long floor = sizesByOffset.floorKey(offset);
        return floor == null ? 1 : floor;
    }

    long getSize(long offset) {
        return sizesByOffset.getOrDefault(offset, 0L);
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /** Returns null for offset 1, which needs no file. */
    @Nullable
    SegmentFile openFile(long offset) {
        return offset == 1 ? null : new SegmentFile(disk.openFile(getPath(offset)), offset);
    }

    /** Returns the content of the file at {@code offset}, or null if it is damaged. */
    @Nullable
    ByteString readVerified(long offset) {
        try (SegmentFile file = openFile(offset)) {
            if (file == null) {
                return ByteString.EMPTY;
            }
            EncodedCalls.readRecords(file, _ -> {});
            return UnsafeByteOperations.unsafeWrap(file.readBytes(0, file.getSize()));
        } catch (CorruptSegmentException _) {
            return null;
        }
    }

    void installComputed(long offset) {
        installFile(COMPUTED_PATH, offset);
    }

    /** Installs the result of another replica's {@link #readVerified}. */
    void installCopy(long offset, ByteString content) {
        try (DiskFile file = disk.openFile(COPIED_PATH)) {
            file.truncate(0);
            file.write(0, content.asReadOnlyByteBuffer());
            file.sync();
        }
        installFile(COPIED_PATH, offset);
    }

    /** Installs a checkpoint with no calls, unless {@code offset} has one. */
    void installEmptyIfAbsent(long offset) {
        if (!sizesByOffset.containsKey(offset)) {
            writeFile(disk, COPIED_PATH, offset, new EncodedCalls());
            installFile(COPIED_PATH, offset);
        }
    }

    void deleteFiles(LongPredicate offsetFilter) {
        for (long offset : List.copyOf(sizesByOffset.keySet())) {
            if (offsetFilter.test(offset)) {
                disk.delete(getPath(offset));
                unregisterFile(offset);
            }
        }
    }

    void quarantineFile(long offset, SegmentDirectory directory) {
        if (sizesByOffset.containsKey(offset)) {
            directory.quarantineFile(getPath(offset), offset);
            unregisterFile(offset);
        }
    }

    private void installFile(String temporaryPath, long offset) {
        disk.rename(temporaryPath, getPath(offset));
        disk.syncDirectory(PATH);
        registerFile(offset);
    }

    private void registerFile(long offset) {
        try (DiskFile file = disk.openFile(getPath(offset))) {
            totalBytes += file.getSize() - getSize(offset);
            sizesByOffset.put(offset, file.getSize());
        }
    }

    private void unregisterFile(long offset) {
        disk.syncDirectory(PATH);
        totalBytes -= getSize(offset);
        sizesByOffset.remove(offset);
    }

    private static void writeFile(Disk disk, String path, long offset, EncodedCalls calls) {
        try (var file = new SegmentFile(disk.openFile(path), offset)) {
            file.truncate(0);
            calls.writeCalls(file);
        }
    }

    private static String getPath(long offset) {
        return PATH + "/" + offset + SUFFIX;
    }
}

package io.callswitch.backup;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.backup.proto.BackupOrigin;
import io.callswitch.backup.proto.BackupState;
import io.callswitch.backup.proto.EventChunk;
import io.callswitch.feed.EventBatch;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Release;
import io.callswitch.runtime.UnreadableDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of a backup. Each is a list of records: a size, and a checksummed Zstandard frame with one message. A file
 * gets its name only when it is complete and synced, and {@link #STATE_NAME} is the only one that is ever replaced.
 */
record BackupDirectory(Disk disk) {
    static final int FORMAT_VERSION = 1;

    /** Holds a {@link BackupOrigin}, and is written first. */
    static final String ORIGIN_NAME = "origin";

    /** Holds the {@link BackupState} of the last finished backup. */
    static final String STATE_NAME = "state";

    static final String TEMPORARY_NAME = "incomplete";

    private static final Pattern EVENT_FILE_NAME = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})\\.events");
    private static final int ZSTD_LEVEL = 1;

    /** A file of {@link EventChunk} records. The ranges of two files may overlap. */
    record EventFile(long firstOffset, long lastOffset) {
        String getName() {
            return firstOffset + "-" + lastOffset + ".events";
        }
    }

    static void requireKnownFormat(BackupOrigin origin) {
        if (origin.getFormatVersion() != FORMAT_VERSION) {
            throw new BackupException(
                    "The backup has format version %d, but release %s supports only %d. Use the cluster's release."
                            .formatted(origin.getFormatVersion(), Release.CURRENT_VERSION, FORMAT_VERSION));
        }
    }

    /** Returns the event files in the order of their first offsets. */
    List<EventFile> listEventFiles() {
        return disk.listDirectory("").stream()
                .map(EVENT_FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(match -> new EventFile(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))))
                .sorted(Comparator.comparingLong(EventFile::firstOffset))
                .toList();
    }

    /** Returns the offset up to which the files hold every event after {@code afterOffset}. */
    long findCoveredOffset(long afterOffset) {
        long offset = afterOffset;
        for (EventFile file : listEventFiles()) {
            if (file.firstOffset() <= offset + 1) {
                offset = Math.max(offset, file.lastOffset());
            }
        }
        return offset;
    }

    /** Returns the offset after which a restore of {@code state} needs every event. */
    static long getStartOffset(BackupState state) {
        return Math.min(state.getFeed().getFloorOffset(), state.getLiveCallsOffset());
    }

    void writeFile(String name, MessageLite message) {
        try (DiskFile file = createTemporaryFile()) {
            appendRecord(file, message.toByteArray());
            commitTemporaryFile(file, name);
        }
    }

    DiskFile createTemporaryFile() {
        disk.delete(TEMPORARY_NAME);
        return disk.openFile(TEMPORARY_NAME);
    }

    static void appendRecord(DiskFile file, byte[] message) {
        try (var compressor = new ZstdCompressCtx()) {
            byte[] frame = compressor.setLevel(ZSTD_LEVEL).setChecksum(true).compress(message);
            file.write(
                    file.getSize(),
                    ByteBuffer.allocate(Integer.BYTES + frame.length)
                            .putInt(frame.length)
                            .put(frame)
                            .flip());
        }
    }

    void commitTemporaryFile(DiskFile file, String name) {
        file.sync();
        disk.rename(TEMPORARY_NAME, name);
        disk.syncDirectory("");
    }

    long readFileSize(EventFile eventFile) {
        try (DiskFile file = disk.openFile(eventFile.getName())) {
            return file.getSize();
        }
    }

    /** Returns whether every record of {@code file} passes its checksum, and the last one has its last offset. */
    boolean isIntact(EventFile file) {
        try {
            return toBatch(readLastRecord(file.getName(), EventChunk.parser())).getLastOffset() == file.lastOffset();
        } catch (BackupException | UnreadableDataException _) {
            return false;
        }
    }

    <M> M readLastRecord(String name, Parser<M> parser) {
        List<M> messages = new ArrayList<>();
        readRecords(name, parser, message -> {
            messages.clear();
            messages.add(message);
        });
        return messages.getFirst();
    }

    /** Passes each of the file's records to {@code consumer}. There is at least one. */
    <M> void readRecords(String name, Parser<M> parser, Consumer<M> consumer) {
        try (DiskFile file = disk.openFile(name)) {
            long position = 0;
            do {
                int frameBytes = ByteBuffer.wrap(readBytes(name, file, position, Integer.BYTES))
                        .getInt();
                consumer.accept(decodeFrame(name, readBytes(name, file, position + Integer.BYTES, frameBytes), parser));
                position += Integer.BYTES + frameBytes;
            } while (position < file.getSize());
        }
    }

    static BackupException createDamageError(String name) {
        return new BackupException("The backup's file " + name
                + " is damaged. Use another copy of it, or delete it and repeat the backup.");
    }

    static EventBatch toBatch(EventChunk chunk) {
        return new EventBatch(
                chunk.getFirstOffset(), chunk.getEventCount(), chunk.getEvents().toByteArray());
    }

    private static <M> M decodeFrame(String name, byte[] frame, Parser<M> parser) {
        try (var content = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(frame))) {
            return Messages.parseMessage(parser, UnsafeByteOperations.unsafeWrap(content.readAllBytes()));
        } catch (IOException _) {
            throw createDamageError(name);
        }
    }

    private static byte[] readBytes(String name, DiskFile file, long position, int byteCount) {
        if (byteCount <= 0 || byteCount > file.getSize() - position) {
            throw createDamageError(name);
        }
        byte[] content = new byte[byteCount];
        file.read(position, ByteBuffer.wrap(content));
        return content;
    }
}

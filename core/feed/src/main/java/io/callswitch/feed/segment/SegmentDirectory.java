package io.callswitch.feed.segment;

import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.feed.recovery.GenerationMarkers;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the segment files by their first offset, and keeps suspect data in a quarantine directory. */
final class SegmentDirectory {
    private static final String PATH = "events";
    private static final String QUARANTINE_PATH = PATH + "/quarantine";
    private static final String NEW_SEGMENT_NAME = "segment";
    private static final int NAME_DIGITS = 18;
    private static final Pattern NAME = Pattern.compile("[0-9]{" + NAME_DIGITS + "}\\.segment");
    private static final String DELETION_MARKER_PREFIX = "deleting-before-";
    private static final Pattern DELETION_MARKER_NAME = Pattern.compile(DELETION_MARKER_PREFIX + "([0-9]{1,18})");
    private static final String COMPLETION_MARKER_PREFIX = "deleted-before-";

    private final Disk disk;

    SegmentDirectory(Disk disk) {
        this.disk = disk;
    }

    /** Creates the directories, and finishes an interrupted deletion of expired segments. */
    void open(CallCheckpoints checkpoints) {
        disk.createDirectory(PATH);
        disk.createDirectory(QUARANTINE_PATH);
        checkpoints.open();
        disk.syncDirectory("");
        sync();
        for (String name : disk.listDirectory(PATH)) {
            Matcher marker = DELETION_MARKER_NAME.matcher(name);
            if (marker.matches()) {
                deleteBefore(Long.parseLong(marker.group(1)), checkpoints);
            }
        }
    }

    /** Deletes the segments and checkpoints before {@code endOffset}. A marker file tells an interruption from a lost segment. */
    void deleteBefore(long endOffset, CallCheckpoints checkpoints) {
        String markerPath = PATH + "/" + DELETION_MARKER_PREFIX + endOffset;
        disk.openFile(markerPath).close();
        sync();
        listSegments().stream().filter(offset -> offset < endOffset).forEach(this::deleteSegment);
        checkpoints.deleteFiles(offset -> offset < endOffset);
        forgetDeletions();
        disk.rename(markerPath, getCompletionMarkerPath(endOffset));
        sync();
    }

    /** Returns whether the last {@link #deleteBefore}, in this or an earlier process, had {@code endOffset}. */
    boolean wasDeletedBefore(long endOffset) {
        return disk.exists(getCompletionMarkerPath(endOffset));
    }

    /** The change is durable with the next one to the segments. */
    void forgetDeletions() {
        disk.listDirectory(PATH).stream()
                .filter(name -> name.startsWith(COMPLETION_MARKER_PREFIX))
                .forEach(name -> disk.delete(PATH + "/" + name));
    }

    /** Returns the first offset of each segment, ascending. */
    List<Long> listSegments() {
        return disk.listDirectory(PATH).stream()
                .filter(NAME.asMatchPredicate())
                .map(name -> Long.parseLong(name.substring(0, NAME_DIGITS)))
                .toList();
    }

    GenerationMarkers getGenerationMarkers() {
        return new GenerationMarkers(disk, PATH);
    }

    SegmentFile openSegment(long firstOffset) {
        return new SegmentFile(disk.openFile(getPath(firstOffset)), firstOffset);
    }

    /** Atomically and durably creates or replaces a segment with its first record, and opens it. */
    SegmentFile createSegment(long firstOffset, SegmentRecord.Builder checkpoint) {
        try (var file = new SegmentFile(openTemporaryFile(NEW_SEGMENT_NAME), firstOffset)) {
            file.truncate(0);
            file.appendRecord(checkpoint);
            file.sync();
        }
        installTemporaryFile(NEW_SEGMENT_NAME, firstOffset);
        return openSegment(firstOffset);
    }

    DiskFile openTemporaryFile(String name) {
        return disk.openFile(getTemporaryPath(name));
    }

    /** Atomically and durably makes a synced temporary file the segment at {@code firstOffset}. */
    void installTemporaryFile(String name, long firstOffset) {
        disk.rename(getTemporaryPath(name), getPath(firstOffset));
        sync();
    }

    SegmentFile.StoredRecord readRecord(long firstOffset, long position) {
        try (SegmentFile file = openSegment(firstOffset)) {
            return file.readRecord(position);
        }
    }

    /** Deletes durably, so that a crash cannot bring back a segment whose successor is gone. */
    void deleteSegment(long firstOffset) {
        disk.delete(getPath(firstOffset));
        sync();
    }

    void quarantineSegment(long firstOffset) {
        quarantineFile(getPath(firstOffset), firstOffset);
        sync();
    }

    /** The caller syncs the directory of {@code path}. */
    void quarantineFile(String path, long firstOffset) {
        disk.rename(path, findQuarantinePath(firstOffset, 0));
        disk.syncDirectory(QUARANTINE_PATH);
    }

    /** Saves {@code content}, which the segment held from {@code position} on. */
    void quarantineBytes(long firstOffset, long position, byte[] content) {
        try (DiskFile file = disk.openFile(findQuarantinePath(firstOffset, position))) {
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        disk.syncDirectory(QUARANTINE_PATH);
    }

    private void sync() {
        disk.syncDirectory(PATH);
    }

    private String findQuarantinePath(long firstOffset, long position) {
        for (int number = 1; ; number++) {
            String path = QUARANTINE_PATH + "/" + firstOffset + "-at-" + position + "." + number;
            if (!disk.exists(path)) {
                return path;
            }
        }
    }

    private static String getCompletionMarkerPath(long endOffset) {
        return PATH + "/" + COMPLETION_MARKER_PREFIX + endOffset;
    }

    private static String getTemporaryPath(String name) {
        return PATH + "/" + name + ".tmp";
    }

    private static String getPath(long firstOffset) {
        return String.format(Locale.ROOT, "%s/%0" + NAME_DIGITS + "d.segment", PATH, firstOffset);
    }
}

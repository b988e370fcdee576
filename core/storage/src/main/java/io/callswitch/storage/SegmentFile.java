package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/** Keeps the most recently used segment open. It is confined to one worker. */
final class SegmentFile implements AutoCloseable {
    private final Disk disk;
    private @Nullable DiskFile file;
    private long segmentNumber;

    SegmentFile(Disk disk) {
        this.disk = disk;
    }

    /** Returns the file that contains {@code location}, which stays open until the next call. */
    DiskFile openSegment(long location) {
        if (file == null || segmentNumber != Locations.getSegmentNumber(location)) {
            close();
            segmentNumber = Locations.getSegmentNumber(location);
            String path = DataDirectory.getSegmentPath(segmentNumber);
            DataDirectory.checkExists(disk, path);
            file = disk.openSynchronousFile(path);
        }
        return file;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}

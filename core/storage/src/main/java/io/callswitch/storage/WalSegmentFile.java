package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps the most recently used segment open. It is confined to one worker. */
final class WalSegmentFile<F> implements AutoCloseable {
    private final Disk disk;
    private final Function<String, F> opener;
    private final Consumer<F> closer;
    private @Nullable F file;
    private long segmentNumber;

    WalSegmentFile(Disk disk, Function<String, F> opener, Consumer<F> closer) {
        this.disk = disk;
        this.opener = opener;
        this.closer = closer;
    }

    /** Returns the file that contains {@code location}, which stays open until the next call. */
    F openSegment(long location) {
        if (file == null || segmentNumber != Locations.getSegmentNumber(location)) {
            close();
            segmentNumber = Locations.getSegmentNumber(location);
            String path = DataDirectory.getSegmentPath(segmentNumber);
            DataDirectory.checkExists(disk, path);
            file = opener.apply(path);
        }
        return file;
    }

    @Override
    public void close() {
        if (file != null) {
            closer.accept(file);
            file = null;
        }
    }
}

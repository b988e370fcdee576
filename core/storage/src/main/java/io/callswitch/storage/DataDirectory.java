package io.callswitch.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout, identity and quarantine of a data directory. Every method that takes a disk blocks. */
final class DataDirectory {
    static final String IDENTITY = "identity";
    static final String WAL = "wal";
    static final String SNAPSHOTS = "snapshots";
    static final String QUARANTINE = "quarantine";
    static final long FIRST_SEGMENT_NUMBER = 1;

    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final Pattern SEGMENT_NAME = Pattern.compile("0{7}[01][0-9a-f]{8}");

    /** The top-level names that a node writes, including those of {@link FileBinding}, the event store and the history index. */
    private static final Pattern DATA_NAME =
            Pattern.compile("identity(\\.tmp)?|wal|snapshots|events|history|bound|binding(\\.tmp|-[0-9a-f-]{36})");

    private DataDirectory() {}

    static String getSegmentPath(long segmentNumber) {
        return WAL + "/" + HexFormat.of().toHexDigits(segmentNumber);
    }

    static List<Long> listSegmentNumbers(Disk disk) {
        return disk.listDirectory(WAL).stream()
                .filter(SEGMENT_NAME.asMatchPredicate())
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    /**
     * Throws an {@link UncheckedIOException} if no node has used the directory and it holds other files, so that even a name
     * such as {@code history} may be another program's. Volumes and file systems add hidden files, which do not count.
     */
    static void rejectForeignDirectory(Disk disk) {
        if (disk.exists(IDENTITY) || disk.exists(QUARANTINE + "/1")) {
            return;
        }
        for (String name : disk.listDirectory("")) {
            if (!name.startsWith(".")
                    && !name.equals(QUARANTINE)
                    && !DATA_NAME.matcher(name).matches()) {
                String message = "The data directory has no identity file, and holds \"" + name
                        + "\", which is not a node's. Set data_dir to the node's own directory or an empty one.";
                throw new UncheckedIOException(message, new IOException(message));
            }
        }
    }

    static boolean isEmpty(Disk disk) {
        return listDataNames(disk).isEmpty();
    }

    /** Writes a log with one empty batch and then the identity, so that an identity without a log is corruption. */
    static void format(Disk disk, long storageId) {
        if (storageId == 0 || !isEmpty(disk)) {
            throw new IllegalArgumentException("expected a non-zero storageId and an empty data directory, got "
                    + storageId + " and " + listDataNames(disk));
        }
        disk.createDirectory(WAL);
        disk.createDirectory(SNAPSHOTS);
        long location = Locations.createLocation(FIRST_SEGMENT_NUMBER, 0);
        ByteBuffer batch = ByteBuffer.allocate(BatchHeader.BYTES);
        BatchHeader.describeBatch(batch, 0, 0).encode(batch, location, storageId);
        DiskIo.writeFile(disk, getSegmentPath(FIRST_SEGMENT_NUMBER), List.of(batch));
        disk.syncDirectory(WAL);
        disk.syncDirectory("");

        new DirectoryIdentity(DirectoryIdentity.LAYOUT_VERSION, storageId).writeFile(disk, IDENTITY);
        disk.syncDirectory("");
    }

    static long readStorageId(Disk disk) {
        DirectoryIdentity identity = DirectoryIdentity.readFile(disk);
        if (identity.layoutVersion() != DirectoryIdentity.LAYOUT_VERSION) {
            throw new IllegalStateException("the data directory has layout version %d, but this release reads only %d"
                    .formatted(identity.layoutVersion(), DirectoryIdentity.LAYOUT_VERSION));
        }
        return identity.storageId();
    }

    static DiskFile openExistingFile(Disk disk, String path) {
        checkExists(disk, path);
        return disk.openFile(path);
    }

    static void checkExists(Disk disk, String path) {
        if (!disk.exists(path)) {
            throw new CorruptionException(path + " is missing");
        }
    }

    /** Moves all data to a new quarantine directory. The identity goes first, so that a restart finishes the move. */
    static void quarantine(Disk disk, String reason) {
        disk.createDirectory(QUARANTINE);
        disk.syncDirectory("");
        int number = 1;
        while (disk.exists(QUARANTINE + "/" + number)) {
            number++;
        }
        String target = QUARANTINE + "/" + number;
        LOGGER.warn("Moving the data directory's content to {} and taking a new storage id: {}", target, reason);
        disk.createDirectory(target);
        disk.syncDirectory(QUARANTINE);
        DiskIo.writeFile(disk, target + "/reason.txt", List.of(UTF_8.encode(reason + "\n")));
        if (disk.exists(IDENTITY)) {
            moveDurably(disk, List.of(IDENTITY), target);
        }
        moveDurably(disk, listDataNames(disk), target);
    }

    private static void moveDurably(Disk disk, List<String> names, String targetDirectory) {
        names.forEach(name -> disk.rename(name, targetDirectory + "/" + name));
        disk.syncDirectory(targetDirectory);
        disk.syncDirectory("");
    }

    static List<String> listDataNames(Disk disk) {
        return disk.listDirectory("").stream()
                .filter(DATA_NAME.asMatchPredicate())
                .toList();
    }
}

package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/** The content of a data directory's {@code identity} file, whose encoding is the same in every release. */
public record DirectoryIdentity(int layoutVersion, long storageId) {
    /** The only layout that this release opens. Raising it needs a step in the conversion module. */
    public static final int LAYOUT_VERSION = 2;

    private static final int MAGIC = 0x4353574c;
    private static final int FIELD_BYTES = 16;
    private static final int FILE_BYTES = FIELD_BYTES + Integer.BYTES;

    /** Throws a {@link CorruptionException} if the file is missing or damaged. */
    public static DirectoryIdentity readFile(Disk disk) {
        ByteBuffer content;
        try (DiskFile file = DataDirectory.openExistingFile(disk, DataDirectory.IDENTITY)) {
            content = DiskIo.readFully(file, 0, ByteBuffer.allocate(FILE_BYTES));
            // The process that wrote it may have stopped before its own sync, or that sync may have failed.
            file.write(0, content.duplicate());
            file.sync();
        }
        if (content.getInt() != MAGIC
                || content.getInt(FIELD_BYTES) != DiskIo.computeChecksum(content, 0, FIELD_BYTES)) {
            throw new CorruptionException("file " + DataDirectory.IDENTITY + " fails its checksum");
        }
        return new DirectoryIdentity(content.getInt(), content.getLong());
    }

    /** Replaces the file atomically and durably. */
    public void replaceFile(Disk disk) {
        String temporaryPath = DataDirectory.IDENTITY + ".tmp";
        writeFile(disk, temporaryPath);
        disk.rename(temporaryPath, DataDirectory.IDENTITY);
        disk.syncDirectory("");
    }

    /** Syncs the file, but not its directory. */
    void writeFile(Disk disk, String path) {
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
        content.putInt(MAGIC).putInt(layoutVersion).putLong(storageId);
        content.putInt(DiskIo.computeChecksum(content, 0, FIELD_BYTES));
        DiskIo.writeFile(disk, path, List.of(content.flip()));
    }
}

package io.callswitch.runtime;

import java.util.List;

/**
 * A node's data directory. Paths are relative to it, with {@code /} as the separator and {@code ""} as the root. Every
 * method blocks, so after start-up it is called only on a {@link Worker}. Failures are {@link
 * java.io.UncheckedIOException}s.
 *
 * <p>A creation, rename or deletion is durable only after {@link #syncDirectory} of the directory that contains it.
 */
public interface Disk {
    /** Opens a file for reading and writing, and creates it if it is missing. */
    DiskFile openFile(String path);

    default SequentialFile openSequentialFile(String path) {
        return SequentialFile.wrapFile(openFile(path));
    }

    boolean exists(String path);

    /** Creates one directory, unless it exists. */
    void createDirectory(String path);

    /** Returns the sorted names in a directory. */
    List<String> listDirectory(String path);

    /** Atomically renames a file or directory, replacing a file at {@code targetPath}. */
    void rename(String sourcePath, String targetPath);

    /** Deletes a file or an empty directory, if it exists. An open file stays readable. */
    void delete(String path);

    void syncDirectory(String path);

    /** Returns an id that a file keeps through writes, renames and reboots, and that a copy of it does not have. */
    String getFileId(String path);

    long getFreeBytes();

    /** Returns the size of the file system, which does not change when other programs fill it. */
    long getTotalBytes();
}

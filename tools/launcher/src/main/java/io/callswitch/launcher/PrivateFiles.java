package io.callswitch.launcher;

import io.callswitch.transport.disk.FileOperations;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Files that hold secrets. */
final class PrivateFiles {
    private PrivateFiles() {}

    /** Atomically and durably replaces {@code file} with one of mode 0600. */
    static void writeFile(Path file, String content) {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        FileOperations.runUnchecked("write", file, () -> {
            Files.createDirectories(directory);
            var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
            Path temporary = Files.createTempFile(directory, ".", ".tmp", mode);
            Files.writeString(temporary, content, StandardOpenOption.SYNC);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        });
    }

    static String readFile(Path file) {
        return FileOperations.callUnchecked("read", file, () -> Files.readString(file));
    }

    static void deleteFile(Path file) {
        FileOperations.runUnchecked("delete", file, () -> Files.deleteIfExists(file));
    }

    static void copyFile(Path source, Path target) {
        writeFile(target, readFile(source));
    }
}

package io.callswitch.archive.store;

import static io.callswitch.transport.disk.FileOperations.callUnchecked;
import static io.callswitch.transport.disk.FileOperations.runUnchecked;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Keeps each object in a file. The file system needs hard links and file locks. */
public final class DirectoryStore implements ObjectStore {
    /** A process cannot lock a file twice. */
    private static final Object PROCESS_LOCK = new Object();

    private final Path root;
    private final Path temporaryDirectory;

    public DirectoryStore(Path root) {
        this.root = root.toAbsolutePath();
        temporaryDirectory = this.root.resolve("tmp");
    }

    private interface Installer {
        boolean installFile(Path temporaryFile, Path file) throws IOException;
    }

    @Override
    public @Nullable StoredObject readObject(String key) {
        return readIfPresent(root.resolve(key), () -> {
            byte[] content = Files.readAllBytes(root.resolve(key));
            return new StoredObject(content, computeVersion(content));
        });
    }

    @Override
    public byte @Nullable [] readRange(String key, int position, int length) {
        return readIfPresent(root.resolve(key), () -> {
            try (FileChannel channel = FileChannel.open(root.resolve(key))) {
                return Channels.newInputStream(channel.position(position)).readNBytes(length);
            }
        });
    }

    @Override
    public boolean createObject(String key, byte[] content) {
        return writeFile(key, content, (temporaryFile, file) -> {
            try {
                Files.createLink(file, temporaryFile);
                return true;
            } catch (FileAlreadyExistsException _) {
                return false;
            }
        });
    }

    @Override
    public boolean replaceObject(String key, String expectedVersion, byte[] content) {
        return writeFile(key, content, (temporaryFile, file) -> {
            synchronized (PROCESS_LOCK) {
                try (FileChannel lockFile = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
                        var _ = lockFile.lock()) {
                    StoredObject current = readObject(key);
                    return current != null
                            && current.version().equals(expectedVersion)
                            && moveFile(temporaryFile, file);
                }
            }
        });
    }

    @Override
    public void putObject(String key, byte[] content) {
        writeFile(key, content, DirectoryStore::moveFile);
    }

    @Override
    public void deleteObject(String key) {
        Path file = root.resolve(key);
        runUnchecked("delete", file, () -> {
            if (Files.deleteIfExists(file)) {
                syncFile(getParent(file));
            }
        });
    }

    @Override
    public void deletePrefix(String prefix) {
        Path directory = root.resolve(prefix);
        if (Files.exists(directory)) {
            FileOperations.deleteRecursively(directory);
            runUnchecked("sync", directory, () -> syncFile(getParent(directory)));
        }
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey) {
        List<String> keys = new ArrayList<>();
        for (String name : listNames(prefix)) {
            if (name.endsWith("/")) {
                keys.addAll(listKeys(name, afterKey));
            } else if (name.compareTo(afterKey) > 0) {
                keys.add(name);
            }
        }
        return keys;
    }

    @Override
    public List<String> listPrefixes(String prefix) {
        return listNames(prefix).stream().filter(name -> name.endsWith("/")).toList();
    }

    @Override
    public void deleteUnfinishedWrites(Instant time) {
        for (String key : listKeys("tmp/")) {
            Path file = root.resolve(key);
            Instant writeTime =
                    readIfPresent(file, () -> Files.getLastModifiedTime(file).toInstant());
            if (writeTime != null && writeTime.isBefore(time)) {
                deleteObject(key);
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private List<String> listNames(String prefix) {
        Path directory = root.resolve(prefix);
        List<String> names = readIfPresent(directory, () -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(path -> prefix + path.getFileName() + (Files.isDirectory(path) ? "/" : ""))
                        .sorted()
                        .toList();
            }
        });
        return names == null ? List.of() : names;
    }

    private boolean writeFile(String key, byte[] content, Installer installer) {
        Path file = root.resolve(key);
        return callUnchecked("write", file, () -> {
            createDirectory(temporaryDirectory);
            createDirectory(getParent(file));
            Path temporaryFile = temporaryDirectory.resolve(UUID.randomUUID().toString());
            try {
                Files.write(temporaryFile, content, CREATE_NEW, WRITE);
                syncFile(temporaryFile);
                boolean installed = installer.installFile(temporaryFile, file);
                // Also if the file existed, because its writer may have crashed before this sync.
                syncFile(getParent(file));
                return installed;
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        });
    }

    private static boolean moveFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        return true;
    }

    private static void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectory(getParent(directory));
            Files.createDirectories(directory);
            syncFile(getParent(directory));
        }
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    /** Two polynomials give 64 bits, at the speed of memory. */
    private static String computeVersion(byte[] content) {
        return Arrays.toString(Stream.of(new CRC32(), new CRC32C())
                .mapToLong(checksum -> {
                    checksum.update(content);
                    return checksum.getValue();
                })
                .toArray());
    }

    private static <T> @Nullable T readIfPresent(Path path, FileOperations.Query<T> query) {
        try {
            return callUnchecked("read", path, query);
        } catch (UncheckedIOException exception) {
            if (exception.getCause() instanceof NoSuchFileException) {
                return null;
            }
            throw exception;
        }
    }
}

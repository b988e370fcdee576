package io.callswitch.transport.disk;

import static io.callswitch.transport.disk.FileOperations.callUnchecked;
import static io.callswitch.transport.disk.FileOperations.runUnchecked;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.SequentialFile;
import io.callswitch.transport.IoCounters;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} on one directory, which it locks against other processes. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);
    private static final String LOCK_FILE = ".lock";

    /** Names that are not the node's data. {@code lost+found} exists when the directory is a mount point. */
    private static final Set<String> HIDDEN_NAMES = Set.of(LOCK_FILE, "lost+found");

    private final Path root;
    private final FileStore fileStore;
    private final FileChannel lockFile;

    private FileDisk(Path root, FileStore fileStore, FileChannel lockFile) {
        this.root = root;
        this.fileStore = fileStore;
        this.lockFile = lockFile;
    }

    /** Creates {@code directory} if it is missing, and locks it until {@link #close} or the end of the process. */
    public static FileDisk open(Path directory) {
        Path root = directory.toAbsolutePath();
        return callUnchecked("open the data directory", root, () -> {
            createDurableDirectories(root);
            return new FileDisk(root, Files.getFileStore(root), lockDirectory(root));
        });
    }

    private static void createDurableDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurableDirectories(parent);
            Files.createDirectories(directory);
            forceDirectory(parent);
        }
    }

    private static FileChannel lockDirectory(Path root) throws IOException {
        var file = FileChannel.open(root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            // A copy by "cp -al" shares the lock file, so each directory then locks the byte at its own inode number.
            FileLock lock = (int) Files.getAttribute(root.resolve(LOCK_FILE), "unix:nlink") == 1
                    ? file.tryLock()
                    : file.tryLock(
                            Math.floorMod((long) Files.getAttribute(root, "unix:ino"), Long.MAX_VALUE),
                            1,
                            /* shared= */ false);
            if (lock == null) {
                throw new OverlappingFileLockException();
            }
            return file;
        } catch (OverlappingFileLockException exception) {
            file.close();
            throw new IOException("another node is using it", exception);
        }
    }

    private static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
            IoCounters.FILE_SYNCS.increment();
        }
    }

    @Override
    public DiskFile openFile(String path) {
        return ChannelFile.open(root.resolve(path));
    }

    @Override
    public SequentialFile openSequentialFile(String path) {
        return openSequentialFile(path, DirectFile::new);
    }

    interface DirectOpener {
        SequentialFile openFile(Path path) throws IOException;
    }

    /** Some file systems refuse {@code O_DIRECT}, or need large blocks for it. Any other failure repeats without it. */
    SequentialFile openSequentialFile(String path, DirectOpener directOpener) {
        try {
            if (fileStore.getBlockSize() <= DirectFile.BLOCK_BYTES) {
                return directOpener.openFile(root.resolve(path));
            }
        } catch (IOException | UnsupportedOperationException exception) {
            LOGGER.debug("Writing {} through the page cache: {}", path, exception.toString());
        }
        return Disk.super.openSequentialFile(path);
    }

    @Override
    public boolean exists(String path) {
        // Files.exists would report an I/O error as a missing file.
        return !Files.notExists(root.resolve(path));
    }

    @Override
    public void createDirectory(String path) {
        Path directory = root.resolve(path);
        runUnchecked("create", directory, () -> Files.createDirectories(directory));
    }

    @Override
    public List<String> listDirectory(String path) {
        Path directory = root.resolve(path);
        return callUnchecked("list", directory, () -> {
            try (Stream<Path> entries = Files.list(directory)) {
                return entries.map(entry -> entry.getFileName().toString())
                        .filter(name -> !HIDDEN_NAMES.contains(name))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void rename(String sourcePath, String targetPath) {
        Path source = root.resolve(sourcePath);
        runUnchecked(
                "rename", source, () -> Files.move(source, root.resolve(targetPath), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String path) {
        Path file = root.resolve(path);
        runUnchecked("delete", file, () -> Files.deleteIfExists(file));
    }

    @Override
    public void syncDirectory(String path) {
        Path directory = root.resolve(path);
        runUnchecked("sync", directory, () -> forceDirectory(directory));
    }

    /** Omits the device number, which can change at a reboot. The creation time covers a reused inode number. */
    @Override
    public String getFileId(String path) {
        Path file = root.resolve(path);
        return callUnchecked(
                "read the attributes of",
                file,
                () -> Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime"));
    }

    @Override
    public long getFreeBytes() {
        return callUnchecked("read the free space of", root, fileStore::getUsableSpace);
    }

    @Override
    public long getTotalBytes() {
        return callUnchecked("read the size of", root, fileStore::getTotalSpace);
    }

    @Override
    public void close() {
        runUnchecked("unlock", root, lockFile::close);
    }
}

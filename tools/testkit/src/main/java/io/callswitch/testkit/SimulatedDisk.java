package io.callswitch.testkit;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.UnreadableDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An in-memory disk that tracks what is durable, with injectable faults. */
public final class SimulatedDisk implements Disk {
    private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
    private static final long NO_POWER_LOSS = -1;
    private static final double[] KEEP_PROBABILITIES = {0, 0.2, 0.5, 0.9, 1};
    private static final double MEAN_PARTIAL_OPERATION_COUNT = 2.5;

    private final RandomGenerator random;
    private final Runnable stallListener;
    private DirectoryTree tree = new DirectoryTree();
    private long totalBytes = DEFAULT_CAPACITY_BYTES;
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long operationsUntilPowerLoss = NO_POWER_LOSS;
    private long operationCount;
    private int copyCount;
    private boolean stalled;
    private boolean syncFailing;
    private @Nullable FileContent unreadableContent;
    private long unreadablePosition;

    SimulatedDisk(RandomGenerator random, Runnable stallListener) {
        this.random = random;
        this.stallListener = stallListener;
    }

    @Override
    public DiskFile openFile(String path) {
        if (!tree.exists(path)) {
            countOperation();
            tree.createIfMissing(path, new FileContent());
        }
        return new OpenFile(path, tree.getFile(path));
    }

    @Override
    public boolean exists(String path) {
        return tree.exists(path);
    }

    @Override
    public void createDirectory(String path) {
        countOperation();
        tree.createIfMissing(path, null);
    }

    @Override
    public List<String> listDirectory(String path) {
        return tree.listDirectory(path);
    }

    @Override
    public void rename(String sourcePath, String targetPath) {
        countOperation();
        tree.rename(sourcePath, targetPath);
    }

    @Override
    public void delete(String path) {
        countOperation();
        tree.delete(path);
    }

    @Override
    public void syncDirectory(String path) {
        beginSync(path);
        tree.syncDirectory(path);
    }

    @Override
    public String getFileId(String path) {
        return "copy " + copyCount;
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public long getTotalBytes() {
        return totalBytes;
    }

    /** Makes the disk small, whereas {@link #setCapacityBytes} lets other programs use the rest of it. */
    public void setTotalBytes(long totalBytes) {
        this.totalBytes = totalBytes;
        capacityBytes = totalBytes;
    }

    public long getUsedBytes() {
        return tree.listFiles().values().stream()
                .mapToLong(FileContent::getSize)
                .sum();
    }

    /** Returns the sorted paths of all files. */
    public List<String> listFiles() {
        return List.copyOf(tree.listFiles().keySet());
    }

    /** Makes every write fail that would raise the total file size above {@code capacityBytes}. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Sets the capacity to the bytes in use, or back to the default. */
    public void setFull(boolean full) {
        capacityBytes = full ? getUsedBytes() : totalBytes;
    }

    public boolean isStalled() {
        return stalled;
    }

    /** While the disk is stalled, no worker task of its machine completes. */
    public void setStalled(boolean stalled) {
        this.stalled = stalled;
        stallListener.run();
    }

    public void setSyncFailing(boolean syncFailing) {
        this.syncFailing = syncFailing;
    }

    /** Returns the number of creations, writes, truncations, renames, deletions and syncs so far. */
    public long getOperationCount() {
        return operationCount;
    }

    /** Lets {@code count} more operations succeed. The machine then loses power instead of performing the next. */
    public void losePowerAfterOperations(long count) {
        operationsUntilPowerLoss = count;
    }

    public void cancelPowerLoss() {
        operationsUntilPowerLoss = NO_POWER_LOSS;
    }

    /** Returns the position after a file's last non-zero byte, which excludes its preallocated space. */
    public long findDataEnd(String path) {
        return tree.getFile(path).findDataEnd();
    }

    /** Makes each read that covers this byte fail, until it is overwritten or truncated. A disk has one such byte at most. */
    public void setUnreadable(String path, long position) {
        unreadableContent = tree.getFile(path);
        unreadablePosition = position;
    }

    public void flipBit(String path, long position, int bitIndex) {
        tree.getFile(path).flipBit(position, bitIndex);
    }

    /** Flips a bit in the data of a random file whose path starts with {@code pathPrefix}, and returns its path. */
    public Optional<String> flipRandomBit(String pathPrefix) {
        List<String> paths = listFiles().stream()
                .filter(path -> path.startsWith(pathPrefix) && findDataEnd(path) > 0)
                .toList();
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        String path = paths.get(random.nextInt(paths.size()));
        flipBit(path, random.nextLong(findDataEnd(path)), random.nextInt(Byte.SIZE));
        return Optional.of(path);
    }

    /** Replaces the content with an empty directory. The machine must have no process. */
    public void wipe() {
        tree = new DirectoryTree();
    }

    /** Copies the current content, unsynced changes included. */
    public Backup createBackup() {
        return new Backup(tree.createSyncedCopy());
    }

    /** Replaces the content with a backup, which stays usable. The machine must have no process. */
    public void restoreBackup(Backup backup) {
        tree = backup.tree.createSyncedCopy();
    }

    /** Like {@link #restoreBackup}, but copies the files instead of the disk's blocks, so they get other ids. */
    public void restoreFiles(Backup backup) {
        restoreBackup(backup);
        copyCount++;
    }

    void losePower() {
        cancelPowerLoss();
        tree.losePower(random, drawKeepProbability(), drawKeepProbability());
    }

    /** Runs {@code task} of a stopping process up to a random disk operation. */
    void runPartially(Supplier<?> task) {
        long savedCount = operationsUntilPowerLoss;
        operationsUntilPowerLoss = (long) (random.nextExponential() * MEAN_PARTIAL_OPERATION_COUNT);
        try {
            var _ = task.get();
        } catch (PowerLossError | RuntimeException _) {
            // The process has already stopped, so a failure of this task has no further effect.
        } finally {
            operationsUntilPowerLoss = savedCount;
        }
    }

    private double drawKeepProbability() {
        return KEEP_PROBABILITIES[random.nextInt(KEEP_PROBABILITIES.length)];
    }

    private void countOperation() {
        if (operationsUntilPowerLoss == 0) {
            throw new PowerLossError();
        }
        if (operationsUntilPowerLoss > 0) {
            operationsUntilPowerLoss--;
        }
        operationCount++;
    }

    private void beginSync(String path) {
        countOperation();
        if (syncFailing) {
            throw new UncheckedIOException(new IOException("sync of '" + path + "' failed: Input/output error"));
        }
    }

    /** The content of a disk at one time. */
    public static final class Backup {
        private final DirectoryTree tree;

        private Backup(DirectoryTree tree) {
            this.tree = tree;
        }
    }

    private final class OpenFile implements DiskFile {
        private final String path;
        private final FileContent content;
        private boolean closed;

        OpenFile(String path, FileContent content) {
            this.path = path;
            this.content = content;
        }

        @Override
        public long getSize() {
            return getContent().getSize();
        }

        @Override
        public int read(long position, ByteBuffer target) {
            if (coversUnreadableByte(position, target.remaining())) {
                throw new UnreadableDataException(
                        "read of '" + path + "' failed", new IOException("Input/output error"));
            }
            return getContent().read(position, target);
        }

        @Override
        public void write(long position, ByteBuffer source) {
            countOperation();
            long addedBytes = position + source.remaining() - getSize();
            if (addedBytes > 0 && capacityBytes != DEFAULT_CAPACITY_BYTES && addedBytes > getFreeBytes()) {
                throw new UncheckedIOException(
                        new IOException("write to '" + path + "' failed: No space left on device"));
            }
            if (coversUnreadableByte(position, source.remaining())) {
                unreadableContent = null;
            }
            getContent().write(position, source);
        }

        @Override
        public void truncate(long size) {
            countOperation();
            if (coversUnreadableByte(size, Long.MAX_VALUE)) {
                unreadableContent = null;
            }
            getContent().truncate(size);
        }

        @Override
        public void sync() {
            if (syncFailing) {
                getContent().failSync();
            }
            beginSync(path);
            getContent().sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private boolean coversUnreadableByte(long position, long byteCount) {
            return content.equals(unreadableContent)
                    && position <= unreadablePosition
                    && unreadablePosition - position < byteCount;
        }

        private FileContent getContent() {
            if (closed) {
                throw new IllegalStateException("file '" + path + "' is closed");
            }
            return content;
        }
    }
}

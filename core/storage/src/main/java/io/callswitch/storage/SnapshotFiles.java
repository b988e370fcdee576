package io.callswitch.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Worker;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.proto.SnapshotMetadata;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * The files that hold snapshot content. A file counts only once the write-ahead log names it, with its size and checksum.
 * One worker runs all operations in order, so a read finds a file whose deletion was requested later.
 */
final class SnapshotFiles {
    private final Disk disk;
    private final Worker worker;
    private long writeCount;

    SnapshotFiles(Disk disk, Worker worker) {
        this.disk = disk;
        this.worker = worker;
    }

    /** Blocks, and throws a {@link CorruptionException} unless the file matches {@code snapshot}. */
    static void verifySnapshot(Disk disk, SnapshotMetadata snapshot) {
        var _ = readContent(disk, snapshot);
    }

    long getWriteCount() {
        return writeCount;
    }

    /** Writes a durable file. No earlier process may have used {@code namePrefix}. */
    void writeSnapshot(
            String namePrefix,
            SnapshotHeader header,
            Supplier<ByteString> content,
            Consumer<SnapshotMetadata> callback) {
        writeCount++;
        String fileName = namePrefix + writeCount;
        worker.submit(() -> writeContent(fileName, header, content.get()), callback);
    }

    void readSnapshot(SnapshotMetadata snapshot, Consumer<ByteString> callback) {
        worker.submit(() -> readContent(disk, snapshot), callback);
    }

    void deleteSnapshot(SnapshotMetadata snapshot) {
        if (!snapshot.getFileName().isEmpty()) {
            worker.execute(() -> disk.delete(getPath(snapshot.getFileName())), () -> {});
        }
    }

    void deleteAllExcept(Set<String> fileNames) {
        Runnable task = () -> disk.listDirectory(DataDirectory.SNAPSHOTS).stream()
                .filter(name -> !fileNames.contains(name))
                .forEach(name -> disk.delete(getPath(name)));
        worker.execute(task, () -> {});
    }

    private SnapshotMetadata writeContent(String fileName, SnapshotHeader header, ByteString content) {
        SnapshotMetadata.Builder snapshot = SnapshotMetadata.newBuilder()
                .setIndex(header.index())
                .setTerm(header.term())
                .setConfiguration(header.configuration());
        if (!content.isEmpty()) {
            DiskIo.writeFile(disk, getPath(fileName), content.asReadOnlyByteBufferList());
            disk.syncDirectory(DataDirectory.SNAPSHOTS);
            snapshot.setFileName(fileName).setContentBytes(content.size()).setContentChecksum(computeChecksum(content));
        }
        return snapshot.build();
    }

    private static ByteString readContent(Disk disk, SnapshotMetadata snapshot) {
        if (snapshot.getFileName().isEmpty()) {
            return ByteString.EMPTY;
        }
        String path = getPath(snapshot.getFileName());
        try (DiskFile file = DataDirectory.openExistingFile(disk, path)) {
            if (file.getSize() != snapshot.getContentBytes()) {
                throw new CorruptionException(
                        path + " has " + file.getSize() + " bytes, expected " + snapshot.getContentBytes());
            }
            byte[] bytes = new byte[snapshot.getContentBytes()];
            DiskIo.readFully(file, 0, ByteBuffer.wrap(bytes));
            ByteString content = UnsafeByteOperations.unsafeWrap(bytes);
            if (computeChecksum(content) != snapshot.getContentChecksum()) {
                throw new CorruptionException(path + " fails its checksum");
            }
            return content;
        }
    }

    private static int computeChecksum(ByteString content) {
        var checksum = new CRC32C();
        content.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    private static String getPath(String fileName) {
        return DataDirectory.SNAPSHOTS + "/" + fileName;
    }
}

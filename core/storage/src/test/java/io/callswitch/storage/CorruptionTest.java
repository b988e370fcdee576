package io.callswitch.storage;

import static io.callswitch.storage.StorageFixture.SETTINGS;
import static io.callswitch.storage.StorageFixture.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.storage.Storage.Position;
import io.callswitch.storage.proto.LogEntry;
import io.callswitch.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CorruptionTest {
    private final StorageFixture fixture = new StorageFixture(1);
    private final SimulatedDisk disk = fixture.disk;
    private final RandomGenerator random = fixture.simulation.getRandom();
    private long storageId;
    private List<LogEntry> entries;
    /** The identity, the snapshot and the segments in use. The last one ends with a seal. */
    private List<String> dataPaths;

    private SimulatedDisk.Backup backup;

    @BeforeEach
    void writeLog() {
        GroupStore group = fixture.restart().openGroup(0);
        storageId = fixture.storage.getStorageId();
        fixture.saveSnapshot(group, 5, 1, "snapshot content");
        group.setHardState(ByteString.copyFromUtf8("vote"));
        fixture.storage.putValue("witness", ByteString.copyFromUtf8("position"));
        for (int count = 0; count < 35; count++) {
            group.appendEntry(createEntry(1, ("entry " + count).repeat(5)));
            fixture.awaitSync();
        }
        entries = fixture.readLog(group);
        fixture.awaitIdle();
        dataPaths = disk.listFiles().stream()
                .filter(path -> disk.findDataEnd(path) > 0)
                .toList();
        assertThat(dataPaths).hasSize(5);
        backup = disk.createBackup();
    }

    @Test
    void rebuildsAfterBitFlipInAnySyncedByte() {
        for (String path : dataPaths) {
            restoreBackup();
            long end = disk.findDataEnd(path) - (path.equals(dataPaths.getLast()) ? BatchHeader.BYTES : 0);
            for (long position = 0; position < end; position++) {
                restoreBackup();
                disk.flipBit(path, position, random.nextInt(Byte.SIZE));
                assertEmptyWithNewId(fixture.recover());
                assertThat(disk.exists("quarantine/1/" + path)).isTrue();
            }
        }
    }

    @Test
    void rebuildsAfterLossOfAnyFileButTheNewestSegment() {
        for (String path : dataPaths.subList(0, dataPaths.size() - 1)) {
            restoreBackup();
            disk.delete(path);
            assertThat(fixture.tryRecover()).isTrue();
            assertEmptyWithNewId(fixture.storage);
        }
    }

    @Test
    void rollbackShowsAsLowerPosition() {
        Position witnessed = fixture.restart().getSyncedPosition();
        restoreBackup();
        assertThat(fixture.recover().getStorageId()).isEqualTo(storageId);
        assertThat(fixture.storage.getRecoveredPosition())
                .isEqualTo(new Position(witnessed.bootCount() - 1, witnessed.batchNumber() - 1));
    }

    @Test
    void emptyDiskGetsNewStorageId() {
        fixture.machine.crash();
        disk.wipe();
        assertEmptyWithNewId(fixture.recover());
        assertThat(disk.exists("quarantine")).isFalse();
    }

    @Test
    void interruptedQuarantineKeepsEveryFileAndIsAtomic() {
        for (int operationCount = 0; operationCount < 40; operationCount++) {
            restoreBackup();
            fixture.recover().quarantine("old disk", () -> {});
            disk.losePowerAfterOperations(operationCount);
            fixture.awaitIdle();
            if (fixture.recover().getStorageId() == storageId) {
                assertThat(fixture.readLog(fixture.storage.openGroup(0))).isEqualTo(entries);
            } else {
                assertEmptyWithNewId(fixture.storage);
            }
            dataPaths.forEach(path -> assertThat(disk.listFiles()).anyMatch(file -> file.endsWith(path)));
        }
    }

    @Test
    void continuesWithNewIdAfterQuarantine() {
        Storage storage = fixture.recover();
        disk.createDirectory("events");
        fixture.awaitCallback(callback -> storage.quarantine("old disk", callback));
        assertEmptyWithNewId(storage);
        assertThat(disk.listDirectory("quarantine/1"))
                .containsExactly("events", "identity", "reason.txt", "snapshots", "wal");
        fixture.awaitCallback(storage::activate);
        storage.openGroup(0).appendEntry(createEntry(2, "new"));
        fixture.awaitSync();
        assertThat(fixture.readLog(fixture.recover().openGroup(0))).containsExactly(createEntry(2, "new"));
    }

    @Test
    void readOfDamagedSnapshotStopsNode() {
        disk.flipBit(dataPaths.get(1), 3, 0);
        fixture.storage.openGroup(0).readSnapshot(_ -> {});
        assertThatThrownBy(fixture::awaitIdle).hasCauseInstanceOf(CorruptionException.class);
        assertEmptyWithNewId(fixture.recover());
    }

    @Test
    void readOfDamagedEntryStopsNode() {
        GroupStore group = fixture.recover().openGroup(0);
        disk.flipBit(dataPaths.getLast(), BatchHeader.BYTES + EntryRecord.HEADER_BYTES + 10, 0);
        assertThatThrownBy(() -> fixture.readLog(group)).hasCauseInstanceOf(CorruptionException.class);
        assertEmptyWithNewId(fixture.recover());
    }

    @Test
    void offlineEditRefusesCorruptDirectory() {
        restoreBackup();
        disk.flipBit(dataPaths.get(1), 3, 0);
        assertThatThrownBy(() -> WalStorage.editOffline(disk, random, SETTINGS, _ -> {}))
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining(dataPaths.get(1));
        assertThat(disk.listFiles()).containsAll(dataPaths);
    }

    @Test
    void refusesNewerFormatWithoutQuarantine() {
        new DirectoryIdentity(99, storageId).replaceFile(disk);
        assertThatThrownBy(fixture::recover).hasMessageContaining("layout version 99");
        assertThat(disk.listFiles()).containsAll(dataPaths);
    }

    @Test
    void randomDamageNeverYieldsWrongEntriesOrUndetectableLoss() {
        long lastDataBatchNumber = fixture.storage.getSyncedPosition().batchNumber() - 1;
        for (int run = 0; run < 3_000; run++) {
            restoreBackup();
            damageRandomFile();
            Storage storage = fixture.recover();
            List<LogEntry> recovered = fixture.readLog(storage.openGroup(0));
            assertThat(recovered).isEqualTo(entries.subList(0, recovered.size()));
            if (storage.getStorageId() == storageId && recovered.size() < entries.size()) {
                assertThat(storage.getRecoveredPosition().batchNumber()).isLessThan(lastDataBatchNumber);
            }
        }
    }

    @Test
    void malformedBodyWithValidChecksumsNeverStopsRecovery() {
        String path = dataPaths.getLast();
        long location = Locations.createLocation(Long.parseLong(path.substring("wal/".length()), 16), 0);
        int quarantineCount = 0;
        for (int run = 0; run < 3_000; run++) {
            restoreBackup();
            ByteBuffer bytes = DiskIo.readFully(disk.openFile(path), 0, ByteBuffer.allocate(1024));
            BatchHeader header = BatchHeader.decode(bytes, location, storageId);
            int bodyBytes = header.entryBytes() + header.metadataBytes();
            int entryBytes = random.nextInt(4) == 0 ? random.nextInt(bodyBytes) : header.entryBytes();
            bytes.put(BatchHeader.BYTES + random.nextInt(bodyBytes), (byte) random.nextInt());
            int checksum = DiskIo.computeChecksum(bytes, BatchHeader.BYTES, bodyBytes);
            new BatchHeader(
                            header.batchNumber(),
                            header.syncedBatchNumber(),
                            entryBytes,
                            bodyBytes - entryBytes,
                            checksum)
                    .encode(bytes, location, storageId);
            DiskIo.writeFile(disk, path, List.of(bytes));
            quarantineCount += fixture.restart().getStorageId() == storageId ? 0 : 1;
        }
        assertThat(quarantineCount).isPositive();
        assertThat(fixture.simulation.getFailures()).isEmpty();
    }

    @Test
    void rebuildsAfterUnreadableSectorInAnyFile() {
        for (String path : dataPaths) {
            restoreBackup();
            disk.setUnreadable(path, disk.findDataEnd(path) - 1);

            assertEmptyWithNewId(fixture.recover());
            assertThat(disk.exists("quarantine/1/" + path)).isTrue();
        }
    }

    @Test
    void refusesDirectoryWithForeignFilesAndNoIdentity() {
        fixture.machine.crash();
        disk.wipe();
        disk.createDirectory("history");
        disk.openFile("history/2026.csv").close();
        disk.openFile("report.txt").close();
        disk.syncDirectory("");

        assertThatThrownBy(fixture::recover).hasStackTraceContaining("report.txt");
        assertThat(disk.listDirectory("")).containsExactly("history", "report.txt");
    }

    @Test
    void formatsDirectoryThatHoldsOnlyHiddenFiles() {
        fixture.machine.crash();
        disk.wipe();
        disk.openFile(".keep").close();
        disk.syncDirectory("");

        assertEmptyWithNewId(fixture.recover());
        assertThat(disk.listDirectory("")).contains(".keep").doesNotContain("quarantine");
    }

    @Test
    void quarantinesOnlyTheFilesOfTheNode() {
        FileBinding.renewBinding(disk);
        disk.createDirectory("history");
        disk.openFile("node.yaml").close();
        disk.syncDirectory("");
        disk.flipBit("identity", 3, 0);

        assertEmptyWithNewId(fixture.recover());
        assertThat(disk.listDirectory("")).containsExactly("identity", "node.yaml", "quarantine", "snapshots", "wal");
    }

    /** Truncates a file, or overwrites a range with zeros, noise or another range of the log. */
    private void damageRandomFile() {
        String path = dataPaths.get(random.nextInt(dataPaths.size()));
        long position = random.nextLong(disk.findDataEnd(path));
        byte[] bytes = new byte[random.nextInt(1, 600)];
        try (var file = disk.openFile(path)) {
            int kind = random.nextInt(4);
            if (kind == 1) {
                random.nextBytes(bytes);
            } else if (kind == 2) {
                file.read(random.nextLong(disk.findDataEnd(path)), ByteBuffer.wrap(bytes));
            }
            if (kind == 3) {
                file.truncate(position);
            } else {
                file.write(position, ByteBuffer.wrap(bytes));
            }
            file.sync();
        }
    }

    private void restoreBackup() {
        fixture.machine.crash();
        disk.restoreBackup(backup);
    }

    private void assertEmptyWithNewId(Storage storage) {
        assertThat(storage.getStorageId()).isNotZero().isNotEqualTo(storageId);
        assertThat(storage.getGroupIds()).isEmpty();
        assertThat(storage.getValues()).isEmpty();
    }
}

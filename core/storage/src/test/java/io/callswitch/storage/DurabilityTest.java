package io.callswitch.storage;

import static io.callswitch.storage.StorageFixture.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.DiskFile;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.Storage.Position;
import io.callswitch.storage.proto.LogEntry;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurabilityTest {
    private final StorageFixture fixture = new StorageFixture(1);

    @Test
    void keepsEveryChangeWhenPowerFailsInsideItsCallback() {
        for (int index = 1; index <= 100; index++) {
            GroupStore group = fixture.restart().openGroup(0);
            group.appendEntry(createEntry(index, "x".repeat(900)));
            group.setHardState(ByteString.copyFromUtf8("vote " + index));
            fixture.storage.runAfterSync(fixture.machine::losePower);
            fixture.awaitIdle();
            GroupStore recovered = fixture.recover().openGroup(0);
            assertThat(recovered.getLastIndex()).isEqualTo(index);
            assertThat(recovered.getHardState().toStringUtf8()).isEqualTo("vote " + index);
        }
    }

    @Test
    void survivesPowerLossAtEveryOperationOfSnapshotsAndCompactionAndAgainInRecovery() {
        var reference = new CompactingWorkload(Long.MAX_VALUE);
        assertThat(reference.node.getMetric("wal_copied_entries")).isPositive();
        assertThat(reference.node.getMetric("wal_recycled_segments")).isPositive();
        for (long count = 0; count < reference.node.disk.getOperationCount(); count++) {
            var workload = new CompactingWorkload(count);
            workload.node.machine.losePower();
            int recoveryOperationCount = 0;
            do {
                workload.node.disk.losePowerAfterOperations(recoveryOperationCount++);
            } while (!workload.node.tryRecover());
            workload.verifyRecoveredState();
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 4096", "1100, 1024"})
    void fillsSpareSegmentsWithZerosOnlyForSmallBatches(int payloadBytes, long expectedSpareBytes) {
        GroupStore group = fixture.restart().openGroup(0);
        List<LogEntry> entries = Collections.nCopies(80, createEntry(1, "x".repeat(payloadBytes)));
        for (LogEntry entry : entries) {
            group.appendEntry(entry);
            fixture.awaitSync();
        }
        fixture.awaitIdle();

        long spareNumber = DataDirectory.listSegmentNumbers(fixture.disk).getLast();
        try (DiskFile spare = fixture.disk.openFile(DataDirectory.getSegmentPath(spareNumber))) {
            assertThat(spare.getSize()).isEqualTo(expectedSpareBytes);
        }
        assertThat(fixture.readLog(fixture.restart().openGroup(0))).isEqualTo(entries);
    }

    @Test
    void keepsPositionUntilActivated() {
        Position position = fixture.restart().getSyncedPosition();
        for (int boot = 0; boot < 3; boot++) {
            fixture.recover().putValue("witness", ByteString.copyFromUtf8("value"));
            fixture.storage.runAfterSync(() -> {});
            fixture.awaitIdle();
            assertThat(fixture.storage.getSyncedPosition()).isEqualTo(position);
        }
        assertThatThrownBy(() -> fixture.storage.openGroup(0).appendEntry(createEntry(1, "early")))
                .hasMessageContaining("before activate()");
        assertThat(fixture.restart().getSyncedPosition()).isEqualTo(new Position(2, position.batchNumber() + 1));
    }

    @Test
    void failedSyncStopsNodeWithoutConfirmation() {
        var confirmed = new AtomicBoolean();
        fixture.restart().openGroup(0).appendEntry(createEntry(1, "entry"));
        fixture.storage.runAfterSync(() -> confirmed.set(true));
        fixture.disk.setSyncFailing(true);
        assertThatThrownBy(fixture::awaitIdle).hasMessageContaining("Input/output error");
        assertThat(confirmed).isFalse();
        assertThat(fixture.machine.isRunning()).isFalse();
    }

    @Test
    void fullDiskStopsNodeAndKeepsItsData() {
        GroupStore group = fixture.restart().openGroup(0);
        long storageId = fixture.storage.getStorageId();
        fixture.awaitIdle();
        fixture.disk.setFull(true);
        assertThatThrownBy(() -> {
                    for (int count = 0; count < 100; count++) {
                        group.appendEntry(createEntry(1, "x".repeat(100)));
                        fixture.awaitSync();
                    }
                })
                .hasMessageContaining("No space left");
        assertThat(fixture.recover().getStorageId()).isEqualTo(storageId);
        assertThat(fixture.storage.openGroup(0).getLastIndex()).isPositive().isGreaterThan(group.getLastIndex() - 2);
    }

    /** Group 0 is busy and takes snapshots. Group 1 has one entry, which pins the oldest segment. */
    private static final class CompactingWorkload {
        private static final int ENTRY_COUNT = 150;
        private static final int SNAPSHOT_INTERVAL = 15;

        final StorageFixture node = new StorageFixture(1);
        final long storageId = node.restart().getStorageId();
        long confirmedIndex;

        CompactingWorkload(long operationsUntilPowerLoss) {
            node.storage.openGroup(1).appendEntry(createEntry(1, "idle"));
            node.awaitSync();
            node.disk.losePowerAfterOperations(operationsUntilPowerLoss);
            appendNextEntry();
            node.awaitIdle();
        }

        void verifyRecoveredState() {
            assertThat(node.restart().getStorageId()).isEqualTo(storageId);
            assertThat(node.readLog(node.storage.openGroup(1))).containsExactly(createEntry(1, "idle"));
            GroupStore group = node.storage.openGroup(0);
            long snapshotIndex = group.getSnapshotHeader().index();
            ByteString content = node.awaitResult(group::readSnapshot);
            assertThat(content.toStringUtf8())
                    .isEqualTo(createState(snapshotIndex).toStringUtf8());
            assertThat(group.getLastIndex()).isGreaterThanOrEqualTo(confirmedIndex);
            assertThat(node.readLog(group))
                    .isEqualTo(LongStream.rangeClosed(snapshotIndex + 1, group.getLastIndex())
                            .mapToObj(CompactingWorkload::createNumberedEntry)
                            .toList());
        }

        private void appendNextEntry() {
            GroupStore group = node.storage.openGroup(0);
            long index = confirmedIndex + 1;
            group.appendEntry(createNumberedEntry(index));
            if (index % SNAPSHOT_INTERVAL == 0) {
                group.saveSnapshot(new SnapshotHeader(index, 1, ByteString.EMPTY), () -> createState(index), () -> {});
            }
            node.storage.runAfterSync(() -> {
                confirmedIndex = index;
                if (index < ENTRY_COUNT) {
                    appendNextEntry();
                }
            });
        }

        private static LogEntry createNumberedEntry(long index) {
            return createEntry(1, ("entry " + index).repeat(50));
        }

        private static ByteString createState(long index) {
            return ByteString.copyFromUtf8("state".repeat((int) index));
        }
    }
}

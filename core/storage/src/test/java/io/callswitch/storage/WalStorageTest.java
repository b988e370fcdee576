package io.callswitch.storage;

import static io.callswitch.storage.StorageFixture.SETTINGS;
import static io.callswitch.storage.StorageFixture.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class WalStorageTest {
    private static final String PAYLOAD = "x".repeat(200);
    private static final long MAX_DISK_BYTES = 16L * SETTINGS.maxSegmentBytes();

    private final StorageFixture fixture = new StorageFixture(1);

    @Test
    void commitsAllGroupsOfOneCycleWithOneWriteAndOneSync() {
        fixture.restart();
        fixture.awaitIdle();
        long operationCount = fixture.disk.getOperationCount();
        for (int groupId = 0; groupId < 10; groupId++) {
            fixture.storage.openGroup(groupId).appendEntry(createEntry(1, "entry"));
        }
        fixture.awaitSync();
        assertThat(fixture.disk.getOperationCount()).isEqualTo(operationCount + 2);
    }

    @Test
    void valueCausesNoBatchUntilSyncIsRequested() {
        fixture.restart();
        fixture.awaitIdle();
        long operationCount = fixture.disk.getOperationCount();
        fixture.storage.putValue("witness", ByteString.copyFromUtf8("position"));
        fixture.awaitIdle();
        assertThat(fixture.disk.getOperationCount()).isEqualTo(operationCount);
        fixture.awaitSync();
        assertThat(fixture.recover().getValues()).containsOnlyKeys("witness");
    }

    @Test
    void idleGroupDoesNotPinSegments() {
        var notifiedGroupIds = new TreeSet<Integer>();
        fixture.restart().setCompactionListener(notifiedGroupIds::add);
        fixture.storage.openGroup(7).appendEntry(createEntry(1, "idle"));
        GroupStore busyGroup = fixture.storage.openGroup(0);
        for (int index = 1; index <= 10_000; index++) {
            busyGroup.appendEntry(createEntry(1, PAYLOAD));
            fixture.awaitSync();
            if (index % 20 == 0) {
                fixture.saveSnapshot(busyGroup, index, 1, PAYLOAD);
                assertThat(fixture.disk.getUsedBytes()).isLessThan(MAX_DISK_BYTES);
            }
        }
        assertThat(notifiedGroupIds).containsExactly(7);
        assertThat(fixture.readLog(fixture.recover().openGroup(7))).containsExactly(createEntry(1, "idle"));
    }

    @Test
    void repeatedRestartsDoNotAccumulateSegments() {
        fixture.restart().openGroup(0).appendEntry(createEntry(1, "idle"));
        fixture.awaitSync();
        for (int boot = 0; boot < 200; boot++) {
            fixture.restart();
            fixture.awaitIdle();
        }
        assertThat(fixture.disk.getUsedBytes()).isLessThan(MAX_DISK_BYTES);
    }

    @Test
    void stalledDiskKeepsUnsyncedEntriesInMemoryUpToTheirBound() {
        GroupStore group = fixture.restart().openGroup(0);
        fixture.disk.setStalled(true);
        while (!fixture.storage.isBacklogged()) {
            assertThat(group.getLogBytes()).isLessThan(SETTINGS.maxUnsyncedBytes());
            group.appendEntry(createEntry(1, PAYLOAD));
            fixture.simulation.runFor(1_000);
        }
        assertThat(group.getCachedEntry(1)).isNotNull();
        assertThat(fixture.storage.getSyncDelayMicros()).isGreaterThan(100_000);

        fixture.disk.setStalled(false);
        fixture.awaitIdle();
        assertThat(fixture.storage.isBacklogged()).isFalse();
        assertThat(fixture.storage.getSyncDelayMicros()).isZero();
        assertThat(group.getCachedEntry(1)).isNull();
        assertThat(fixture.getMetric("wal_cache_bytes")).isLessThanOrEqualTo((double) SETTINGS.cacheBytes());
        assertThat(fixture.getMetric("wal_copied_entries")).isZero();
        assertThat(fixture.readLog(group)).containsOnly(createEntry(1, PAYLOAD));
    }

    @Test
    void keepsOnlyTheNewestEntriesInMemory() {
        GroupStore group = fixture.restart().openGroup(0);
        List<LogEntry> expected = new ArrayList<>();
        while (group.getLogBytes() < 3 * SETTINGS.cacheBytes()) {
            // Terms and lengths of one and of several bytes.
            LogEntry entry = createEntry(1L << (expected.size() / 16), "x".repeat(expected.size()));
            expected.add(entry);
            group.appendPayload(entry.getTerm(), entry.getPayload());
            fixture.simulation.runFor(5_000);
            EntryRecord cached = Objects.requireNonNull(group.findCachedRecord(expected.size()));
            assertThat(cached.getTerm()).isEqualTo(entry.getTerm());
            assertThat(cached.copyPayload()).isEqualTo(entry.getPayload());
        }

        assertThat(group.findCachedRecord(1)).isNull();
        assertThat(fixture.getMetric("wal_cache_bytes")).isLessThanOrEqualTo((double) SETTINGS.cacheBytes());
        assertThat(fixture.readLog(group)).isEqualTo(expected);
    }

    @Test
    void offlineEditIsDurableOnReturn() {
        var header = new SnapshotHeader(0, 0, ByteString.copyFromUtf8("members"));
        WalStorage.format(fixture.disk, 42);
        WalStorage.editOffline(fixture.disk, fixture.simulation.getRandom(), SETTINGS, storage -> {
            storage.openGroup(-1).saveSnapshot(header, () -> ByteString.EMPTY, () -> {});
            storage.openGroup(3).appendEntry(createEntry(1, "genesis"));
            storage.openGroup(4);
        });
        assertThatThrownBy(() -> WalStorage.format(fixture.disk, 43)).hasMessageContaining("empty data directory");
        assertThat(fixture.recover().getStorageId()).isEqualTo(42);
        assertThat(fixture.storage.getGroupIds()).containsExactly(-1, 3);
        assertThat(fixture.storage.openGroup(-1).getSnapshotHeader()).isEqualTo(header);
    }
}

package io.callswitch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.Storage.Position;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Applies random changes to a storage and to a model, and interrupts them with crashes and power losses. Each recovery
 * must produce a state that the model had at or after the last confirmed sync.
 */
final class CrashScenario {
    private static final int GROUP_COUNT = 4;
    private static final int FIRST_GROUP_ID = -2;
    private static final SnapshotHeader NO_SNAPSHOT = new SnapshotHeader(0, 0, ByteString.EMPTY);

    private final StorageFixture fixture;
    private final RandomGenerator random;
    private final List<Model> history = new ArrayList<>();
    private final int[] clearCounts = new int[GROUP_COUNT];
    private boolean[] savingSnapshot = new boolean[GROUP_COUNT];
    private int confirmedHistoryIndex;
    private boolean active;

    CrashScenario(StorageFixture fixture) {
        this.fixture = fixture;
        random = fixture.simulation.getRandom();
        var emptyGroup = new GroupModel(ByteString.EMPTY, NO_SNAPSHOT, ByteString.EMPTY, List.of());
        history.add(new Model(Collections.nCopies(GROUP_COUNT, emptyGroup), Map.of()));
    }

    void runBoots(int bootCount) {
        long storageId = fixture.recover().getStorageId();
        for (int boot = 0; boot < bootCount; boot++) {
            runUntilStop();
            Position syncedPosition = fixture.storage.getSyncedPosition();
            recoverWithFaults();
            assertThat(fixture.storage.getStorageId()).isEqualTo(storageId);
            Position position = fixture.storage.getRecoveredPosition();
            assertThat(position.batchNumber()).isGreaterThanOrEqualTo(syncedPosition.batchNumber());
            assertThat(position.bootCount()).isGreaterThanOrEqualTo(syncedPosition.bootCount());
            if (random.nextBoolean()) {
                assertThat(fixture.recover().getRecoveredPosition()).isEqualTo(position);
            }
            verifyRecoveredState();
        }
    }

    private void runUntilStop() {
        active = false;
        savingSnapshot = new boolean[GROUP_COUNT];
        fixture.disk.losePowerAfterOperations(random.nextInt(random.nextInt(4) == 0 ? 20 : 1_500));
        fixture.storage.activate(() -> active = true);
        for (int step = random.nextInt(600); step > 0 && fixture.machine.isRunning(); step--) {
            if (active) {
                applyRandomOperation();
            }
            if (!active || random.nextInt(3) == 0) {
                fixture.simulation.runFor(random.nextInt(2_000));
            }
        }
        if (random.nextBoolean()) {
            fixture.machine.crash();
        } else {
            fixture.machine.losePower();
        }
    }

    private void recoverWithFaults() {
        do {
            fixture.disk.losePowerAfterOperations(random.nextInt(12));
        } while (!fixture.tryRecover());
        fixture.disk.cancelPowerLoss();
    }

    private void verifyRecoveredState() {
        List<GroupModel> groups = new ArrayList<>();
        for (int slot = 0; slot < GROUP_COUNT; slot++) {
            GroupStore store = getStore(slot);
            ByteString content = fixture.awaitResult(store::readSnapshot);
            groups.add(
                    new GroupModel(store.getHardState(), store.getSnapshotHeader(), content, fixture.readLog(store)));
        }
        var recovered = new Model(groups, new TreeMap<>(fixture.storage.getValues()));
        assertThat(history.lastIndexOf(recovered)).isGreaterThanOrEqualTo(confirmedHistoryIndex);
        history.clear();
        history.add(recovered);
        confirmedHistoryIndex = 0;
    }

    private void applyRandomOperation() {
        // The last group is nearly idle, so that its entries pin old segments.
        int slot = random.nextInt(40) == 0 ? GROUP_COUNT - 1 : random.nextInt(GROUP_COUNT - 1);
        GroupModel group = getGroup(slot);
        switch (random.nextInt(24)) {
            case 0 -> {
                ByteString hardState = createBytes(12);
                getStore(slot).setHardState(hardState);
                setGroup(slot, new GroupModel(hardState, group.header, group.content, group.entries));
            }
            case 1 -> {
                int keptCount = random.nextInt(group.entries.size() + 1);
                getStore(slot).truncateAfter(group.header.index() + keptCount);
                setGroup(slot, group.withEntries(group.entries.subList(0, keptCount)));
            }
            case 2 -> saveSnapshot(slot);
            case 3 -> putValueOrClear(slot);
            case 4, 5, 6 -> readEntries(slot);
            case 7, 8, 9 -> {
                int historyIndex = history.size() - 1;
                fixture.storage.runAfterSync(() -> {
                    assertThat(historyIndex).isGreaterThanOrEqualTo(confirmedHistoryIndex);
                    confirmedHistoryIndex = historyIndex;
                });
            }
            default -> appendEntry(slot);
        }
    }

    private void appendEntry(int slot) {
        GroupModel group = getGroup(slot);
        LogEntry.Builder entry =
                LogEntry.newBuilder().setTerm(group.getTerm(group.getLastIndex()) + random.nextInt(5) / 4);
        switch (random.nextInt(40)) {
            case 0 -> entry.clearContent();
            case 1 -> entry.setConfiguration(createBytes(50));
            case 2 -> entry.setPayload(createBytes(6_000));
            default -> entry.setPayload(createBytes(600));
        }
        getStore(slot).appendEntry(entry.build());
        List<LogEntry> entries = new ArrayList<>(group.entries);
        entries.add(entry.build());
        setGroup(slot, group.withEntries(entries));
    }

    private void putValueOrClear(int slot) {
        if (random.nextInt(8) == 0) {
            getStore(slot).clear();
            setGroup(slot, new GroupModel(getGroup(slot).hardState, NO_SNAPSHOT, ByteString.EMPTY, List.of()));
            clearCounts[slot]++;
            savingSnapshot[slot] = false;
            return;
        }
        String key = "key" + random.nextInt(3);
        ByteString value = createBytes(4);
        fixture.storage.putValue(key, value);
        var values = new TreeMap<>(history.getLast().values);
        values.compute(key, (_, _) -> value.isEmpty() ? null : value);
        history.add(new Model(history.getLast().groups, values));
    }

    private void saveSnapshot(int slot) {
        if (savingSnapshot[slot]) {
            return;
        }
        savingSnapshot[slot] = true;
        GroupModel before = getGroup(slot);
        long index = before.header.index() + random.nextInt(before.entries.size() + 3);
        long term = before.getTerm(Math.min(index, before.getLastIndex())) + random.nextInt(5) / 4;
        var header = new SnapshotHeader(index, term, createBytes(10));
        ByteString content = createBytes(random.nextBoolean() ? 2 : 2_000);
        int clearCount = clearCounts[slot];
        getStore(slot).saveSnapshot(header, () -> content, () -> {
            if (clearCount == clearCounts[slot]) {
                savingSnapshot[slot] = false;
                GroupModel group = getGroup(slot);
                boolean matches = index <= group.getLastIndex() && group.getTerm(index) == term;
                List<LogEntry> entries = matches ? group.getEntriesFrom(index + 1) : List.of();
                setGroup(slot, new GroupModel(group.hardState, header, content, entries));
            }
        });
    }

    private void readEntries(int slot) {
        GroupStore store = getStore(slot);
        GroupModel before = getGroup(slot);
        assertThat(store.getLastIndex()).isEqualTo(before.getLastIndex());
        long index = before.header.index() + random.nextInt(before.entries.size() + 1);
        assertThat(store.getTerm(index)).isEqualTo(before.getTerm(index));
        if (index == before.header.index()) {
            store.readSnapshot(
                    content -> assertThat(content.equals(before.content)).isTrue());
            return;
        }
        LogEntry expectedEntry = before.getEntriesFrom(index).getFirst();
        if (expectedEntry.hasConfiguration() || store.getCachedEntry(index) != null) {
            assertThat(store.getCachedEntry(index)).isEqualTo(expectedEntry);
        }
        store.readEntries(index, random.nextInt(3_000), entries -> {
            List<LogEntry> expected = getGroup(slot).getEntriesFrom(index);
            assertThat(entries.isEmpty()).isEqualTo(expected.isEmpty());
            assertThat(entries).isEqualTo(expected.subList(0, entries.size()));
        });
    }

    private ByteString createBytes(int bound) {
        byte[] bytes = new byte[random.nextInt(bound)];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private GroupStore getStore(int slot) {
        return fixture.storage.openGroup(FIRST_GROUP_ID + slot);
    }

    private GroupModel getGroup(int slot) {
        return history.getLast().groups.get(slot);
    }

    private void setGroup(int slot, GroupModel group) {
        List<GroupModel> groups = new ArrayList<>(history.getLast().groups);
        groups.set(slot, group);
        history.add(new Model(groups, history.getLast().values));
    }

    private record Model(List<GroupModel> groups, Map<String, ByteString> values) {}

    private record GroupModel(ByteString hardState, SnapshotHeader header, ByteString content, List<LogEntry> entries) {
        long getLastIndex() {
            return header.index() + entries.size();
        }

        long getTerm(long index) {
            return index == header.index()
                    ? header.term()
                    : getEntriesFrom(index).getFirst().getTerm();
        }

        List<LogEntry> getEntriesFrom(long index) {
            boolean present = index > header.index() && index <= getLastIndex();
            return present ? entries.subList((int) (index - header.index() - 1), entries.size()) : List.of();
        }

        GroupModel withEntries(List<LogEntry> newEntries) {
            return new GroupModel(hardState, header, content, newEntries);
        }
    }
}

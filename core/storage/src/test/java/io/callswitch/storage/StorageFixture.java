package io.callswitch.storage;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.proto.LogEntry;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One simulated machine with a storage, and blocking forms of its operations. */
final class StorageFixture {
    static final long TIMEOUT_MICROS = 1_000_000;
    static final StorageSettings SETTINGS = new StorageSettings(1024, 4096, 8192, 1024, 500, 2048, 65_536, 200_000);

    final Simulation simulation;
    final SimulatedMachine machine;
    final SimulatedDisk disk;
    Storage storage;

    StorageFixture(long seed) {
        simulation = new Simulation(seed);
        machine = simulation.addMachine("node");
        disk = machine.getDisk();
    }

    static LogEntry createEntry(long term, String payload) {
        return LogEntry.newBuilder()
                .setTerm(term)
                .setPayload(ByteString.copyFromUtf8(payload))
                .build();
    }

    /** Starts a process, and returns false if it stopped during recovery. */
    boolean tryRecover() {
        storage = machine.tryStart(environment -> WalStorage.open(environment, SETTINGS))
                .orElse(null);
        return storage != null;
    }

    /** Cuts the power and recovers, without activating. */
    Storage recover() {
        machine.losePower();
        storage = machine.start(environment -> WalStorage.open(environment, SETTINGS));
        return storage;
    }

    Storage restart() {
        awaitCallback(recover()::activate);
        return storage;
    }

    void awaitSync() {
        awaitCallback(storage::runAfterSync);
    }

    void awaitIdle() {
        simulation.runFor(TIMEOUT_MICROS);
    }

    void saveSnapshot(GroupStore group, long index, long term, String content) {
        var header = new SnapshotHeader(index, term, ByteString.EMPTY);
        awaitCallback(callback -> group.saveSnapshot(header, () -> ByteString.copyFromUtf8(content), callback));
    }

    List<LogEntry> readLog(GroupStore group) {
        List<LogEntry> entries = new ArrayList<>();
        while (group.getSnapshotHeader().index() + entries.size() < group.getLastIndex()) {
            long index = group.getSnapshotHeader().index() + entries.size() + 1;
            List<LogEntry> page = awaitResult(callback -> group.readEntries(index, 2_000, callback));
            entries.addAll(page);
        }
        return entries;
    }

    double getMetric(String name) {
        return machine.getProcess().getMetrics().getValue(name);
    }

    void awaitCallback(Consumer<Runnable> operation) {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        simulation.runUntil(() -> !results.isEmpty(), TIMEOUT_MICROS);
        return results.getFirst();
    }
}

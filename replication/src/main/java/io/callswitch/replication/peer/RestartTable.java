package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupRestart;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StoredRestarts;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collection;
import java.util.List;

/**
 * The latest restart of each recovered group. Every node saves it and includes it in its announcement, so an old voter
 * learns of a restart from the first heartbeat that it receives, before it can count that peer toward a majority.
 */
public final class RestartTable {
    private static final String STORAGE_KEY = "replication/restarts";

    private final Storage storage;
    private final Runnable changeListener;
    private final Int2ObjectMap<GroupRestart> restarts = new Int2ObjectLinkedOpenHashMap<>();
    private Reservation reservation = Reservation.getDefaultInstance();
    private boolean saving;

    RestartTable(Storage storage, Runnable changeListener) {
        this.storage = storage;
        this.changeListener = changeListener;
        restarts.defaultReturnValue(GroupRestart.getDefaultInstance());
    }

    /** Returns a restart with generation 0 for a group that was never recovered. */
    public GroupRestart getRestart(int groupId) {
        return restarts.isEmpty() ? GroupRestart.getDefaultInstance() : restarts.get(groupId);
    }

    /** Returns the highest generation that is reserved or in use. */
    public Reservation getReservation() {
        return reservation;
    }

    public void reserveGeneration(Reservation candidate) {
        if (candidate.getGeneration() > reservation.getGeneration()) {
            reservation = candidate;
            saveTable();
        }
    }

    public void addRestarts(List<GroupRestart> candidates) {
        boolean changed = false;
        for (GroupRestart candidate : candidates) {
            if (candidate.getGeneration() > getRestart(candidate.getGroupId()).getGeneration()) {
                restarts.put(candidate.getGroupId(), candidate);
                reserveGeneration(Reservation.newBuilder()
                        .setGeneration(candidate.getGeneration())
                        .build());
                changed = true;
            }
        }
        if (changed) {
            saveTable();
            changeListener.run();
        }
    }

    public Collection<GroupRestart> getRestarts() {
        return restarts.values();
    }

    public void loadTable() {
        var stored = Messages.parseMessage(
                StoredRestarts.parser(), storage.getValues().getOrDefault(STORAGE_KEY, ByteString.EMPTY));
        reserveGeneration(stored.getReservation());
        addRestarts(stored.getRestartsList());
    }

    /** Saves the table, and each later change. The storage must be active. */
    void startSaving() {
        saving = true;
        saveTable();
    }

    private void saveTable() {
        if (saving && reservation.getGeneration() > 0) {
            var stored = StoredRestarts.newBuilder().setReservation(reservation).addAllRestarts(getRestarts());
            storage.putValue(STORAGE_KEY, stored.build().toByteString());
            storage.runAfterSync(() -> {});
        }
    }
}

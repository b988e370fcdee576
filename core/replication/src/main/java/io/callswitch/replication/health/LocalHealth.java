package io.callswitch.replication.health;

import io.callswitch.replication.raft.NodeHealth;
import io.callswitch.storage.Storage;

/** Judges the local node by the duration of its running sync, and by what its controller has decided. */
public final class LocalHealth implements NodeHealth {

    private final Storage storage;
    private final long diskStallMicros;

    private boolean avoidLeadership;

    public LocalHealth(Storage storage, long diskStallMicros) {

        this.storage = storage;
        this.diskStallMicros = diskStallMicros;
    }

    public void setAvoidLeadership(boolean avoidLeadership) {
        this.avoidLeadership = avoidLeadership;
    }

    @Override
    public boolean isDiskStalled() {
        return storage.getSyncDelayMicros() > diskStallMicros;
    }

    @Override
    public boolean avoidsLeadership() {
        return avoidLeadership;
    }
}

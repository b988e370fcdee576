package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a follower has not applied yet. Nothing reads a follower's state between snapshots, and one
 * entry alone costs mostly cache misses, which a batch shares. They are copied without their events, so that they
 * retain no object and are read from consecutive memory.
 */
final class DeferredEntries {
    private static final int MAX_BYTES = 16 << 10;
    private static final int MAX_RETAINED_BYTES = 2 * MAX_BYTES;

    private final Scheduler scheduler;
    private final long timeoutMicros;
    private final Runnable applyTask;
    private WireWriter entries = new WireWriter(0);
    private Scheduler.@Nullable Timer timer;

    /** {@code applyTask} calls {@link #applyEntries}. It runs once the batch is full or {@code timeoutMicros} old. */
    DeferredEntries(Scheduler scheduler, long timeoutMicros, Runnable applyTask) {
        this.scheduler = scheduler;
        this.timeoutMicros = timeoutMicros;
        this.applyTask = applyTask;
    }

    void addEntry(long index, ByteString payload) {
        entries.appendVarint(index);
        WireEntry.appendWithoutEvents(entries, payload);
        if (entries.getSizeBytes() >= MAX_BYTES) {
            applyTask.run();
        } else if (timer == null) {
            timer = scheduler.schedule(timeoutMicros, applyTask);
        }
    }

    void applyEntries(ShardState state) {
        WireReader input = entries.createReader();
        while (input.getRemainingBytes() > 0) {
            state.applyEntry(input.readRawVarint(), WireEntry.readWithoutEvents(input));
        }
        discardEntries();
    }

    void discardEntries() {
        if (entries.getSizeBytes() > MAX_RETAINED_BYTES) {
            entries = new WireWriter(0);
        }
        entries.clear();
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}

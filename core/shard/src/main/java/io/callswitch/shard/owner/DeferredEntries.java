package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.owner.task.Stage;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import java.util.function.Supplier;

/**
 * The committed entries that a follower has not applied yet. Nothing reads a follower's state between snapshots, and one
 * entry alone costs mostly cache misses, which a batch shares. They are copied without their events, so that they
 * retain no object and are read from consecutive memory.
 */
final class DeferredEntries {
    private static final int BATCH_BYTES = 16 << 10;
    private static final int MAX_RETAINED_BYTES = 2 * BATCH_BYTES;

    /** A replica that catches up applies a batch of this size at once, so that the log's limit on a cycle holds. */
    private static final int MAX_BYTES = 4 * BATCH_BYTES;

    private final Scheduler scheduler;
    private final long timeoutMicros;
    private final Supplier<ShardState> state;
    private final Stage.Job job;
    private WireWriter entries = new WireWriter(0);
    private long deadlineMicros = Long.MAX_VALUE;

    DeferredEntries(SwitchContext node, Supplier<ShardState> state) {
        this.scheduler = node.scheduler();
        this.timeoutMicros = node.settings().applyDelayMicros();
        this.state = state;
        this.job = node.stages().followerApply.createJob(this::applyEntries);
    }

    void addEntry(long index, ByteString payload) {
        int previousBytes = entries.getSizeBytes();
        entries.appendVarint(index);
        WireEntry.appendWithoutEvents(entries, payload);
        if (entries.getSizeBytes() >= MAX_BYTES) {
            applyEntries();
        } else if (previousBytes < BATCH_BYTES && entries.getSizeBytes() >= BATCH_BYTES) {
            job.requestRun();
        } else if (previousBytes == 0) {
            deadlineMicros = scheduler.getMonotonicMicros() + timeoutMicros;
        }
    }

    void checkTimeout(long nowMicros) {
        if (nowMicros >= deadlineMicros) {
            job.requestRun();
        }
    }

    void applyEntries() {
        WireReader input = entries.createReader();
        while (input.getRemainingBytes() > 0) {
            state.get().applyEntry(input.readRawVarint(), WireEntry.readWithoutEvents(input));
        }
        discardEntries();
    }

    void discardEntries() {
        if (entries.getSizeBytes() > MAX_RETAINED_BYTES) {
            entries = new WireWriter(0);
        }
        entries.clear();
        deadlineMicros = Long.MAX_VALUE;
    }
}

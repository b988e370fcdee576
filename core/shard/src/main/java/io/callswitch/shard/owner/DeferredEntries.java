package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a follower has not applied yet. Nothing reads a follower's state between snapshots, and one
 * entry alone costs mostly cache misses, which a batch shares.
 */
final class DeferredEntries {
    private static final int MAX_ENTRY_COUNT = 128;
    private static final int MAX_BYTES = 128 << 10;

    private final Scheduler scheduler;
    private final long timeoutMicros;
    private final Runnable applyTask;
    private final LongArrayList indexes = new LongArrayList();
    private final List<ByteString> payloads = new ArrayList<>();

    private int sizeBytes;
    private Scheduler.@Nullable Timer timer;

    /** {@code applyTask} calls {@link #applyEntries}. It runs once the batch is full or {@code timeoutMicros} old. */
    DeferredEntries(Scheduler scheduler, long timeoutMicros, Runnable applyTask) {
        this.scheduler = scheduler;
        this.timeoutMicros = timeoutMicros;
        this.applyTask = applyTask;
    }

    void addEntry(long index, ByteString payload) {
        indexes.add(index);
        payloads.add(payload);
        sizeBytes += payload.size();
        if (payloads.size() >= MAX_ENTRY_COUNT || sizeBytes >= MAX_BYTES) {
            applyTask.run();
        } else if (timer == null) {
            timer = scheduler.schedule(timeoutMicros, applyTask);
        }
    }

    void applyEntries(ShardState state) {
        for (int position = 0; position < payloads.size(); position++) {
            state.applyEntry(indexes.getLong(position), WireEntry.wrapPayload(payloads.get(position)));
        }
        discardEntries();
    }

    void discardEntries() {
        indexes.clear();
        payloads.clear();
        sizeBytes = 0;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}

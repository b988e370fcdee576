package io.callswitch.shard.routing;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Collects the items for each peer into messages of bounded size, and sends them at the end of the cycle. */
public final class Outbox<B> {
    private static final int FULL_MESSAGE_BYTES = 256 << 10;

    private final Supplier<B> builderFactory;
    private final BiConsumer<String, B> sender;
    private final CycleEndTask flushTask;
    private final Map<String, Batch<B>> newestBatches = new HashMap<>();
    private List<Batch<B>> batches = new ArrayList<>();

    public Outbox(Scheduler scheduler, Supplier<B> builderFactory, BiConsumer<String, B> sender) {
        this.builderFactory = builderFactory;
        this.sender = sender;
        this.flushTask = new CycleEndTask(scheduler, this::flushMessages);
    }

    /** Returns the message to {@code peerId} to which the caller adds an item of about {@code itemBytes}. */
    public B obtainBuilder(String peerId, int itemBytes) {
        Batch<B> batch = !batches.isEmpty() && batches.getLast().peerId.equals(peerId)
                ? batches.getLast()
                : newestBatches.get(peerId);
        if (batch == null || batch.sizeBytes >= FULL_MESSAGE_BYTES) {
            batch = new Batch<>(peerId, builderFactory.get());
            newestBatches.put(peerId, batch);
            batches.add(batch);
            flushTask.requestRun();
        }
        batch.sizeBytes += itemBytes;
        return batch.builder;
    }

    private void flushMessages() {
        List<Batch<B>> closedBatches = batches;
        batches = new ArrayList<>();
        newestBatches.clear();
        closedBatches.forEach(batch -> sender.accept(batch.peerId, batch.builder));
    }

    private static final class Batch<B> {
        final String peerId;
        final B builder;
        int sizeBytes;

        Batch(String peerId, B builder) {
            this.peerId = peerId;
            this.builder = builder;
        }
    }
}

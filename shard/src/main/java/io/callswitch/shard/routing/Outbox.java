package io.callswitch.shard.routing;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Collects one message for each peer during a cycle, and sends them at its end. */
public final class Outbox<B> {
    private final Supplier<B> builderFactory;
    private final BiConsumer<String, B> sender;
    private final CycleEndTask flushTask;
    private Map<String, B> builders = new LinkedHashMap<>();

    public Outbox(Scheduler scheduler, Supplier<B> builderFactory, BiConsumer<String, B> sender) {
        this.builderFactory = builderFactory;
        this.sender = sender;
        this.flushTask = new CycleEndTask(scheduler, this::flushMessages);
    }

    /** Returns the builder of this cycle's message to {@code peerId}. */
    public B getBuilder(String peerId) {
        B builder = builders.get(peerId);
        if (builder == null) {
            builder = builderFactory.get();
            builders.put(peerId, builder);
            flushTask.requestRun();
        }
        return builder;
    }

    private void flushMessages() {
        Map<String, B> closedBuilders = builders;
        builders = new LinkedHashMap<>();
        closedBuilders.forEach(sender);
    }
}

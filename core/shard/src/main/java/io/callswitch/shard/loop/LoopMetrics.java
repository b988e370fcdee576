package io.callswitch.shard.loop;

import io.callswitch.runtime.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sums the metrics that several loops register under one name. A collector runs on the core thread with no lock, so it may only
 * read a number, and may miss the latest changes.
 */
public final class LoopMetrics implements Metrics {
    private final Metrics target;
    private final Map<String, List<Consumer<Samples>>> collectorsByName = new HashMap<>();

    public LoopMetrics(Metrics target) {
        this.target = target;
    }

    @Override
    public void register(Type type, String name, String help, List<String> labelNames, Consumer<Samples> collector) {
        List<Consumer<Samples>> collectors = collectorsByName.computeIfAbsent(name, _ -> new ArrayList<>());
        if (collectors.isEmpty()) {
            target.register(type, name, help, labelNames, samples -> collectors.forEach(each -> each.accept(samples)));
        }
        collectors.add(collector);
    }
}

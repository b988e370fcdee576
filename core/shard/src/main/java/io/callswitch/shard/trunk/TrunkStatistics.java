package io.callswitch.shard.trunk;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's shard loops observe of the trunks, for its metrics and reports. Any thread may use it. */
public final class TrunkStatistics {
    private static final Logger LOGGER = LoggerFactory.getLogger(TrunkStatistics.class);

    /** Bounds the series of the metrics. */
    private static final int MAX_TRUNK_COUNT = 1024;

    private final Map<String, Counters> countersByTrunk = new ConcurrentSkipListMap<>();
    private volatile List<InstanceReport> instances = List.of();

    public TrunkStatistics(Metrics metrics) {
        metrics.register(
                Metrics.Type.GAUGE,
                "trunk_instances",
                "Processes of a trunk, as this node sees them.",
                List.of("trunk", "state"),
                this::collectInstances);
        registerStatus(metrics, "trunk_legs", "Legs of a trunk's reachable instances.", InstanceStatus::getLegCount);
        registerStatus(
                metrics,
                "trunk_unconfirmed_legs",
                "Those of them that have an unconfirmed signal.",
                InstanceStatus::getUnconfirmedLegCount);
        registerCounter(
                metrics,
                "trunk_lost_legs",
                "Legs that this node ended with the reason trunk_lost.",
                counters -> counters.lostLegs);
        registerCounter(
                metrics,
                "trunk_adopted_legs",
                "Legs that this node moved to another instance.",
                counters -> counters.adoptedLegs);
        registerCounter(
                metrics,
                "trunk_exits",
                "Instances that died or were replaced without a drain.",
                counters -> counters.exits);
        registerCounter(
                metrics,
                "trunk_timeouts",
                "Instances that sent no message within trunk_timeout.",
                counters -> counters.timeouts);
    }

    /** Returns the instances that have sent a heartbeat, and have neither stopped nor been given up. */
    public List<InstanceReport> listInstances() {
        return instances;
    }

    Recorder createRecorder(int loopIndex) {
        return new Recorder(loopIndex == 0);
    }

    private void collectInstances(Metrics.Samples samples) {
        List<InstanceReport> current = instances;
        for (String trunk : countersByTrunk.keySet()) {
            for (var state : List.of(
                    InstanceReport.State.ACTIVE, InstanceReport.State.DRAINING, InstanceReport.State.UNREACHABLE)) {
                long count = current.stream()
                        .filter(instance -> instance.getState() == state
                                && instance.getTrunk().equals(trunk))
                        .count();
                samples.add((double) count, trunk, state.name().toLowerCase(Locale.ROOT));
            }
        }
    }

    private void registerStatus(Metrics metrics, String name, String help, ToLongFunction<InstanceStatus> getValue) {
        metrics.register(Metrics.Type.GAUGE, name, help, List.of("trunk"), samples -> {
            List<InstanceReport> current = instances;
            for (String trunk : countersByTrunk.keySet()) {
                long sum = current.stream()
                        .filter(instance -> instance.getState() != InstanceReport.State.UNREACHABLE
                                && instance.getTrunk().equals(trunk))
                        .mapToLong(instance -> getValue.applyAsLong(instance.getStatus()))
                        .sum();
                samples.add((double) sum, trunk);
            }
        });
    }

    private void registerCounter(Metrics metrics, String name, String help, Function<Counters, AtomicLong> getCounter) {
        metrics.register(
                Metrics.Type.COUNTER,
                name,
                help,
                List.of("trunk"),
                samples -> countersByTrunk.forEach((trunk, counters) ->
                        samples.add(getCounter.apply(counters).doubleValue(), trunk)));
    }

    private Counters obtainCounters(String trunk) {
        Counters counters = countersByTrunk.get(trunk);
        if (counters != null) {
            return counters;
        }
        return countersByTrunk.size() < MAX_TRUNK_COUNT
                ? countersByTrunk.computeIfAbsent(trunk, _ -> new Counters())
                : new Counters();
    }

    /** One loop's access. Every loop observes the instances, so only one records them. */
    public final class Recorder {
        private final boolean recordsInstances;

        private Recorder(boolean recordsInstances) {
            this.recordsInstances = recordsInstances;
        }

        public void recordLostLeg(String trunk) {
            obtainCounters(trunk).lostLegs.incrementAndGet();
        }

        public void recordAdoption(String trunk) {
            obtainCounters(trunk).adoptedLegs.incrementAndGet();
        }

        void recordLostInstance(InstanceKey instance, boolean dead) {
            if (recordsInstances) {
                Counters counters = obtainCounters(instance.trunk());
                (dead ? counters.exits : counters.timeouts).incrementAndGet();
                LOGGER.warn(
                        "The trunk instance {} {}, and the legs that no other has adopted end",
                        instance,
                        dead ? "has exited without a drain" : "has timed out");
            }
        }

        void recordInstances(TrunkTable table) {
            if (!recordsInstances) {
                return;
            }
            var reports = new ArrayList<InstanceReport>();
            for (Trunk trunk : table.getTrunks()) {
                // An alert sees an increase only in a series that has existed before.
                obtainCounters(trunk.name);
                trunk.getInstances().stream()
                        .filter(instance -> instance.hasSentHeartbeat() && !instance.isStopped())
                        .map(Instance::createReport)
                        .forEach(reports::add);
            }
            instances = List.copyOf(reports);
        }
    }

    private static final class Counters {
        final AtomicLong lostLegs = new AtomicLong();
        final AtomicLong adoptedLegs = new AtomicLong();
        final AtomicLong exits = new AtomicLong();
        final AtomicLong timeouts = new AtomicLong();
    }
}

package io.callswitch.shard.trunk;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.InstanceReport.State;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.protocol.proto.TrunkReport;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's shard loops observe of the trunks, for its metrics and reports. */
public final class TrunkStatistics {
    private static final Logger LOGGER = LoggerFactory.getLogger(TrunkStatistics.class);
    private static final long RECENT_LOSS_MICROS = 300_000_000;

    private final Scheduler coreScheduler;
    private final Map<String, Figures> figuresByTrunk = new ConcurrentSkipListMap<>();

    public TrunkStatistics(Environment environment) {
        coreScheduler = environment.scheduler();
        Metrics metrics = environment.metrics();
        metrics.register(
                Metrics.Type.GAUGE,
                "trunk_instances",
                "Processes of a trunk, as this node sees them.",
                List.of("trunk", "state"),
                this::collectInstances);
        registerGauge(metrics, "trunk_legs", "Legs of a trunk's reachable instances.", InstanceStatus::getLegCount);
        registerGauge(
                metrics,
                "trunk_unconfirmed_legs",
                "Legs of those instances that have an unconfirmed signal.",
                InstanceStatus::getUnconfirmedLegCount);
        registerCounter(metrics, "trunk_signals", "Signals that this node received.", figures -> figures.signals.get());
        registerCounter(
                metrics,
                "trunk_lost_legs",
                "Legs that this node ended with the reason trunk_lost.",
                figures -> figures.lostLegs.get());
        registerCounter(
                metrics,
                "trunk_adopted_legs",
                "Legs that this node moved to another instance.",
                figures -> figures.adoptedLegs.get());
        registerCounter(
                metrics, "trunk_exits", "Instances that ended without a drain.", figures -> figures.exits.get());
        registerCounter(
                metrics,
                "trunk_timeouts",
                "Instances that sent no message within trunk_timeout.",
                figures -> figures.timeouts.get());
    }

    /** Runs on the core thread. */
    public List<TrunkReport> listReports() {
        long nowMicros = coreScheduler.getMonotonicMicros();
        return figuresByTrunk.entrySet().stream()
                .map(entry -> TrunkReport.newBuilder()
                        .setName(entry.getKey())
                        .addAllInstances(entry.getValue().instances)
                        .setLostLegCount(entry.getValue().lostLegs.get())
                        .setAdoptedLegCount(entry.getValue().adoptedLegs.get())
                        .setHasRecentLoss(nowMicros < entry.getValue().recentLossEndMicros)
                        .build())
                .toList();
    }

    Recorder createRecorder(Scheduler loop, int loopIndex) {
        return new Recorder(loop, loopIndex == 0);
    }

    private void collectInstances(Metrics.Samples samples) {
        figuresByTrunk.forEach((trunk, figures) -> {
            for (State state :
                    figures.expected ? List.of(State.ACTIVE, State.DRAINING, State.UNREACHABLE) : List.<State>of()) {
                long count = figures.instances.stream()
                        .filter(instance -> instance.getState() == state)
                        .count();
                samples.add((double) count, trunk, state.name().toLowerCase(Locale.ROOT));
            }
        });
    }

    private void registerGauge(Metrics metrics, String name, String help, ToLongFunction<InstanceStatus> getValue) {
        registerMetric(
                metrics,
                Metrics.Type.GAUGE,
                name,
                help,
                figures -> figures.instances.stream()
                        .filter(instance -> instance.getState() != State.UNREACHABLE)
                        .mapToLong(instance -> getValue.applyAsLong(instance.getStatus()))
                        .sum());
    }

    private void registerCounter(Metrics metrics, String name, String help, ToLongFunction<Figures> getValue) {
        registerMetric(metrics, Metrics.Type.COUNTER, name, help, getValue);
    }

    private void registerMetric(
            Metrics metrics, Metrics.Type type, String name, String help, ToLongFunction<Figures> getValue) {
        metrics.register(
                type,
                name,
                help,
                List.of("trunk"),
                samples -> figuresByTrunk.forEach(
                        (trunk, figures) -> samples.add((double) getValue.applyAsLong(figures), trunk)));
    }

    private Figures obtainFigures(String trunk) {
        return figuresByTrunk.computeIfAbsent(trunk, _ -> new Figures());
    }

    /** One loop's access. Every loop observes the instances, so only one records them. */
    public final class Recorder {
        private final Scheduler loop;
        private final boolean recordsInstances;

        private Recorder(Scheduler loop, boolean recordsInstances) {
            this.loop = loop;
            this.recordsInstances = recordsInstances;
        }

        public void recordLostLeg(String trunk) {
            recordLoss(trunk).lostLegs.incrementAndGet();
        }

        public void recordAdoption(String trunk) {
            obtainFigures(trunk).adoptedLegs.incrementAndGet();
        }

        void recordSignals(String trunk, int count) {
            if (count > 0) {
                obtainFigures(trunk).signals.addAndGet(count);
            }
        }

        void recordLostInstance(InstanceKey instance, boolean dead) {
            if (recordsInstances) {
                Figures figures = recordLoss(instance.trunk());
                (dead ? figures.exits : figures.timeouts).incrementAndGet();
                LOGGER.warn(
                        "The trunk instance {} {}, and its legs that no other has adopted are ended",
                        instance,
                        dead ? "has exited without a drain" : "has timed out");
            }
        }

        /** An alert sees an increase only in a series that has existed before, so every known trunk has figures. */
        void recordInstances(TrunkTable table, Set<String> addedNames) {
            if (!recordsInstances) {
                return;
            }
            addedNames.forEach(TrunkStatistics.this::obtainFigures);
            table.getTrunks().forEach(trunk -> obtainFigures(trunk.name));
            figuresByTrunk.forEach((name, figures) -> {
                Trunk trunk = table.findTrunk(name);
                figures.instances = trunk == null
                        ? List.of()
                        : trunk.getInstances().stream()
                                .filter(instance -> instance.hasSentHeartbeat() && !instance.isStopped())
                                .map(Instance::createReport)
                                .toList();
                figures.expected = addedNames.contains(name) || !figures.instances.isEmpty();
                if (trunk == null && !figures.expected && loop.getMonotonicMicros() > figures.recentLossEndMicros) {
                    figuresByTrunk.remove(name);
                }
            });
        }

        private Figures recordLoss(String trunk) {
            Figures figures = obtainFigures(trunk);
            figures.recentLossEndMicros = loop.getMonotonicMicros() + RECENT_LOSS_MICROS;
            return figures;
        }
    }

    private static final class Figures {
        final AtomicLong signals = new AtomicLong();
        final AtomicLong lostLegs = new AtomicLong();
        final AtomicLong adoptedLegs = new AtomicLong();
        final AtomicLong exits = new AtomicLong();
        final AtomicLong timeouts = new AtomicLong();
        volatile List<InstanceReport> instances = List.of();
        volatile long recentLossEndMicros = Long.MIN_VALUE;

        /** False for a trunk that was removed, whose lack of instances must raise no alert. */
        volatile boolean expected;
    }
}

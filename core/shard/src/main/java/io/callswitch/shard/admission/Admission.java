package io.callswitch.shard.admission;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.shard.admission.AdaptiveLimit.Congestion;
import io.callswitch.shard.admission.AdaptiveLimit.Kind;
import io.callswitch.shard.proto.LoadReport;
import io.callswitch.shard.routing.RequestIds;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which requests enter at this node while any node is congested. New calls are limited first, and other
 * commands only if one application's surge of them keeps the delay severe. An uncongested cluster sends no message.
 */
public final class Admission {
    static final Channel<LoadReport> CHANNEL = new Channel<>(Channel.Id.ADMISSION, LoadReport.parser());

    private static final long TICK_MICROS = 100_000;
    private static final long MIN_CLOCK_STEP_MICROS = 20_000;
    private static final long REPORT_LIFETIME_MICROS = 5 * TICK_MICROS;
    /** By then, refusing new calls would have ended the congestion if they were its cause. */
    private static final long COMMAND_LIMIT_DELAY_MICROS = 1_500_000;
    /** A new process knows no usual rate, and would take the backlog of a restart for a surge. It reports no delay, and heeds only a severe one. */
    private static final long STARTUP_MICROS = 20_000_000;

    private static final Problem CALL_REFUSAL = Problem.createOverload(
            "The cluster is overloaded, and refuses some new calls to keep serving the live ones.");
    private static final Problem COMMAND_REFUSAL = Problem.createOverload(
            "The cluster is overloaded, and this application sends more than its share of commands.");

    private final Environment environment;
    private final ClusterView cluster;
    private final LoadMonitor monitor;
    private final Limits callLimits = new Limits(Kind.NEW_CALL, CALL_REFUSAL);
    private final Limits commandLimits = new Limits(Kind.COMMAND, COMMAND_REFUSAL);
    private final Map<String, ReceivedReport> reportsByNodeId = new TreeMap<>();
    private final long startupEndMicros;
    private volatile long tickWallMicros;
    private long tickMicros;
    /** For how much more traffic any demand counts as usual. */
    private long learningMicros = STARTUP_MICROS;

    private long commandLimitStartMicros;
    private long previousRefusalCount;
    private boolean reporting;
    private boolean anyNodeRefuses;

    private record ReceivedReport(LoadReport report, long expiryMicros) {}

    public Admission(Environment environment, ClusterView cluster, LoadMonitor monitor) {
        this.environment = environment;
        this.cluster = cluster;
        this.monitor = monitor;
        tickMicros = environment.scheduler().getMonotonicMicros();
        tickWallMicros = environment.scheduler().getWallMicros();
        startupEndMicros = tickMicros + STARTUP_MICROS;
        commandLimitStartMicros = startupEndMicros;
        environment.network().registerReceiver(CHANNEL, this::handleReport);
        environment.scheduler().scheduleRepeating(TICK_MICROS, this::runTick);
        Metrics metrics = environment.metrics();
        metrics.registerCounter(
                "call_requests_shed", "Requests that were refused because of overload.", this::countRefusals);
        metrics.registerCounter(
                "new_calls_shed", "New calls that were refused because of overload.", callLimits.refusalCount::sum);
        metrics.registerGauge(
                "queueing_delay_seconds",
                "How much longer than usual requests or events wait at this node.",
                () -> (double) monitor.getDelayMicros() / 1e6);
    }

    /**
     * Counts a new call at the monotonic time {@code nowMicros}, and returns its refusal or null. Thread-safe.
     *
     * @param requestId is read only if the call would be refused, for the time in a UUIDv7
     */
    public @Nullable Problem admitCall(String application, Supplier<String> requestId, long nowMicros) {
        return callLimits.admitRequest(application, () -> computeAgeSeconds(requestId.get()), nowMicros);
    }

    /** The same as {@link #admitCall} for a command to a live call. A hangup lowers the load, so it is never refused. */
    public @Nullable Problem admitCommand(String application, Command.Type type, long nowMicros) {
        return type == Command.Type.HANGUP ? null : commandLimits.admitRequest(application, () -> 0, nowMicros);
    }

    private double computeAgeSeconds(String requestId) {
        long timeMicros = RequestIds.parseTimeMicros(requestId);
        return timeMicros == RequestIds.NO_TIME ? 0 : (double) (tickWallMicros - timeMicros) / 1e6;
    }

    private long countRefusals() {
        return callLimits.refusalCount.sum() + commandLimits.refusalCount.sum();
    }

    private void runTick() {
        long intervalMicros = Math.max(1, environment.scheduler().getMonotonicMicros() - tickMicros);
        tickMicros += intervalMicros;
        long wallMicros = environment.scheduler().getWallMicros();
        long clockStepMicros = wallMicros - tickWallMicros - intervalMicros;
        tickWallMicros = wallMicros;
        if (Math.abs(clockStepMicros) > MIN_CLOCK_STEP_MICROS) {
            monitor.applyClockStep(clockStepMicros);
        }
        monitor.sampleLoad(intervalMicros, isSwitchNode());
        double delayFactor = isDelayUnrelatedToLoad() ? 0 : monitor.getDelayFactor();
        double eventDelayFactor = isDelayUnrelatedToLoad() ? 0 : monitor.getEventDelayFactor();
        double longestDelayFactor = Math.max(delayFactor, eventDelayFactor);
        boolean congested = delayFactor > 1;
        LoadReport report = LoadReport.newBuilder()
                .setDelayFactor(delayFactor)
                .setEventDelayFactor(eventDelayFactor)
                .setQueueGrowing(delayFactor > 0 && monitor.isQueueGrowing())
                .setRefusing(countRefusals() > previousRefusalCount || callLimits.isLimitingSurge())
                .setCongestedWhenWarm(congested && !monitor.isCold())
                .setTargetReduction(Math.max(
                        callLimits.findMaximum(AdaptiveLimit::getTargetReduction),
                        commandLimits.findMaximum(AdaptiveLimit::getTargetReduction)))
                .setSevere(congested && monitor.isSevere())
                .setSaturated(congested && monitor.isSevere() && monitor.isSaturated())
                .setCommandSurge(commandLimits.isSurging())
                .setHighestCallRate(callLimits.findMaximum(AdaptiveLimit::getAdmittedRate))
                .setHighestCommandRate(commandLimits.findMaximum(AdaptiveLimit::getAdmittedRate))
                .build();
        handleReport(environment.nodeId(), report);
        boolean wasReporting = reporting;
        reporting = longestDelayFactor > 1
                || report.getQueueGrowing()
                || report.getRefusing()
                || (anyNodeRefuses && longestDelayFactor > AdaptiveLimit.MIN_TARGET / 2)
                || (report.getCommandSurge() && callLimits.congestion.delayFactor() > 1);
        previousRefusalCount = countRefusals();
        if (reporting || wasReporting) {
            cluster.getNodes().stream()
                    .filter(node -> !node.getId().equals(environment.nodeId()))
                    .forEach(node -> environment.network().send(node.getId(), CHANNEL, report));
        }
        learningMicros -=
                callLimits.byApplication.isEmpty() && commandLimits.byApplication.isEmpty() ? 0 : intervalMicros;
        boolean learning = learningMicros > 0;
        callLimits.updateLimits((double) intervalMicros / 1e6, learning);
        commandLimits.updateLimits((double) intervalMicros / 1e6, learning);
    }

    private boolean isSwitchNode() {
        return cluster.getNodes().stream()
                .anyMatch(node -> node.getId().equals(environment.nodeId())
                        && node.getRolesList().contains(Role.SWITCH));
    }

    /** The placement policy moves the work off a degraded node. But a surge can also be what degrades it. */
    private boolean isDelayUnrelatedToLoad() {
        return tickMicros < startupEndMicros
                || (cluster.getHealth(environment.nodeId()) == Health.DEGRADED
                        && !callLimits.isSurging()
                        && !commandLimits.isSurging());
    }

    private void handleReport(String senderId, LoadReport report) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        reportsByNodeId.put(senderId, new ReceivedReport(report, nowMicros + REPORT_LIFETIME_MICROS));
        reportsByNodeId.values().removeIf(received -> received.expiryMicros() <= nowMicros);
        LoadReport.Builder worst = LoadReport.newBuilder();
        reportsByNodeId.values().forEach(received -> mergeReport(worst, received.report()));
        anyNodeRefuses = worst.getRefusing();
        if (worst.getCongestedWhenWarm()) {
            learningMicros = 0;
        }
        double delayFactor = nowMicros < startupEndMicros && !worst.getSevere()
                ? 0
                : Math.max(worst.getDelayFactor(), computeFeedDelayFactor());
        if (!worst.getSevere()) {
            commandLimitStartMicros = Math.max(commandLimitStartMicros, nowMicros + COMMAND_LIMIT_DELAY_MICROS);
        }
        boolean limitsCommands =
                worst.getCommandSurge() && (nowMicros >= commandLimitStartMicros || commandLimits.isLimiting());
        callLimits.congestion = new Congestion(
                delayFactor,
                1 - worst.getTargetReduction(),
                worst.getSevere() && !worst.getCommandSurge(),
                worst.getSaturated(),
                worst.getQueueGrowing(),
                worst.getHighestCallRate());
        commandLimits.congestion = new Congestion(
                limitsCommands ? delayFactor : 0,
                1 - worst.getTargetReduction(),
                false,
                false,
                false,
                worst.getHighestCommandRate());
    }

    /** Returns the event delay that a majority of the gateways reach. A minority is late for reasons of its own. */
    private double computeFeedDelayFactor() {
        long gatewayCount = cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(Role.GATEWAY))
                .count();
        return reportsByNodeId.values().stream()
                .map(received -> received.report().getEventDelayFactor())
                .sorted(Comparator.reverseOrder())
                .skip(gatewayCount / 2)
                .findFirst()
                .orElse(0.0);
    }

    private static void mergeReport(LoadReport.Builder worst, LoadReport report) {
        worst.setDelayFactor(Math.max(worst.getDelayFactor(), report.getDelayFactor()))
                .setRefusing(worst.getRefusing() || report.getRefusing())
                .setCongestedWhenWarm(worst.getCongestedWhenWarm() || report.getCongestedWhenWarm())
                .setTargetReduction(Math.max(worst.getTargetReduction(), report.getTargetReduction()))
                .setQueueGrowing(worst.getQueueGrowing() || report.getQueueGrowing())
                .setSevere(worst.getSevere() || report.getSevere())
                .setSaturated(worst.getSaturated() || report.getSaturated())
                .setCommandSurge(worst.getCommandSurge() || report.getCommandSurge())
                .setHighestCallRate(Math.max(worst.getHighestCallRate(), report.getHighestCallRate()))
                .setHighestCommandRate(Math.max(worst.getHighestCommandRate(), report.getHighestCommandRate()));
    }

    /** Every application's limit on one kind of request. */
    private static final class Limits {
        private final Kind kind;
        private final Problem refusal;
        private final Map<String, AdaptiveLimit> byApplication = new ConcurrentHashMap<>();
        private final LongAdder refusalCount = new LongAdder();
        private volatile Congestion congestion = Congestion.NONE;

        Limits(Kind kind, Problem refusal) {
            this.kind = kind;
            this.refusal = refusal;
        }

        @Nullable
        Problem admitRequest(String application, DoubleSupplier ageSeconds, long nowMicros) {
            AdaptiveLimit limit = byApplication.get(application);
            if (limit == null) {
                limit = byApplication.computeIfAbsent(application, _ -> new AdaptiveLimit(kind));
            }
            if (limit.tryAdmit(congestion, ageSeconds, nowMicros)) {
                return null;
            }
            refusalCount.increment();
            return refusal;
        }

        boolean isLimiting() {
            return byApplication.values().stream().anyMatch(AdaptiveLimit::isLimiting);
        }

        boolean isLimitingSurge() {
            return byApplication.values().stream().anyMatch(limit -> limit.getTargetReduction() > 0);
        }

        boolean isSurging() {
            return byApplication.values().stream().anyMatch(AdaptiveLimit::isSurging);
        }

        double findMaximum(ToDoubleFunction<AdaptiveLimit> value) {
            return byApplication.values().stream().mapToDouble(value).max().orElse(0);
        }

        void updateLimits(double seconds, boolean learning) {
            byApplication.values().forEach(limit -> limit.updateLimit(seconds, congestion, learning));
            byApplication.values().removeIf(AdaptiveLimit::isUnused);
        }
    }
}

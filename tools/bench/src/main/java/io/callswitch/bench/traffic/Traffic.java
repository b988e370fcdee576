package io.callswitch.bench.traffic;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.checker.Checker;
import io.callswitch.client.Administration;
import io.callswitch.launcher.TrunkRuntime;
import io.callswitch.protocol.Tenants;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import tools.jackson.databind.JsonNode;

/** All generator threads of a run. */
public final class Traffic implements AutoCloseable {

    private static final double STOP_SECONDS = 0.4;

    private static final long CHANGE_TIMEOUT_SECONDS = 5;

    private final Administration administration;
    private final TrunkFaults trunkFaults;
    private final RunClock clock;
    private final TrafficPlan plan;
    private final List<Generator> generators = new ArrayList<>();

    public Traffic(
            TargetCluster cluster, TrafficPlan plan, RunClock clock, Checker checker, int maxThreadCount, long seed) {
        this.plan = plan;
        this.clock = clock;
        administration = cluster.getClient().getAdministration();
        trunkFaults = new TrunkFaults(generators, administration, checker, clock);
        var pacing = ClientPacing.selectForPlan(plan);
        var seeds = new SplittableRandom(seed + ((plan.partition().number() - 1L) << Integer.SIZE));
        // A site in which this process starts no session still runs the other_site steps of its sessions.
        for (String site : plan.listClientSites()) {
            // Each thread writes to every node in every cycle, so an extra thread multiplies system calls on both
            // sides.
            int threadCount = plan.hasSurge()
                    ? Math.ceilDiv(maxThreadCount, plan.listOwnSites().size())
                    : Math.clamp(
                            (long) Math.ceil(plan.getPeakEventRate(site) / pacing.eventsPerSecondPerActionThread()),
                            1,
                            maxThreadCount);
            var context = new Generator.Context(cluster, plan, clock, checker, site, threadCount);
            for (int index = 0; index < threadCount; index++) {
                String trunkName = cluster.getRunId() + "-" + generators.size();
                TrunkRuntime runtime = TrunkRuntime.start(
                        cluster.getSites().getClusterFile(site), trunkName, pacing.actionCycleMicros());
                generators.add(runtime.getScheduler()
                        .callAndWait(() -> new Generator(context, runtime, trunkName, seeds.split())));
            }
        }
        List<OtherSites.Partner> threads =
                generators.stream().map(generator -> generator.partner).toList();
        runOnEach(generator -> generator.sessions.setOtherSites(new OtherSites(generator.partner, threads)));
    }

    public boolean hasTenants() {
        return plan.workload().hasTenants();
    }

    public TrunkFaults getTrunkFaults() {
        return trunkFaults;
    }

    /** Starts to set up the initial calls. */
    public void startFill() {
        if (hasTenants()) {
            generators.forEach(generator -> administration
                    .addTrunk(generator.getTrunkName(), Tenants.ALL)
                    .join());
        } else {
            changeTrunks(administration::addTrunk);
        }
        runOnEach(generator -> generator.sessions.startFill());
    }

    public int getUnfilledCount() {
        return sumOverEach(generator -> generator.sessions.getUnfilledCount());
    }

    /** Starts the warm-up, which the phases follow. */
    public void startArrivals(long startMicros) {
        runOnEach(generator -> generator.sessions.startArrivals(startMicros));
    }

    /** Returns the event rate of the current phase, in all partitions together. */
    public double getPlannedEventRate() {
        Generator generator = generators.getFirst();
        double elapsedSeconds = generator.scheduler.callAndWait(generator.sessions::getElapsedSeconds);
        return plan.getEventRate(plan.workload().phases().get(plan.findPhaseIndex(elapsedSeconds)));
    }

    /** Offers {@code eventRate} more, in all partitions together, through new sessions of a flow. */
    public void setSurgeRate(String flowName, double eventRate) {
        generators.forEach(generator ->
                generator.scheduler.execute(() -> generator.sessions.setSurgeRate(plan.getFlow(flowName), eventRate)));
    }

    public Optional<String> findLiveCallId(Predicate<String> condition) {
        Generator generator = generators.getFirst();
        return generator.scheduler.callAndWait(() -> generator.findLiveCallId(condition));
    }

    public void stopActions() {
        runOnEach(Generator::stopActions);
    }

    public int getPendingActionCount() {
        return sumOverEach(Generator::getPendingActionCount);
    }

    /** Starts to end every live call, which also shows that none was lost or left locked. */
    public void hangUpCalls() {
        runOnEach(Generator::hangUpCalls);
    }

    /** Returns the number of phones that are not released. */
    public int getLegCount() {
        return sumOverEach(Generator::getLegCount);
    }

    public ActionStatistics collectStatistics() {
        var total = new ActionStatistics();
        runOnEach(generator -> generator.addStatisticsTo(total));
        return total;
    }

    @Override
    public void close() {
        runOnEach(generator -> generator.instances.stopAll());
        clock.sleepFor(STOP_SECONDS);
        generators.forEach(Generator::close);
        changeTrunks(administration::removeTrunk);
    }

    /** Ignores a failure, since a cluster of release 0.3.0 has no list of trunks, and any other adds a connected one itself. */
    private void changeTrunks(Function<String, CompletableFuture<JsonNode>> change) {
        generators.stream()
                .map(generator -> change.apply(generator.getTrunkName())
                        .handle((_, failure) -> failure == null)
                        .completeOnTimeout(false, CHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void runOnEach(Consumer<Generator> task) {
        generators.forEach(generator -> generator.scheduler.runAndWait(() -> task.accept(generator)));
    }

    private int sumOverEach(ToIntFunction<Generator> count) {
        return generators.stream()
                .mapToInt(generator -> generator.scheduler.callAndWait(() -> count.applyAsInt(generator)))
                .sum();
    }
}
